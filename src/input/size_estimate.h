// The decompressed sizes for a dry run, which reads only a little of the input.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

struct SizeEstimate {
  bool is_extrapolated = false;
  std::map<uint32_t, proto::EntryPoints> entry_points;  // By file index, as far as they were found.
};

// Gives each compressed file a size. Measures a few files as a job would, up to a limit for each,
// and applies their compression ratio to the rest. Errors are those of measure_files.
Result<SizeEstimate> estimate_sizes(const proto::JobRequest& request,
                                    std::vector<proto::InputFile>& files);

}  // namespace rangesort::input
