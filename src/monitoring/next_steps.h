#pragma once

#include <string>
#include <vector>

#include "proto/client.pb.h"

namespace rangesort::monitoring {

// Returns what an operator can do about each problem of `job`, for the console and the status page.
std::vector<std::string> list_next_steps(const proto::JobStatus& job);

}  // namespace rangesort::monitoring
