#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "scheduler/jobs/run_table.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Whether a worker that could recompute runs of the job is connected or awaited.
bool has_target_worker(const Cluster& cluster, const proto::JobRecord& job);

// Whether the draining `worker` gives up its runs of the job, running or not: it was drained with
// --discard-runs, and no other worker can recompute them.
bool may_discard_runs(const Cluster& cluster, const proto::JobRecord& job, const Worker& worker);

// Whether the draining `worker` may hold runs that the job will need, and may not discard them.
// Runs outlast the job's plan and cuts.
bool needs_relocation(const Cluster& cluster, const proto::JobRecord& job, const Worker& worker);

// Whether such a relocation should start: a failed one is repeated once another worker has joined,
// or after the hang timeout.
bool is_relocation_due(const Cluster& cluster, const proto::JobRecord& job, const Worker& worker,
                       Instant now);

// Uploads the runs of a prepared or failed job that only draining workers hold, or else recomputes
// them. It logs nothing but their objects and an event, so the job keeps its state, counters and
// expiry, and finds the new copies in its next inventories. If a map fails on all workers, the
// holders stay unless they discard runs. Requires: no job is running, since a worker has one active
// run set.
class RunRelocation {
 public:
  RunRelocation(Context& context, Cluster& cluster, const proto::JobRecord& job);

  const std::string& get_job_id() const { return job_id_; }
  // Call right before this object is destroyed, if an execution of the job continues its maps.
  AttemptTable::AttemptList take_attempts() {
    return tasks_ ? tasks_->take_attempts() : AttemptTable::AttemptList();
  }

  void handle_tick() {
    if (tasks_) tasks_->handle_tick();
  }
  void handle_health_changed(WorkerIndex index) {
    if (tasks_) tasks_->handle_health_changed(index);
  }
  void handle_worker_joined(Worker& worker);
  void handle_inventory(const Worker& worker, const proto::RunInventory& inventory);
  void handle_report(const Worker& worker, const proto::RunStorageReport& report);
  // `result` is null if the session ended.
  void handle_attempt_end(const Attempt& attempt, const proto::TaskResult* result);
  // Starts the maps. Returns true, and releases the holders, once nothing is left to wait for.
  // Requires: the job is still stopped.
  bool try_finish(const proto::JobRecord& job);

 private:
  std::set<RunName> list_missing_names(const proto::JobRecord& job) const;
  void request_uploads(const proto::JobRecord& job);
  // Returns true while a holder has yet to answer.
  bool advance_uploads(const proto::JobRecord& job);
  void create_tasks(const proto::JobRecord& job);

  Context& context_;
  Cluster& cluster_;
  const std::string job_id_;
  const uint64_t run_set_id_;
  // For each worker that was draining when the inventories ended, whether only such workers have
  // one of its runs.
  std::map<WorkerIndex, bool> has_last_copy_;
  const std::shared_ptr<const proto::CoordinatorMessage> context_message_;
  std::map<WorkerIndex, Instant> inventory_deadlines_;
  std::map<WorkerIndex, std::vector<RunName>> run_names_by_worker_;
  std::set<SessionId> requested_sessions_;  // Those of draining holders that were asked to upload.
  // By run name, the session that uploads it, until that or an earlier one of the session fails.
  std::map<RunName, SessionId> upload_sessions_;
  Instant upload_progress_time_;
  std::vector<proto::MapTask> maps_;
  std::optional<TaskSet> tasks_;  // Once the inventories have arrived.
  size_t success_count_ = 0;
  bool has_unreadable_input_ = false;  // A map was given up for INPUT_UNREADABLE.
  std::string last_error_;
};

}  // namespace rangesort::scheduler
