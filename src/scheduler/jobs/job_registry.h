#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "scheduler/cluster/cluster.h"
#include "scheduler/jobs/staging_cleanup.h"

namespace rangesort::scheduler {

// The state changes of jobs outside their execution: starting, the acceptance of reduce results,
// ending and expiry.
class JobRegistry {
 public:
  // With SchedulerOptions::is_state_restored, fails each unfinished job before any can start.
  JobRegistry(Context& context, Cluster& cluster);

  // Returns the running job, or else the first queued one of the highest rank, or null.
  const proto::JobRecord* find_next_job() const;
  // Whether a queued job has a higher rank than `job`.
  bool is_outranked(const proto::JobRecord& job) const;
  const proto::JobRecord& create_job(proto::JobRecord job);
  void set_job_state(const proto::JobRecord& job, proto::StateChange change);
  // Lets the job's runs and unlisted files be deleted. Requires: it will never run again.
  void release_job(const proto::JobRecord& job);
  void start_job(const proto::JobRecord& job);
  // Continues a stopped job, or suspends a running one. Requires: it has no execution.
  void queue_job(const proto::JobRecord& job);
  // Requires: the job has no execution.
  void end_job(const proto::JobRecord& job, proto::JobState state,
               std::optional<proto::JobError> error = std::nullopt);

  // Logs the acceptance or rejection of a successful reduce; returns true if it is newly accepted.
  bool try_accept_reduce_result(const proto::TaskResult& result);
  StagingCleanup& get_cleanup() { return cleanup_; }
  void send_released_run_sets(Worker& worker);
  // Sends the durable cancellations to a worker that has joined.
  void send_cancellations(const Worker& worker);
  // Call when a worker may have written a run object of `job`, which may be null.
  void repeat_run_storage_cleanup(const proto::JobRecord* job);
  // Expires stopped jobs, stages queued ones, and cleans up after released ones.
  void maintain_jobs();

  // Returns the state that clients may be told, or nothing if the job is not durable yet.
  std::optional<proto::JobState> get_durable_state(const proto::JobRecord& job) const;
  // Whether the job has durably ended, and any cleanup has been tried.
  bool is_final_state_durable(const proto::JobRecord& job) const;
  // Leaves out the events from an end of the job that is not durable yet.
  google::protobuf::RepeatedPtrField<proto::JobEvent> list_durable_events(
      const proto::JobRecord& job) const;
  // During such an end, sets the phase before it, and says why the job waits for the log.
  void fill_pending_end(const proto::JobRecord& job, proto::JobStatus& status) const;

 private:
  // Orders jobs by priority. One with an overdue listing, which has no timeout, follows all others.
  std::pair<bool, int32_t> get_rank(const proto::JobRecord& job) const;
  // A job before an end that a restart would take back.
  struct PendingEnd {
    std::string job_id;
    int event_count;
    proto::Phase phase;
  };

  // Call it just before the state change, which then is in the same segment.
  void record_end_event(const proto::JobRecord& job, LifecycleEvent type, std::string message);
  void record_durable_state(const proto::JobRecord& job);
  // Creates the staging directories of queued jobs, so that a glob finds their outputs unfinished.
  void stage_queued_jobs();
  // Returns the time for which the job has waited to be resumed. Requires: it is stopped.
  int64_t compute_stopped_ms(const proto::JobRecord& job) const;
  // Tells the jobs whose late files `late_job` has sorted, unless it omits one of their bad files.

  Context& context_;
  Cluster& cluster_;
  std::map<std::string, proto::JobState> durable_states_;
  std::set<uint64_t> released_run_set_ids_;  // Durably released.
  std::set<std::string> unstaged_job_ids_;   // Durably queued.
  std::deque<PendingEnd> pending_ends_;      // In the order of the log.
  StagingCleanup cleanup_;
  Instant next_expiry_check_time_;
};

}  // namespace rangesort::scheduler
