#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "scheduler/cluster/cluster.h"
#include "scheduler/scheduler.h"

namespace rangesort::scheduler {

// The life of jobs outside their execution: admission, verdicts on reduce results, ending,
// expiry and cleanup.
class JobRegistry {
 public:
  JobRegistry(Context& context, Cluster& cluster);

  // Returns the job that the submission attaches to, resumes or starts, or the refusal. A job that
  // is known only from its manifest is entered as succeeded. Adds to `submission.notices`.
  Result<const proto::JobRecord*> admit_submission(Submission& submission);

  // Returns the unfinished job that runs next, or null.
  const proto::JobRecord* find_next_job() const;
  void start_job(const proto::JobRecord& job);
  // Requires: the job has no execution.
  void end_job(const proto::JobRecord& job, proto::JobState state,
               std::optional<proto::JobError> error = std::nullopt);

  // Logs the acceptance or rejection of a successful reduce; returns true if it is newly accepted.
  bool judge_reduce_result(const proto::TaskResult& result);
  // Call when a reduce attempt of the job ended, or may still be writing.
  void repeat_cleanup(const std::string& job_id);
  void send_released_plans(Worker& worker);
  // Expires failed jobs and cleans up after released ones.
  void maintain_jobs();

  // Returns the state that clients may be told, or nothing if the job is not durable yet.
  std::optional<proto::JobState> get_durable_state(const proto::JobRecord& job) const;
  // Whether the job has durably ended, and any cleanup has been tried.
  bool is_settled(const proto::JobRecord& job) const;

 private:
  struct Cleanup {
    int64_t start_ms = 0;
    uint64_t barrier_sequence = 0;
    bool is_started = false;
    bool is_stale = false;  // A file may have been written since it started.
    bool has_failed = false;
  };

  const proto::JobRecord* find_latest_job(const std::string& output_url) const;
  Result<const proto::JobRecord*> attach_to_published_job(const Submission& submission);
  Result<const proto::JobRecord*> attach_to_job(const proto::JobRecord& job,
                                                const Submission& submission);
  const proto::JobRecord* create_job(Submission& submission, const proto::JobRecord* previous);
  void update_late_files(const proto::JobRecord& job, const proto::JobRecord& pinned,
                         const Submission& submission);
  void set_job_state(const proto::JobRecord& job, proto::JobRecord update);
  void release_job(const proto::JobRecord& job);
  // Returns true once the job is cleaned up.
  bool continue_cleanup(const proto::JobRecord& job, Cleanup& cleanup);
  // A sweep repeats a cleanup on S3, which may complete a PUT after its sender has died.
  void schedule_sweep(const proto::JobRecord& job);
  void continue_sweeps();

  Context& context_;
  Cluster& cluster_;
  std::map<std::string, proto::JobState> durable_states_;
  std::set<uint64_t> released_plan_hashes_;  // Durably released.
  std::map<std::string, Cleanup> cleanups_;
  std::map<std::string, int64_t> sweep_times_ms_;
  int64_t next_expiry_check_ms_ = 0;
};

}  // namespace rangesort::scheduler
