#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "scheduler/jobs/input_seal.h"
#include "scheduler/jobs/map_stage.h"
#include "scheduler/jobs/output_commit.h"
#include "scheduler/jobs/plan_stage.h"
#include "scheduler/jobs/rebalance_stage.h"
#include "scheduler/jobs/reduce_stage.h"
#include "scheduler/jobs/sample_stage.h"
#include "scheduler/jobs/status_builder.h"
#include "scheduler/jobs/text_part_proof.h"

namespace rangesort::scheduler {

// Sequences the stages of the running job, starting from the phase in its record, and routes events
// to them. It keeps only what workers can report again, and is destroyed when the job ends or is
// suspended, or its input or plan changes.
class JobExecution {
 public:
  // How long an outranked job may finish its running tasks. See journal/priorities.md.
  static constexpr Duration kSuspensionTimeout = std::chrono::seconds(10);

  // The maps of an earlier execution or epoch, which wait for this execution's map stage.
  struct InheritedMaps {
    AttemptTable::AttemptList attempts;  // They continue if still needed.
    // No inventory repeats the result of a map that found its runs already stored.
    std::vector<proto::MappedSplit> results;
    MapStage::FailuresByTaskHash input_failures;  // With the same versions, they would fail again.
    std::optional<Instant> progress_time;         // The latest of any task, if maps were running.
  };

  JobExecution(Context& context, Cluster& cluster, const proto::JobRecord& job,
               proto::JobDetails& details, InheritedMaps maps = {});
  ~JobExecution() { job_.cluster.attempts.delete_group(inherited_group_id_); }

  // Call right before this execution is replaced by another of the same job.
  InheritedMaps take_maps();

  const proto::JobRecord& get_job() const { return job_.job; }
  const JobStatistics& get_statistics() const { return job_.statistics; }
  bool is_published() const { return commit_.get_state() == OutputCommit::State::kPublished; }
  const OutputCommit& get_commit() const { return commit_; }
  bool is_prepared() const { return seal_ && seal_->is_prepared(); }
  // Whether this execution must be replaced by a new one.
  bool needs_restart() const { return job_.needs_restart; }
  const std::optional<proto::JobError>& get_error() const { return job_.error; }

  // Starts all work that the last events made possible.
  void advance_stages();
  void handle_tick();
  // Call after a pause of the coordinator, which counts against no attempt.
  void restart_timeouts();

  // Replaces advance_stages while the job is outranked, and starts no task. Returns whether a
  // running map or reduce may end by `deadline`.
  bool continue_running_tasks(Instant deadline);
  // Call before a suspension aborts the running maps and reduces. They count as repeated.
  void record_suspension();

  // Returns false if the job has no use for an attempt from an earlier session or execution.
  bool try_adopt_attempt(Attempt& attempt);
  void handle_worker_joined(Worker& worker, bool has_results);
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
  bool is_tracking_runs() const { return maps_.has_value(); }
  // Whether a draining worker must stay.
  bool needs_worker(const Worker& worker) const;
  // Fills progress, estimated finish time and blocked_reason.
  void fill_status(proto::JobStatus& status);
  void fill_worker_status(const Worker& worker, proto::WorkerStatus& status);
  void check_invariants();

 private:
  bool is_interrupted() const { return job_.error || job_.needs_restart; }
  void advance_mapping();
  void advance_sampling();
  bool try_finish_second_read();
  void advance_sealing();
  void assign_tasks();
  std::vector<Stage*> list_stages();
  Stage* find_stage(proto::TaskKind kind);
  std::vector<TaskSet*> list_task_sets();
  StageProgress compute_stage_progress();

  ExecutionContext job_;
  OutputCommit commit_;
  PlanStage planning_;
  std::optional<SampleStage> sampling_;
  std::optional<MapStage> maps_;
  TextPartProof part_proof_{job_};
  std::optional<VersionComparison> second_read_;
  std::optional<std::set<uint32_t>> changed_file_indexes_;  // Its result.
  std::optional<InputSeal> seal_;
  std::optional<proto::Seal> pending_seal_;  // Without its input, and the ranges being sought.
  std::optional<RebalanceStage> rebalancing_;
  std::optional<ReduceStage> reduces_;
  std::vector<proto::MappedSplit> inherited_results_;
  MapStage::FailuresByTaskHash inherited_failures_;
  const std::optional<Instant> inherited_progress_time_;
  const GroupId inherited_group_id_;  // Has the running maps until maps_ exists.
  bool has_sampled_ = false;
  uint64_t plan_sequence_ = 0;  // Maps wait for this record.
  uint64_t seal_sequence_ = 0;  // Reduces wait for this record.
};

}  // namespace rangesort::scheduler
