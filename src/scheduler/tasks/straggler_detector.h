#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "scheduler/cluster/cluster.h"

namespace rangesort::scheduler {

// Compares the running attempts of one task set with those that have finished, and with each other.
class StragglerDetector {
 public:
  struct Stragglers {
    // Attempts that a backup started now should outrun.
    std::vector<Attempt*> overdue;
    // Attempts that have newly reached their stall timeout.
    std::vector<Attempt*> stalled;
    // While no attempt of a comparable task has succeeded, only a second attempt can show whether
    // one is slow. This one is worth such a trial.
    Attempt* unmeasured = nullptr;
    // The backup of the trial, once it has turned out not to be clearly faster.
    Attempt* needless_trial = nullptr;
  };

  StragglerDetector(const Context& context, const Cluster& cluster)
      : context_(context), cluster_(cluster), stall_timer_(context) {}

  void record_start(const Attempt& attempt) { completed_work_.try_emplace(attempt.worker_index); }
  void record_trial(const Attempt& original, const Attempt& backup);
  void record_success(const Attempt& attempt);
  // Time until now counts against no attempt, because all may have waited for the same cause.
  void restart_clock() { clock_start_time_ = context_.get_now(); }

  // Returns nothing until an attempt has succeeded.
  std::optional<Duration> get_median_duration() const { return median_duration_; }
  // Returns the sum of the relative sizes of the worker's successful attempts.
  double get_completed_work(WorkerIndex index) const;
  bool is_late(const Attempt& attempt) const;
  Stragglers inspect_attempts(const AttemptTable::Group& attempts);

 private:
  struct Trial {
    uint32_t task_index;
    std::string original_id;
    std::string backup_id;
    double original_start_fraction;
  };

  Duration get_time_since(Instant time) const;
  double estimate_remaining_ms(const Attempt& attempt) const;
  Attempt* find_needless_trial(const AttemptTable::Group& attempts) const;
  void mark_shared_delays(const AttemptTable::Group& attempts) const;
  bool has_stalled(const Attempt& attempt) const;
  bool is_widespread(const std::set<WorkerIndex>& worker_indexes) const;

  const Context& context_;
  const Cluster& cluster_;
  std::map<WorkerIndex, double> completed_work_;  // Of each worker that has run an attempt.
  std::optional<Trial> trial_;                    // A task set has at most one.
  std::deque<Duration> recent_durations_;
  std::optional<Duration> median_duration_;
  std::map<uint32_t, int> stall_counts_;  // By task.
  Instant clock_start_time_;
  FaultTimer stall_timer_;
};

}  // namespace rangesort::scheduler
