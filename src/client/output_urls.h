#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rangesort::client {

struct OutputUrls {
  std::vector<std::string> urls;
  std::vector<std::string> warnings;  // One for each unfinished output that a glob matches.
  std::string multiple_match_glob;    // A glob that stands for several of `urls`, or empty.
};

// Returns the normalized URLs of the outputs that `arguments` name. A glob stands for the
// directories that it matches, in bytewise order, other than `own_output_url` and the outputs of
// unfinished jobs. Returns kInvalidArgument, naming `option_name`, for an invalid URL or a glob
// without a match.
Result<OutputUrls> resolve_output_urls(std::string_view option_name,
                                       const std::vector<std::string>& arguments,
                                       const std::string& own_output_url = "");

// Returns a warning for each finished OUTPUT-late-N that is not in `output_urls`, although OUTPUT
// is. Without permission to list the parent of OUTPUT, finds only OUTPUT-late-1.
Result<std::vector<std::string>> check_late_outputs(const std::vector<std::string>& output_urls);

}  // namespace rangesort::client
