// The input with which `verify` compares an output.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/status.h"
#include "output/manifest.h"
#include "tools/scan_plan.h"
#include "tools/verifier.h"

namespace rangesort::tools {

// How many of the input's plain files may have one content.
struct ContentCounts {
  int64_t sorted_count = 0;   // The output holds the content this many times from such files.
  int64_t skipped_count = 0;  // The jobs of its earlier outputs skipped this many copies.
};

struct VerifiedInput {
  std::vector<OptionalFile> files;
  bool skips_duplicates = false;  // `files` may include some that --duplicate-files skip left out.
  // The record count and the checksum of each source of the earlier outputs among `files`.
  std::set<std::pair<uint64_t, uint64_t>> inherited_contents;
  // By record count and checksum, what the output or the holder of a skipped copy holds. Empty
  // unless the output merges earlier outputs whose jobs skipped copies.
  std::map<std::pair<uint64_t, uint64_t>, ContentCounts> held_contents;
  int64_t undigested_copy_count = 0;  // Those skipped copies of which only the URL is recorded.
};

// Lists `options.input_urls` with the options of the output's job, without the files that the
// manifest names as omitted. Any other bad file is a problem in `report`.
Result<VerifiedInput> list_named_input(const VerifyOptions& options,
                                       const output::Manifest& manifest, VerifyReport& report);

// Returns for each of `input.files`, whose content `summaries` describe, whether the job would skip
// it as a duplicate, or that of an earlier output did. Names cannot tell: a skipped file may have
// been moved or replaced since.
std::vector<bool> find_skipped_duplicates(const VerifiedInput& input,
                                          std::span<const proto::ScanSummary> summaries);

}  // namespace rangesort::tools
