// A state that was restored from a backup lacks the later cancellations. A dataset's log has those
// of its jobs. Those of standalone jobs are known only to the workers and to the operator.
#pragma once

#include <string_view>

#include "proto/state.pb.h"
#include "proto/worker.pb.h"

namespace rangesort::scheduler {

// Adds `job` to the cancellations of `message` if it is a cancelled standalone job.
void add_cancellation(const proto::JobRecord& job, proto::CoordinatorMessage& message);

// Whether `job` is unfinished, although it was cancelled after its last submission.
bool lacks_cancellation(const proto::JobRecord& job, const proto::Cancellations& cancellations);

// `certainty` completes "the job ... cancelled".
proto::JobError make_restore_error(std::string_view certainty);

}  // namespace rangesort::scheduler
