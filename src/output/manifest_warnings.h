// What a reader or verifier of an output must tell its user.
#pragma once

#include <string>
#include <vector>

#include "output/manifest.h"

namespace rangesort::output {

// Returns one message for each way in which the output may lack input records, and one if it has
// no block checksums.
std::vector<std::string> get_manifest_warnings(const std::string& output_url,
                                               const Manifest& manifest);

}  // namespace rangesort::output
