#include "scheduler/tasks/straggler_detector.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace rangesort::scheduler {

void StragglerDetector::record_trial(const Attempt& original, const Attempt& backup) {
  trial_ = {original.identity.index(), original.identity.attempt_id(), backup.identity.attempt_id(),
            original.progress.fraction};
}

double StragglerDetector::get_completed_work(WorkerIndex index) const {
  const auto match = completed_work_.find(index);
  return match == completed_work_.end() ? 0 : match->second;
}

void StragglerDetector::record_success(const Attempt& attempt) {
  completed_work_[attempt.worker_index] += attempt.relative_size;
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
double StragglerDetector::estimate_remaining_ms(const Attempt& attempt) const {
  const double recent_fraction = attempt.progress.fraction - attempt.older_progress.fraction;
  if (recent_fraction <= 0) return std::numeric_limits<double>::infinity();
  const Duration window = context_.get_now() - attempt.older_progress.time;
  return static_cast<double>(window.count()) * (1 - attempt.progress.fraction) / recent_fraction;
}

// Compares the remaining times of both attempts, at their speeds since the trial began.
Attempt* StragglerDetector::find_needless_trial(const AttemptTable::Group& attempts) const {
  const auto task = trial_ ? attempts.find(trial_->task_index) : attempts.end();
  if (task == attempts.end() || task->second.size() != 2) return nullptr;
  const Attempt& original = *task->second.front();
  Attempt& backup = *task->second.back();
  if (original.identity.attempt_id() != trial_->original_id ||
      backup.identity.attempt_id() != trial_->backup_id || original.is_stalled ||
      !cluster_.is_responsive(original.worker_index) ||
      get_time_since(backup.start_time) < kPolicy.trial_duration) {
    return nullptr;
  }
  const double original_gain = original.progress.fraction - trial_->original_start_fraction;
  const bool is_needless =
      (1 - original.progress.fraction) * backup.progress.fraction <
      (1 - backup.progress.fraction) * original_gain * kPolicy.overdue_duration_factor;
  return is_needless ? &backup : nullptr;
}

bool StragglerDetector::has_stalled(const Attempt& attempt) const {
  const auto stalls = stall_counts_.find(attempt.identity.index());
  const auto timeout =
      kPolicy.progress_timeout * std::exp2(stalls == stall_counts_.end() ? 0 : stalls->second);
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
    active_count += completed_work_.count(worker.index);
  }
  return is_majority(worker_indexes.size(),
                     count_comparable_workers(active_count, responsive_count));
}

// If tasks are late on most of the hosts that still have one, they wait for the store or for the
// same holders. Backups may escape that delay, but it counts against no worker.
void StragglerDetector::mark_shared_delays(const AttemptTable::Group& attempts) const {
  const auto get_host = [&](const Attempt* attempt) {
    return cluster_.workers.get_worker(attempt->worker_index).host_index;
  };
  std::vector<Attempt*> late_attempts;
  std::set<uint32_t> late_hosts;
  for (const auto& [task_index, task_attempts] : attempts) {
    Attempt* first = task_attempts.front();
    if (!is_late(*first) || !cluster_.is_responsive(first->worker_index)) continue;
    late_attempts.push_back(first);
    late_hosts.insert(get_host(first));
  }
  if (late_hosts.size() < 2) return;
  std::set<uint32_t> active_hosts;
  for (const auto& [task_index, task_attempts] : attempts)
    active_hosts.insert(get_host(task_attempts.front()));
  if (!is_majority(
          late_hosts.size(),
          count_comparable_workers(active_hosts.size(), cluster_.workers.get_host_count()))) {
    return;
  }
  for (Attempt* attempt : late_attempts) attempt->has_shared_delay = true;
}

StragglerDetector::Stragglers StragglerDetector::inspect_attempts(
    const AttemptTable::Group& attempts) {
  mark_shared_delays(attempts);
  Stragglers stragglers{.needless_trial = find_needless_trial(attempts)};
  double longest_remaining_ms = kPolicy.trial_delay.count();
  std::set<WorkerIndex> late_workers;
  std::set<WorkerIndex> unmeasured_workers;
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
      const bool is_long = get_time_since(attempt->start_time) > kPolicy.trial_delay;
      if (!is_long && !is_late(*attempt)) continue;
      const double remaining_ms = estimate_remaining_ms(*attempt);
      if (is_late(*attempt)) {
        late_workers.insert(attempt->worker_index);
        if (remaining_ms >= (*median_duration_ * attempt->relative_size).count())
          stragglers.overdue.push_back(attempt);
      }
      // The median of much smaller tasks may be that of workers that are all slow but one.
      if (!is_long || (median_duration_ && attempt->relative_size < kPolicy.min_trial_size))
        continue;
      unmeasured_workers.insert(attempt->worker_index);
      if (!trial_ && remaining_ms > longest_remaining_ms) {
        longest_remaining_ms = remaining_ms;
        stragglers.unmeasured = attempt;
      }
    }
  }
  // The median then predates a general slowdown, which a backup would share.
  if (is_widespread(late_workers)) stragglers.overdue.clear();
  // The fastest of several workers will give a median at no cost.
  if (unmeasured_workers.size() > 1) stragglers.unmeasured = nullptr;
  stall_timer_.set_widespread(is_widespread(idle_workers));
  std::erase_if(stragglers.stalled, [&](const Attempt* attempt) { return !has_stalled(*attempt); });
  for (const Attempt* attempt : stragglers.stalled) ++stall_counts_[attempt->identity.index()];
  return stragglers;
}

}  // namespace rangesort::scheduler
