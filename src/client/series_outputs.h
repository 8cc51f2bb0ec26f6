// Applies `submit --series`.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::client {

// Sets the series_output_urls of `request` to the other nights' outputs that `glob` matches, with
// their late outputs, if they were sorted from one of its input URLs. Returns a warning for each
// part of the series that is damaged, which must not prevent every later night. Fails for an
// outage.
Result<std::vector<std::string>> add_series_outputs(const std::string& glob,
                                                    proto::JobRequest& request);

}  // namespace rangesort::client
