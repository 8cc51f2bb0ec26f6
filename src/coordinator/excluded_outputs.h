// A job leaves out the files that the outputs in --exclude-sorted hold, and takes the others. Once
// such an output is deleted or sorted again, its replacement may hold the job's files, or they may
// have been withdrawn. All calls block.
#pragma once

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::coordinator {

// Sets request.excluded_job_ids. Call it before the input is listed. Fails only for an outage: the
// listing refuses an output that cannot be read.
Status pin_excluded_outputs(proto::JobRequest& request);

// Returns an error that names an excluded output which is no longer the pinned one, or
// kUnavailable.
Status check_excluded_outputs(const proto::JobRequest& request);

}  // namespace rangesort::coordinator
