#include "worker/task_context.h"

#include <algorithm>
#include <utility>

namespace rangesort::worker {

void TaskContext::set_remaining_bytes(uint64_t size_bytes) {
  progress_per_byte_ = (1 - progress_) / static_cast<double>(size_bytes + 1);
}

Status TaskContext::add_progress(uint64_t size_bytes) {
  return set_progress(progress_ + progress_per_byte_ * static_cast<double>(size_bytes));
}

Status TaskContext::set_progress(double fraction) {
  fraction = std::min(fraction, 1.0);
  double previous = progress_;
  while (previous < fraction && !progress_.compare_exchange_weak(previous, fraction)) {
  }
  if (!stop_source_.stop_requested()) return absl::OkStatus();
  return make_error(StatusCode::kCancelled, "the task was aborted at fraction={:.3f}",
                    progress_.load());
}

void TaskContext::set_activity(Activity activity) {
  const Clock::time_point now = Clock::now();
  durations_[static_cast<size_t>(activity_.exchange(activity))] +=
      now - std::exchange(activity_start_time_, now);
}

void TaskContext::finish_result(const Status& status, proto::TaskResult& result) {
  if (!status.ok()) *result.mutable_failure() = make_task_failure(status);
  set_activity(Activity::kOther);
  constexpr std::array<const char*, kActivityCount> kNames = {
      "", "input_read", "sort", "scratch_write", "scratch_read", "fetch", "merge", "output_write"};
  for (size_t index = 1; index < kActivityCount; ++index) {
    const double seconds = durations_[index].count();
    if (seconds > 0) (*result.mutable_activity_seconds())[kNames[index]] = seconds;
  }
}

}  // namespace rangesort::worker
