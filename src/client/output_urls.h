#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rangesort::client {

// Returns the normalized URLs of the outputs that `arguments` name. A glob stands for the
// directories that it matches, in bytewise order, other than `own_output_url`. Returns
// kInvalidArgument, naming `option_name`, for an invalid URL or a glob without a match.
Result<std::vector<std::string>> resolve_output_urls(std::string_view option_name,
                                                     const std::vector<std::string>& arguments,
                                                     const std::string& own_output_url = "");

}  // namespace rangesort::client
