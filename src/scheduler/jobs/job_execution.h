#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "scheduler/jobs/map_stage.h"
#include "scheduler/jobs/measure_stage.h"
#include "scheduler/jobs/output_commit.h"
#include "scheduler/jobs/plan_stage.h"
#include "scheduler/jobs/rebalance_stage.h"
#include "scheduler/jobs/reduce_stage.h"
#include "scheduler/jobs/sample_stage.h"

namespace rangesort::scheduler {

// Sequences the stages of the running job, starting from whatever its record holds, and routes
// events to them. It keeps only what workers can report again, and is destroyed when the job ends.
class JobExecution {
 public:
  JobExecution(Context& context, Cluster& cluster, const proto::JobRecord& job,
               proto::JobDetails& details);

  const proto::JobRecord& get_job() const { return job_.job; }
  const JobStatistics& get_statistics() const { return job_.statistics; }
  bool is_published() const { return commit_.get_state() == OutputCommit::State::kPublished; }
  // Whether this execution must be replaced by one that starts from a new plan.
  bool needs_new_plan() const;
  // Whether it must be replaced because the sizes of compressed input files have changed or will.
  bool needs_restart() const {
    return remeasurement_ != Remeasurement::kNone || (measuring_ && measuring_->is_finished());
  }
  const std::optional<proto::JobError>& get_error() const { return job_.error; }

  // Starts all work that the last events made possible.
  void advance_stages();
  void handle_tick();
  // Call after a pause of the coordinator, which counts against no attempt.
  void restart_timeouts();

  // Returns false if the job has no use for an attempt from an earlier session.
  bool try_adopt_attempt(Attempt& attempt);
  void handle_worker_joined(Worker& worker);
  // Call when the worker's health changes or it starts draining.
  void handle_worker_changed(const Worker& worker);
  void handle_worker_disconnected(const Worker& worker);
  void record_lost_worker() { job_.statistics.record_lost_worker(); }
  // `result` is null if the session ended.
  void handle_attempt_end(const Attempt& attempt, const proto::TaskResult* result);
  // Takes map results, inventories and lost runs.
  void handle_worker_message(const Worker& worker, const proto::WorkerMessage& message);
  void handle_range_accepted(uint32_t range_index);

  size_t count_runs_on(WorkerIndex index);
  // Whether a draining worker must stay.
  bool needs_worker(const Worker& worker) const;
  // Fills progress, estimated finish time and blocked_reason.
  void fill_status(proto::JobStatus& status);
  void fill_worker_status(const Worker& worker, proto::WorkerStatus& status);
  void check_invariants();

 private:
  void advance_data_stages();
  TaskSet* find_task_set(proto::TaskKind kind);
  std::vector<TaskSet*> list_task_sets();
  void handle_final_failure(const Attempt& attempt, const proto::TaskFailure& failure);
  double compute_progress();

  JobContext job_;
  InputRecheck recheck_;
  OutputCommit commit_;
  std::optional<MeasureStage> measuring_;
  Remeasurement remeasurement_ = Remeasurement::kNone;
  PlanStage planning_;
  std::optional<SampleStage> sampling_;
  std::optional<MapStage> maps_;
  std::optional<RebalanceStage> rebalancing_;
  std::optional<ReduceStage> reduces_;
  uint64_t barrier_sequence_;  // The next stage waits for this record.
};

}  // namespace rangesort::scheduler
