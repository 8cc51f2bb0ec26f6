#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "scheduler/jobs/job_execution.h"
#include "scheduler/jobs/job_registry.h"
#include "scheduler/jobs/run_relocation.h"
#include "scheduler/tasks/client_task_group.h"

namespace rangesort::scheduler {

// Routes worker sessions and their messages to the running job, the batches and the registry, and
// starts and ends job executions.
class Dispatcher {
 public:
  Dispatcher(Context& context, Cluster& cluster, JobRegistry& registry);

  void handle_worker_message(SessionId session_id, const proto::WorkerMessage& message);
  void handle_session_closed(SessionId session_id);
  void handle_tick();
  // Starts all work that the last events made possible.
  void dispatch_work();
  void start_draining(Worker& worker, bool discards_runs);
  // Returns a job whose runs delay the drain of `worker`, or null. Those of the running job count
  // only until its execution tracks them.
  const proto::JobRecord* find_job_to_relocate(const Worker& worker) const;

  void start_batch(RequestId request_id, const proto::BatchRequest& request);
  double compute_batch_progress(RequestId request_id) const;
  void abandon_batch(RequestId request_id) { batches_.erase(get_batch_id(request_id)); }
  // Call after a change of the running job's input or plan. Maps that are still needed continue.
  void restart_execution();
  // Ends the job's execution, if it has one. The job keeps its finished work.
  void queue_job(const proto::JobRecord& job);
  // Suspends the running job if a queued one has a higher priority, once its tasks that end soon
  // have ended. A job in its commit is suspended only if it returns to an earlier phase.
  void apply_priorities();
  // Ends the job's execution, if it has one, and then the job.
  void end_job(const proto::JobRecord& job, proto::JobState state,
               const std::optional<proto::JobError>& error = std::nullopt);

  // Returns null if no job is running.
  JobExecution* get_execution() const { return execution_.get(); }
  // Returns the timeline and range sizes, which are kept for the last few jobs.
  const proto::JobDetails* find_details(const std::string& job_id) const;

 private:
  struct PendingBatch {
    RequestId request_id;
    std::unique_ptr<ClientTaskGroup> batch;
  };

  std::string get_batch_id(RequestId request_id) const;
  void handle_hello(SessionId session_id, const proto::Hello& hello);
  void handle_result(Worker& worker, const proto::TaskResult& result);
  void keep_late_result(const proto::TaskResult& result);
  bool is_executing(const std::string& job_id) const {
    return execution_ && execution_->get_job().job_id() == job_id;
  }
  void mark_completed(const Worker& worker, const proto::Attempt& identity);
  void report_lost_worker(const std::string& message);
  void end_attempt(Worker& worker, const std::string& attempt_id, const proto::TaskResult* result);
  void handle_health_changed(const WorkerHealth::Change& change);
  void check_session(Worker& worker);
  void remove_worker(Worker& worker, std::string_view reason);
  void report_worker_event(std::string type, std::string message, bool is_routine = false);
  bool try_suspend_job();
  void advance_jobs();
  void advance_relocation();
  proto::JobDetails& get_or_add_details(const std::string& job_id);

  Context& context_;
  Cluster& cluster_;
  JobRegistry& registry_;
  std::deque<std::pair<std::string, proto::JobDetails>> recent_details_;
  std::unique_ptr<JobExecution> execution_;
  std::optional<RunRelocation> relocation_;  // Only without `execution_`.
  std::map<std::string, PendingBatch> batches_;
  // By job id, the results of maps that arrived while the job was stopped or suspended.
  std::map<std::string, std::vector<proto::MappedSplit>> late_results_;
  bool may_be_outranked_ = true;  // Spares each event a scan of all jobs.
  // Set while the running job is outranked, and only finishes its running tasks.
  std::optional<Instant> suspension_deadline_;
  Instant last_tick_time_;
  Instant reconnections_end_time_;  // Until then, sessions close because of a long pause.
};

}  // namespace rangesort::scheduler
