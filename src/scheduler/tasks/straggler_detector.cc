#include "scheduler/tasks/straggler_detector.h"

#include <algorithm>
#include <cmath>

namespace rangesort::scheduler {

void StragglerDetector::record_success(const Attempt& attempt) {
  // Its duration would include a wait that the next attempts need not have.
  if (attempt.start_time < clock_start_time_ && median_duration_) return;
  recent_durations_.push_back(std::chrono::round<Duration>(
      (context_.get_now() - attempt.start_time) / attempt.relative_size));
  if (recent_durations_.size() > kPolicy.duration_history_size) {
    recent_durations_.pop_front();
  }
  std::vector<Duration> durations(recent_durations_.begin(), recent_durations_.end());
  const auto middle = durations.begin() + std::ssize(durations) / 2;
  std::ranges::nth_element(durations, middle);
  median_duration_ = *middle;
}

Duration StragglerDetector::get_time_since(Instant time) const {
  return context_.get_now() - std::max(time, clock_start_time_);
}

bool StragglerDetector::is_late(const Attempt& attempt) const {
  const Duration age = get_time_since(attempt.start_time);
  return median_duration_ && age > kPolicy.min_overdue_age &&
         age > *median_duration_ * attempt.relative_size * kPolicy.overdue_duration_factor;
}

// Progress made before a worker slowed down says nothing about the remaining time, so this uses the
// recent speed: remaining time = window * remaining fraction / fraction done in the window.
bool StragglerDetector::is_backup_faster(const Attempt& attempt) const {
  const double recent_fraction = attempt.progress.fraction - attempt.older_progress.fraction;
  const Duration window = context_.get_now() - attempt.older_progress.time;
  return window * (1 - attempt.progress.fraction) >=
         median_duration_.value_or(Duration()) * attempt.relative_size * recent_fraction;
}

bool StragglerDetector::has_stalled(const Attempt& attempt) const {
  const auto stalls = stall_counts_.find(attempt.identity.index());
  const auto timeout =
      std::clamp(median_duration_.value_or(Duration()) * kPolicy.stall_duration_factor,
                 kPolicy.progress_timeout, kPolicy.widespread_fault_timeout) *
      std::exp2(stalls == stall_counts_.end() ? 0 : stalls->second);
  return stall_timer_.get_elapsed_time(std::max(attempt.progress.time, clock_start_time_)) >
         timeout;
}

bool StragglerDetector::is_widespread(const std::set<WorkerIndex>& worker_indexes) const {
  if (worker_indexes.empty()) return false;
  size_t active_count = 0;
  size_t responsive_count = 0;
  for (const Worker& worker : cluster_.workers.get_workers()) {
    if (!cluster_.is_responsive(worker.index)) continue;
    ++responsive_count;
    active_count += worker_indexes_.count(worker.index);
  }
  return is_majority(worker_indexes.size(),
                     count_comparable_workers(active_count, responsive_count));
}

StragglerDetector::Stragglers StragglerDetector::inspect_attempts(
    const AttemptTable::Group& attempts) {
  Stragglers stragglers;
  std::set<WorkerIndex> late_workers;
  std::set<WorkerIndex> idle_workers;
  for (const auto& [task_index, task_attempts] : attempts) {
    for (Attempt* attempt : task_attempts) {
      if (attempt->is_stalled || !cluster_.is_responsive(attempt->worker_index)) continue;
      if (2 * get_time_since(attempt->progress.time) > kPolicy.progress_timeout) {
        // Isolation explains the stall, so it is no sign of a common cause.
        if (!cluster_.health.get_health(attempt->worker_index).is_isolated)
          idle_workers.insert(attempt->worker_index);
        if (has_stalled(*attempt)) stragglers.stalled.push_back(attempt);
      }
      if (!is_late(*attempt)) continue;
      late_workers.insert(attempt->worker_index);
      if (is_backup_faster(*attempt)) stragglers.overdue.push_back(attempt);
    }
  }
  // The median then predates a general slowdown, which a backup would share.
  if (is_widespread(late_workers)) stragglers.overdue.clear();
  stall_timer_.set_widespread(is_widespread(idle_workers));
  std::erase_if(stragglers.stalled, [&](const Attempt* attempt) { return !has_stalled(*attempt); });
  for (const Attempt* attempt : stragglers.stalled) ++stall_counts_[attempt->identity.index()];
  return stragglers;
}

}  // namespace rangesort::scheduler
