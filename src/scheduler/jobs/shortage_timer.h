#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// Measures how long a job has waited for workers with more memory or scratch. The wait starts again
// when a worker joins, since more may follow, but only once for each worker, which may keep
// restarting. A departure adds no capacity, and so has no effect. The time in which all workers
// were absent, or the coordinator was paused, does not count.
class ShortageTimer {
 public:
  // Call while the shortage lasts. The first call starts the timer.
  Duration update_elapsed_time(const WorkerTable& workers, Instant now) {
    const Instant last_update_time = std::exchange(last_update_time_, now);
    const Duration last_pause_duration =
        std::exchange(total_pause_duration_, workers.get_total_pause_duration());
    if (start_time_) {
      Instant first_join_time = now;
      for (const Worker& worker : workers.get_workers()) {
        if (worker.is_connected()) first_join_time = std::min(first_join_time, worker.join_time);
      }
      *start_time_ +=
          std::max(first_join_time - last_update_time, total_pause_duration_ - last_pause_duration);
    } else {
      start_time_ = now;
    }
    const Instant previous_start_time = *start_time_;
    for (const Worker& worker : workers.get_workers()) {
      if (worker.join_time > previous_start_time && joined_indexes_.insert(worker.index).second) {
        start_time_ = std::max(*start_time_, worker.join_time);
      }
    }
    return now - *start_time_;
  }

  // Returns whether the timer was running.
  bool stop_timer() {
    joined_indexes_.clear();
    return std::exchange(start_time_, std::nullopt).has_value();
  }

 private:
  std::optional<Instant> start_time_;
  Instant last_update_time_;
  Duration total_pause_duration_{};  // At that time.
  std::set<WorkerIndex> joined_indexes_;
};

}  // namespace rangesort::scheduler
