#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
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
  };

  StragglerDetector(const Context& context, const Cluster& cluster)
      : context_(context), cluster_(cluster), stall_timer_(context) {}

  void record_start(const Attempt& attempt) { worker_indexes_.insert(attempt.worker_index); }
  void record_success(const Attempt& attempt);
  // Time until now counts against no attempt, because all may have waited for the same cause.
  void restart_clock() { clock_start_time_ = context_.get_now(); }

  // Returns nothing until an attempt has succeeded.
  std::optional<Duration> get_median_duration() const { return median_duration_; }
  bool is_late(const Attempt& attempt) const;
  Stragglers inspect_attempts(const AttemptTable::Group& attempts);

 private:
  Duration get_time_since(Instant time) const;
  bool is_backup_faster(const Attempt& attempt) const;
  bool has_stalled(const Attempt& attempt) const;
  bool is_widespread(const std::set<WorkerIndex>& worker_indexes) const;

  const Context& context_;
  const Cluster& cluster_;
  std::set<WorkerIndex> worker_indexes_;  // Those that have run an attempt.
  std::deque<Duration> recent_durations_;
  std::optional<Duration> median_duration_;
  std::map<uint32_t, int> stall_counts_;  // By task.
  Instant clock_start_time_;
  FaultTimer stall_timer_;
};

}  // namespace rangesort::scheduler
