// The input with which `verify` compares an output.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "output/manifest.h"
#include "tools/scan_plan.h"
#include "tools/verifier.h"

namespace rangesort::tools {

struct VerifiedInput {
  std::vector<OptionalFile> files;
  bool skips_duplicates = false;  // `files` may include some that --duplicate-files skip left out.
  // The URLs that the job or its earlier outputs skipped as copies, and that none of them sorted.
  std::set<std::string> copy_urls;
  // The record count and the checksum of each source of the earlier outputs among `files`.
  std::set<std::pair<uint64_t, uint64_t>> inherited_contents;
};

// Lists `options.input_urls` with the options of the output's job, without the files that the
// manifest names as omitted. Any other bad file is a problem in `report`.
Result<VerifiedInput> list_named_input(const VerifyOptions& options,
                                       const output::Manifest& manifest, VerifyReport& report);

// Returns for each of `input.files`, whose content `summaries` describe, whether the job would skip
// it as a duplicate, or an earlier output did. Names alone cannot tell: a skipped file may have
// been moved or replaced since. So a file is left out only if another one that counts has its
// content.
std::vector<bool> find_skipped_duplicates(const VerifiedInput& input,
                                          std::span<const proto::ScanSummary> summaries);

}  // namespace rangesort::tools
