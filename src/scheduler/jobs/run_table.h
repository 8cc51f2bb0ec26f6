#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "scheduler/cluster/cluster.h"

namespace rangesort::scheduler {

// Which connected workers hold a copy of each run, and the distribution of that to reducers.
class RunTable {
 public:
  RunTable(Context& context, const Cluster& cluster, uint32_t run_count, uint64_t plan_hash);

  void add_copy(uint32_t run_id, WorkerIndex holder);
  // Returns false if there was no such copy.
  bool remove_copy(uint32_t run_id, WorkerIndex holder);
  // Drops the worker's copies, and its subscription.
  void remove_worker(WorkerIndex holder);
  // Call when a holder's health changes or it starts draining.
  void handle_holder_changed(WorkerIndex holder);

  // Returns the holders of a run, newest copy first.
  const std::vector<WorkerIndex>& get_holders(uint32_t run_id) const { return holders_[run_id]; }
  const std::set<uint32_t>& get_runs_on(WorkerIndex holder) const;
  // Returns the holder that reducers try first, if there is any.
  std::optional<WorkerIndex> find_best_holder(uint32_t run_id) const;
  // Returns that of the run's best copy, or kLost if it has none.
  Availability get_availability(uint32_t run_id) const;

  // Returns the runs whose copies or holders changed since the last call.
  std::set<uint32_t> take_changed_runs() { return std::exchange(changed_runs_, {}); }

  // A subscriber gets all locations from the next send_locations, and changes from later calls.
  void subscribe_worker(WorkerIndex index) { new_subscribers_.insert(index); }
  void send_locations();

 private:
  // Lower is better.
  std::pair<Availability, bool> rank_holder(WorkerIndex holder) const;
  void mark_changed(uint32_t run_id);
  void send_update(const std::set<uint32_t>& run_ids, const std::set<WorkerIndex>& recipients);

  Context& context_;
  const Cluster& cluster_;
  uint64_t plan_hash_;
  std::vector<std::vector<WorkerIndex>> holders_;  // By run.
  std::map<WorkerIndex, std::set<uint32_t>> runs_by_holder_;
  std::set<uint32_t> changed_runs_;
  std::set<uint32_t> unsent_runs_;
  std::set<WorkerIndex> subscribers_;
  std::set<WorkerIndex> new_subscribers_;
  Instant next_update_time_;
};

}  // namespace rangesort::scheduler
