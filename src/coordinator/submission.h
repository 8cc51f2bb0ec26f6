// The storage work that precedes the scheduler's decision on a job request. All calls block.
#pragma once

#include <stop_token>
#include <string>

#include "base/status.h"
#include "input/input_listing.h"
#include "scheduler/scheduler.h"

namespace rangesort::coordinator {

// Lists the input of a submission or of a running job, so that both refuse the same files.
Result<input::InputListing> inspect_job_input(const proto::JobRequest& request,
                                              input::ListingContext context);

// Validates `request`, lists its input and inspects its output. Writes nothing but the commit of a
// dataset's transaction whose output is published. Returns kInvalidArgument for a request that
// cannot match any job, and kUnavailable for a storage outage. After a stop request, it returns
// soon, with any result. `open_job` is the output's unfinished job, if it has one.
Result<scheduler::Submission> inspect_submission(const proto::JobRequest& request,
                                                 const std::stop_token& stop_token = {},
                                                 const proto::JobRecord& open_job = {});

// Returns the sampled_keys of a few evenly spaced input records, or the first records of text. Adds
// a notice to `submission` if sizes are estimated. Returns kInvalidArgument if any input file is
// unreadable.
Result<proto::DryRunReply> sample_dry_run_input(scheduler::Submission& submission);

}  // namespace rangesort::coordinator
