#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "scheduler/cluster/cluster.h"
#include "scheduler/jobs/staging_cleanup.h"

namespace rangesort::scheduler {

// The state changes of jobs outside their execution: starting, the acceptance of reduce results,
// ending and expiry.
class JobRegistry {
 public:
  JobRegistry(Context& context, Cluster& cluster);

  // Returns the unfinished job that runs next, or null.
  const proto::JobRecord* find_next_job() const;
  // Logs `update`, which has a state. Creates the job if there is none.
  void set_job_state(std::string job_id, proto::JobRecord update);
  // Lets the job's runs and unlisted files be deleted. Requires: it will never run again.
  void release_job(const proto::JobRecord& job);
  void start_job(const proto::JobRecord& job);
  // Requires: the job has no execution.
  void end_job(const proto::JobRecord& job, proto::JobState state,
               std::optional<proto::JobError> error = std::nullopt);
  // Drops the job's plan and all work under it, and pins its resubmitted versions. Requires: the
  // job has no execution.
  void discard_plan(const proto::JobRecord& job);

  // Logs the acceptance or rejection of a successful reduce; returns true if it is newly accepted.
  bool try_accept_reduce_result(const proto::TaskResult& result);
  StagingCleanup& get_cleanup() { return cleanup_; }
  void send_released_plans(Worker& worker);
  // Expires failed jobs and cleans up after released ones.
  void maintain_jobs();

  // Returns the state that clients may be told, or nothing if the job is not durable yet.
  std::optional<proto::JobState> get_durable_state(const proto::JobRecord& job) const;
  // Whether the job has durably ended, and any cleanup has been tried.
  bool is_final_state_durable(const proto::JobRecord& job) const;

 private:
  // Lets workers delete the runs of a plan, once all records so far are durable.
  void release_plan(uint64_t plan_hash);

  Context& context_;
  Cluster& cluster_;
  std::map<std::string, proto::JobState> durable_states_;
  std::set<uint64_t> released_plan_hashes_;  // Durably released.
  StagingCleanup cleanup_;
  Instant next_expiry_check_time_;
};

}  // namespace rangesort::scheduler
