#pragma once

#include <map>
#include <optional>
#include <set>

#include "scheduler/cluster/blame.h"
#include "scheduler/cluster/serving_monitor.h"
#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// The part of WorkerHealth that turns reducers' reports of failed connections into verdicts.
class LinkMonitor {
 public:
  LinkMonitor(const Context& context, const ServingMonitor& serving)
      : context_(context), serving_(serving) {}

  // `is_holder_silent`: the coordinator does not hear from the holder either.
  void add_report(WorkerIndex reducer, WorkerIndex holder, bool is_holder_silent);
  // Drops the reports by and about a worker whose silence or departure explains them.
  void remove_worker(WorkerIndex index);
  // A reduce that began at `start_time` has reached every holder. An isolated reducer's earlier
  // reports then count against that reducer only.
  void handle_reduce_success(Instant start_time);
  void update_verdicts(size_t worker_count, size_t holder_count);

  // The worker is to blame for connections that it opens.
  bool is_isolated(WorkerIndex index) const { return isolated_reducers_.contains(index); }
  // It is isolated from several holders, and at least half of them.
  bool is_cut_off(WorkerIndex index) const { return cut_off_reducers_.contains(index); }
  // The worker is to blame for connections to it, which fail now.
  bool is_unreachable(WorkerIndex index) const { return unreachable_since_.contains(index); }
  // It has been so for work_loss_timeout.
  bool is_unavailable(WorkerIndex index) const { return unavailable_holders_.contains(index); }
  // No minority of the workers explains the failures.
  bool is_failure_widespread() const { return widespread_since_.has_value(); }

 private:
  struct Reports {
    Instant first_time;
    Instant last_time;
    bool is_holder_silent = false;  // Then the reducer is not at fault.
    // A verdict has moved work away from this connection, so no further report will come.
    bool is_retained = false;
    bool is_holder_cleared = false;  // Another reducer has reached it since.
  };

  bool is_current(const Reports& reports) const;
  // Returns nothing while the failure is widespread and recent.
  std::optional<Blame> find_blame(size_t worker_count);
  void apply_blame(const Blame& blame, size_t worker_count, size_t holder_count);

  const Context& context_;
  const ServingMonitor& serving_;
  std::map<std::pair<WorkerIndex, WorkerIndex>, Reports> reports_;  // By (reducer, holder).
  std::set<WorkerIndex> isolated_reducers_;
  std::set<WorkerIndex> cut_off_reducers_;
  std::map<WorkerIndex, Instant> unreachable_since_;
  std::set<WorkerIndex> unavailable_holders_;
  std::optional<Instant> widespread_since_;
  Instant last_update_time_;
};

}  // namespace rangesort::scheduler
