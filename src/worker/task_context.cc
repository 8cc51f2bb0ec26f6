#include "worker/task_context.h"

#include <utility>

namespace rangesort::worker {
namespace {

proto::TaskFailure::Cause get_failure_cause(const Status& status, Activity activity,
                                            proto::TaskKind kind) {
  using Failure = proto::TaskFailure;
  if (absl::IsCancelled(status)) return Failure::ABORTED;
  switch (activity) {
    case Activity::kInputRead:
      if (absl::IsFailedPrecondition(status)) return Failure::INPUT_CHANGED;
      return absl::IsUnavailable(status) ? Failure::STORAGE_UNAVAILABLE : Failure::INPUT_UNREADABLE;
    case Activity::kOutputWrite:
      return absl::IsUnavailable(status) ? Failure::STORAGE_UNAVAILABLE
                                         : Failure::OUTPUT_UNWRITABLE;
    case Activity::kScratchWrite:
      return absl::IsResourceExhausted(status) ? Failure::SCRATCH_FULL : Failure::SCRATCH_FAILED;
    case Activity::kScratchRead:
      return kind == proto::QUERY_TASK && !absl::IsUnavailable(status) ? Failure::RUN_MISSING
                                                                       : Failure::SCRATCH_FAILED;
    default:
      return Failure::OTHER;
  }
}

}  // namespace

Status TaskContext::add_progress(double fraction) {
  progress_ += fraction;
  if (!stop_source_.stop_requested()) return absl::OkStatus();
  return make_error(StatusCode::kCancelled, "the task was aborted");
}

void TaskContext::set_activity(Activity activity) {
  const Clock::time_point now = Clock::now();
  durations_[static_cast<size_t>(activity_)] += now - std::exchange(activity_start_time_, now);
  activity_ = activity;
}

void TaskContext::finish_result(const Status& status, proto::TaskResult& result) {
  if (!status.ok()) {
    proto::TaskFailure& failure = *result.mutable_failure();
    failure.set_cause(get_failure_cause(status, activity_, result.attempt().kind()));
    failure.set_message(get_message(status));
    failure.set_path(get_attached_path(status));
  }
  set_activity(Activity::kOther);
  constexpr std::array<const char*, kActivityCount> kNames = {
      "", "input_read", "sort", "scratch_write", "scratch_read", "fetch", "merge", "output_write"};
  for (size_t index = 1; index < kActivityCount; ++index) {
    const double seconds = durations_[index].count();
    if (seconds > 0) (*result.mutable_activity_seconds())[kNames[index]] = seconds;
  }
}

}  // namespace rangesort::worker
