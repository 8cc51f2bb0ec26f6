// The manifest of an adopted output names no dataset, and on S3 a reader's policy may deny the log.
// An empty object in the output then tells that reader that a log may have more to say.
#pragma once

#include <string>

#include "base/status.h"
#include "dataset/log.h"

namespace rangesort::dataset {

// Marks the live adopted outputs on S3. Warns of one that this process may not change.
Status mark_adopted_outputs(const Log& log);

Result<bool> has_adoption_marker(const std::string& output_url);
Status delete_adoption_marker(const std::string& output_url);

}  // namespace rangesort::dataset
