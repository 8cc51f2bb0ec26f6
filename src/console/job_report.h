// A job's status as text.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "console/progress_display.h"
#include "proto/client.pb.h"

namespace rangesort::console {

// Returns the uncompressed size, or the stored one while only that is known.
std::string format_input_size(const proto::JobStatus& job);

Progress get_progress(const proto::JobStatus& job, int64_t now_unix_ms);

// Returns lines for deadline_at_risk, the lists of files and input_warning, where they apply.
std::vector<std::string> format_warnings(const proto::JobStatus& job, int64_t now_unix_ms);

// Returns the outcome or progress, the time per phase, the bottleneck and the cost of failures.
std::vector<std::string> format_summary(const proto::JobStatus& job, int64_t now_unix_ms);

}  // namespace rangesort::console
