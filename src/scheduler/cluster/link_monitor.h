#pragma once

#include <map>

#include "scheduler/cluster/fault_timer.h"
#include "scheduler/cluster/serving_monitor.h"
#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// The part of WorkerHealth that attributes each failed connection to the end that is in more of
// them. Such a holder is unreachable, and such a reducer is isolated.
class LinkMonitor {
 public:
  struct State {
    Instant isolated_until;
    Instant partitioned_until;  // It is isolated from several holders, and at least half of them.
    Instant unreachable_until;
    Instant unavailable_until;  // It has been unreachable for work_loss_timeout.
    Instant attributed_since;   // Connections to it have been attributed to it since then.
    Instant attributed_until;
  };

  LinkMonitor(const Context& context, const ServingMonitor& serving)
      : context_(context), serving_(serving), timer_(context) {}

  void add_report(WorkerIndex reducer, WorkerIndex holder);
  // Drops the reports by and about a worker whose silence or departure explains them.
  void remove_worker(WorkerIndex index);
  // A reduce that began at `start_time` has reached every holder, so older reports that are
  // attributed to their reducer no longer count against a holder.
  void handle_reduce_success(Instant start_time);
  // Of `worker_count` responsive workers, `holder_count` have runs and `reducer_count` run reduces.
  void update_health_states(size_t worker_count, size_t holder_count, size_t reducer_count);

  State get_state(WorkerIndex index) const;
  // Whether a reducer has failed to reach the holder, whichever end that is attributed to.
  bool is_reported(WorkerIndex holder) const { return peers_by_holder_.contains(holder); }
  // Whether most holders are unreachable.
  bool is_failure_widespread() const { return is_failure_widespread_; }

 private:
  struct Reports {
    Instant first_time;
    Instant last_time;
    bool is_new = false;  // One has arrived since the last attribution.
    bool is_holder_at_fault = false;
    // The reducer then has no range to repeat its reports for, so they stay as evidence.
    bool has_isolated_reducer = false;
  };
  // The failed connections of one reducer, or to one holder.
  struct Peers {
    size_t count = 0;
    WorkerIndex lowest_index = UINT32_MAX;
    Duration longest_duration{};
  };

  bool is_current(const Reports& reports) const;
  Duration get_duration(const Reports& reports) const;
  void remove_expired_reports();
  // Sets is_holder_at_fault, and returns the peers of each holder.
  std::map<WorkerIndex, Peers> attribute_failures(size_t worker_count);

  const Context& context_;
  const ServingMonitor& serving_;
  FaultTimer timer_;
  std::map<std::pair<WorkerIndex, WorkerIndex>, Reports> reports_;  // By (reducer, holder).
  std::map<WorkerIndex, Peers> peers_by_holder_;                    // At the last attribution.
  std::map<WorkerIndex, State> states_;
  // When a failed connection that was attributed to the worker last ended without a verdict.
  std::map<WorkerIndex, Instant> brief_failure_times_;
  bool is_failure_widespread_ = false;
  Instant last_update_time_;
};

}  // namespace rangesort::scheduler
