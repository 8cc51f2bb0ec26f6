#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "scheduler/cluster/fetch_health.h"
#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// Which connected workers hold a copy of each run, and the distribution of that to reducers.
class RunTable {
 public:
  RunTable(Context& context, WorkerTable& workers, const FetchHealth& health, uint32_t run_count,
           uint64_t plan_hash);

  void add_copy(uint32_t run_id, WorkerIndex holder);
  // Returns false if there was no such copy.
  bool remove_copy(uint32_t run_id, WorkerIndex holder);
  // Drops the worker's copies, and its subscription.
  void remove_worker(WorkerIndex holder);
  // Call when a holder becomes or stops being suspect or degraded.
  void handle_holder_changed(WorkerIndex holder);

  bool has_copy(uint32_t run_id, WorkerIndex holder) const;
  size_t count_copies_on(WorkerIndex holder) const;
  // Returns a responsive holder, one that is not degraded if possible.
  std::optional<WorkerIndex> find_best_holder(uint32_t run_id) const;
  bool has_healthy_copy(uint32_t run_id) const;
  // Whether some run would have no healthy copy without this worker.
  bool is_indispensable(WorkerIndex holder) const;

  // Returns the runs whose copies or holders changed since the last call.
  std::set<uint32_t> take_changed_runs() { return std::exchange(changed_runs_, {}); }

  // A subscriber gets all locations from the next send_locations, and changes from later calls.
  void subscribe_worker(WorkerIndex index) { new_subscribers_.insert(index); }
  void send_locations();

 private:
  // Returns 0 for a healthy holder, 1 for a degraded one and 2 for a suspect one.
  int rank_holder(WorkerIndex holder) const;
  void mark_changed(uint32_t run_id);
  void send_update(const std::set<uint32_t>& run_ids, const std::set<WorkerIndex>& recipients);

  Context& context_;
  WorkerTable& workers_;
  const FetchHealth& health_;
  uint64_t plan_hash_;
  std::vector<std::vector<WorkerIndex>> holders_;  // By run, newest copy first.
  std::map<WorkerIndex, std::set<uint32_t>> runs_by_holder_;
  std::set<uint32_t> changed_runs_;
  std::set<uint32_t> unsent_runs_;
  std::set<WorkerIndex> subscribers_;
  std::set<WorkerIndex> new_subscribers_;
  int64_t next_update_ms_ = 0;
};

}  // namespace rangesort::scheduler
