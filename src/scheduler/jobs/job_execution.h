#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "partition/key_sample.h"
#include "scheduler/jobs/job_statistics.h"
#include "scheduler/jobs/map_stage.h"
#include "scheduler/tasks/rebalance_queries.h"

namespace rangesort::scheduler {

// Returns the workers that a plan made now would count on.
std::vector<partition::WorkerCapacity> get_worker_capacities(const WorkerTable& workers);

// Returns the scratch space of the workers that have the memory for `plan`. Runs of earlier jobs
// count as free: a job is planned before the workers have deleted those of its predecessor.
uint64_t sum_scratch_free_bytes(const WorkerTable& workers, const proto::Plan& plan);

// Takes the running job through its phases, starting from whatever its record holds. It keeps
// only what workers can report again, and is destroyed when the job ends.
class JobExecution {
 public:
  JobExecution(Context& context, WorkerTable& workers, const proto::JobRecord& job,
               proto::JobDetails& details);
  // Logs the final counters and aborts the job's attempts.
  ~JobExecution();

  const proto::JobRecord& get_job() const { return job_; }
  bool is_published() const { return is_published_; }
  const std::optional<proto::JobError>& get_error() const { return error_; }

  // Starts all work that the last events made possible.
  void advance_phases();
  void handle_tick();

  // Returns false if the job has no use for an attempt from an earlier session.
  bool adopt_attempt(const RunningAttempt& attempt);
  void handle_worker_joined(Worker& worker);
  // Call when the worker becomes or stops being suspect.
  void handle_worker_changed(const Worker& worker);
  void handle_worker_disconnected(const Worker& worker);
  void record_lost_worker() { statistics_.record_lost_worker(); }
  // `result` is null if the session ended.
  void handle_attempt_end(const RunningAttempt& attempt, const proto::TaskResult* result);
  // Takes map results, inventories, lost runs and fetch problems.
  void handle_worker_message(const Worker& worker, const proto::WorkerMessage& message);
  void handle_range_accepted(uint32_t range_index);

  // Fills progress, estimated finish time and blocked_reason.
  void fill_status(proto::JobStatus& status);
  void fill_worker_status(const Worker& worker, proto::WorkerStatus& status);
  bool needs_worker(const Worker& worker);

 private:
  void prepare_output();
  void plan_job();
  void run_sample();
  void run_rebalance();
  void start_reduces();
  void commit_output();
  void withdraw_commit();
  bool handle_output_result(const OutputResult& result);
  void revoke_ranges(const std::vector<uint32_t>& range_indexes);
  void update_fetch_health();
  TaskSet* find_task_set(proto::TaskKind kind);
  Rating rate_memory(const Worker& worker) const;
  double compute_progress();
  std::string get_blocked_reason();

  Context& context_;
  WorkerTable& workers_;
  const proto::JobRecord& job_;
  proto::JobDetails& details_;
  sort::RecordLayout layout_;
  partition::InputIndex input_;
  JobStatistics statistics_;

  std::optional<partition::KeySample> sample_;
  std::optional<TaskSet> sample_tasks_;
  std::optional<MapStage> map_stage_;
  std::optional<RebalanceQueries> queries_;
  std::optional<TaskSet> reduce_tasks_;
  std::set<uint32_t> started_ranges_;
  std::multiset<uint32_t> revoked_ranges_;

  uint64_t barrier_sequence_;  // The next phase waits for this record.
  bool is_output_prepared_ = false;
  bool is_output_checked_ = false;
  bool is_only_publisher_ = false;  // No earlier commit record was in force at ours.
  bool is_published_ = false;
  std::optional<proto::JobError> error_;
  int64_t start_ms_;
  double start_progress_ = 0;
  int64_t last_fetch_stall_ms_ = 0;
};

}  // namespace rangesort::scheduler
