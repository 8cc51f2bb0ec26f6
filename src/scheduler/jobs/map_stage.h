#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "partition/planner.h"
#include "scheduler/cluster/fetch_health.h"
#include "scheduler/jobs/job_statistics.h"
#include "scheduler/tasks/run_table.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Keeps a healthy copy of every run available. A map runs when its run has none: for the first
// time, after a loss, or because its only holder is suspect, unreachable or slow.
// Requires: the job's partitioning is durable. All arguments outlive this object.
class MapStage {
 public:
  MapStage(Context& context, WorkerTable& workers, const proto::JobRecord& job,
           const partition::InputIndex& input, JobStatistics& statistics);

  TaskSet& get_tasks() { return tasks_; }
  RunTable& get_runs() { return runs_; }
  FetchHealth& get_health() { return health_; }
  // Set once the job cannot continue.
  const std::optional<proto::JobError>& get_error() const { return error_; }

  // Sends the job's context to a worker with enough memory.
  void handle_worker_joined(Worker& worker);
  void handle_worker_lost(const Worker& worker);
  void handle_inventory(const Worker& worker, const proto::RunInventory& inventory);
  void handle_run_stored(const Worker& worker, const proto::RunSummary& run);
  void handle_run_lost(const Worker& worker, uint32_t run_id, const std::string& reason);

  // Runs are not required once every range is accepted.
  void set_runs_required(bool required);
  // Decides which maps are needed.
  void update_needed_maps();
  // Decides which workers get maps; see surplus_workers_.
  void update_surplus_workers();
  // True while a worker that may hold runs has not listed them.
  bool is_awaiting_runs() const;

 private:
  TaskSet::Policy create_policy();
  Rating rate_worker(const Worker& worker, uint32_t run_id) const;
  uint64_t get_split_bytes(uint32_t run_id) const;
  bool matches_recorded_run(const proto::RunSummary& run) const;
  void add_copy(const Worker& worker, const proto::RunSummary& run);
  void update_needed_map(uint32_t run_id);

  Context& context_;
  WorkerTable& workers_;
  const proto::JobRecord& job_;
  const partition::InputIndex& input_;
  JobStatistics& statistics_;
  uint32_t run_count_;
  std::shared_ptr<const proto::CoordinatorMessage> context_message_;
  FetchHealth health_;
  RunTable runs_;
  TaskSet tasks_;
  bool runs_required_ = true;
  // Runs that a degraded holder still serves. Only the active ones are being copied.
  std::set<uint32_t> queued_copies_;
  std::set<uint32_t> active_copies_;
  // Maps avoid these, because each window costs one request per holder.
  std::set<WorkerIndex> surplus_workers_;
  std::map<WorkerIndex, int64_t> inventory_deadlines_ms_;
  std::map<uint32_t, uint32_t> loss_counts_;  // By run, since a range was last accepted.
  int last_accepted_count_ = 0;
  std::optional<proto::JobError> error_;
};

inline bool has_memory_for_plan(const Worker& worker, const proto::Plan& plan) {
  return worker.layout.slot_bytes >= plan.slot_bytes();
}

}  // namespace rangesort::scheduler
