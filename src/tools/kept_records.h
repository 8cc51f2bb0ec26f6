// Checks that a deduplicated output has kept the right records, which no checksum of totals shows.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/sizes.h"
#include "base/status.h"
#include "output/manifest.h"
#include "tools/scan_plan.h"

namespace rangesort::tools {

struct KeptRecordOptions {
  uint64_t max_output_bytes = 256 * kMiB;  // Of the memory for consecutive records of the output.
  uint64_t max_input_bytes = kGiB;         // Of the first records of the input.
  bool has_input_order = true;             // The files are in the job's order, which decides ties.
};

// Looks up the records of `input_files` among those of the output, on this thread. Returns whether
// it has compared all of both, and kDataLoss if a wrong record was kept or dropped.
// Requires: `manifest.dropped`, and the files have exactly the job's records.
Result<bool> check_kept_records(const std::string& output_url, const output::Manifest& manifest,
                                std::span<const OptionalFile> input_files,
                                const KeptRecordOptions& options);

}  // namespace rangesort::tools
