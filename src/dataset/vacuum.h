// Deletes the outputs that a dataset no longer needs.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"

namespace rangesort::dataset {

// Releases in the log the outputs that were retired at least `retention_ms` ago, deletes the files
// that the manifests of all released outputs list, and logs that. Returns the outputs' paths. An
// error leaves the other outputs deleted, and a repeat finishes the rest. An output behind a
// symbolic link is an error.
Result<std::vector<std::string>> vacuum_outputs(Log& log, int64_t retention_ms, bool is_dry_run);

}  // namespace rangesort::dataset
