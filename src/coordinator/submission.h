// The storage work that precedes the scheduler's decision on a job request. All calls block.
#pragma once

#include <string>

#include "base/status.h"
#include "scheduler/scheduler.h"

namespace rangesort::coordinator {

// Validates `request`, lists its input and inspects its output. Writes nothing. Returns
// kInvalidArgument for a request that cannot match any job, and kUnavailable for a storage outage.
Result<scheduler::Submission> inspect_submission(const proto::JobRequest& request);

// Returns the concatenated normalized keys of a few evenly spaced input records, for a dry run.
// Returns kInvalidArgument if any input file is unreadable.
Result<std::string> read_sample_keys(const scheduler::Submission& submission);

}  // namespace rangesort::coordinator
