#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "scheduler/jobs/job_context.h"
#include "scheduler/jobs/run_ledger.h"
#include "scheduler/jobs/run_table.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Keeps every run available until all ranges are accepted. A map is required while its run has no
// copy, or only lost ones. It relocates a run from a draining or slow holder, and is optional if
// the one copy is at risk. Requires: the job's partitioning is durable.
class MapStage {
 public:
  explicit MapStage(JobContext& job);

  TaskSet& get_tasks() { return tasks_; }
  RunTable& get_runs() { return runs_; }
  RunLedger& get_ledger() { return ledger_; }

  // Sends the job's context to a worker with enough memory.
  void handle_worker_joined(Worker& worker);
  void handle_worker_lost(const Worker& worker);
  void handle_inventory(const Worker& worker, const proto::RunInventory& inventory);
  void handle_run_stored(const Worker& worker, const proto::RunSummary& run);
  void handle_run_lost(const Worker& worker, uint32_t run_id, const std::string& reason);
  void handle_tick();

  // Decides which maps are needed.
  void update_needs();
  // True while a worker that may hold runs has not listed them.
  bool is_awaiting_runs() const;
  // Whether some run is missing, or only on a holder that does not answer.
  bool is_delaying_reducers() const { return !delayed_run_ids_.empty(); }
  // Whether `worker` holds the best copy of a run that reducers may still read.
  bool needs_holder(const Worker& worker) const;

 private:
  TaskSet::Policy create_policy();
  Rating rate_worker(const Worker& worker, uint32_t run_id) const;
  uint64_t get_split_bytes(uint32_t run_id) const;
  void update_placement();
  bool has_lasting_copy(uint32_t run_id) const;
  bool is_rerun_faster_than_waiting(WorkerIndex holder, double bytes_per_second);
  Need compute_need(uint32_t run_id);
  void update_need(uint32_t run_id);

  JobContext& job_;
  const uint32_t run_count_;
  const std::shared_ptr<const proto::CoordinatorMessage> context_message_;
  RunLedger ledger_;
  RunTable runs_;
  TaskSet tasks_;
  bool are_runs_required_ = true;
  std::set<uint32_t> delayed_run_ids_;
  // By worker. Maps avoid these, because each window costs one request per holder.
  std::vector<bool> is_oversubscribed_;
  bool needs_compression_ = false;
  std::map<WorkerIndex, Instant> inventory_deadlines_;
  std::map<uint32_t, uint32_t> loss_counts_;  // By run, since a range was last accepted.
  int last_accepted_count_ = 0;
};

}  // namespace rangesort::scheduler
