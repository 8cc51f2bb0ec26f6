// Local processes keep no state between commands, and a dataset's log may be on the very mount that
// is absent. So a file in the user's home directory has the mounts at, above and below a root.
#pragma once

#include <string>

#include "base/status.h"

namespace rangesort::sync {

// Returns kUnavailable if a mount that record_root_mounts has seen is absent.
Status check_root_mounts(const std::string& root_url);

// Checks the mounts, and records the present ones. Only warns if it cannot write the file.
Status record_root_mounts(const std::string& root_url);

}  // namespace rangesort::sync
