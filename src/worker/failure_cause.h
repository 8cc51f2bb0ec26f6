// The cause of a task's failure decides whether the coordinator retries it, and the job's error
// code. It is attached to an error where that arises, and the first attachment stays.
#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"

namespace rangesort::worker {

// What an operation works on.
enum class ErrorSource {
  kComputation,
  kInput,
  kOutput,
  kScratch,     // Files that the task writes, and reads back.
  kStoredRun,   // A run in the RunStore.
  kRunStorage,  // A run that the task writes there instead of to scratch.
};

// Returns whether `error` is one that a network or FUSE file system gives during an outage, or is
// due to an absent mount.
bool is_timeout_error(const Status& error);

// Each returns its first argument, with a cause attached if it is an error that has none. The
// message and the path of `failure` are those of `status`.
Status attach_failure(Status status, const proto::TaskFailure& failure);
Status attach_failure_cause(Status status, ErrorSource source);
template <typename T>
Result<T> attach_failure_cause(Result<T> result, ErrorSource source) {
  if (result.ok()) return result;
  return attach_failure_cause(result.status(), source);
}

// The cause is ABORTED for kCancelled, and OTHER if none is attached.
proto::TaskFailure make_task_failure(const Status& error);

}  // namespace rangesort::worker
