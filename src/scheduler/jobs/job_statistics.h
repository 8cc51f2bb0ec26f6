#pragma once

#include <cstdint>
#include <string>

#include "scheduler/cluster/cluster.h"
#include "scheduler/jobs/churn_detector.h"
#include "scheduler/jobs/progress_estimator.h"

namespace rangesort::scheduler {

// The counters, phase times and task timeline of the running job. Nothing waits for them to be
// durable, so a coordinator crash can lose the last few milliseconds of counts.
class JobStatistics {
 public:
  // `details` receives the timeline. It and `job` must outlive this object.
  JobStatistics(Context& context, Cluster& cluster, const proto::JobRecord& job,
                proto::JobDetails& details);
  JobStatistics(const JobStatistics&) = delete;
  JobStatistics& operator=(const JobStatistics&) = delete;
  // Logs the final counters, and ends the timeline entries of the attempts that still run.
  ~JobStatistics();

  void record_start(Attempt& attempt, bool is_rerun, bool is_backup);
  void record_adoption(Attempt& attempt);
  // `result` is null if the session ended.
  void record_end(const Attempt& attempt, const proto::TaskResult* result);
  // The task of `attempt` will run again in a later execution, which cannot know that it repeats.
  void record_discarded_task(const Attempt& attempt, uint64_t size_bytes);
  void record_lost_worker();
  // For each session that ends, also by a drain.
  void record_departure() { churn_.record_departure(context_.get_now()); }
  std::string describe_churn() const { return churn_.describe_churn(context_.get_now()); }
  // Call at each tick. `net_progress` does not count the maps whose runs are lost.
  void record_progress(double progress, double net_progress);
  // Call when the progress may include work that was done earlier, as after a takeover. The last
  // estimate applies until there is a new one.
  void restart_estimate() { estimator_ = {}; }

  // Logs the counters if they or the phase changed.
  void append_changes();

  // Adds what the job's record lacks to its status. `blocked_reason` may be empty.
  void fill_status(double progress, const std::string& blocked_reason,
                   proto::JobStatus& status) const;
  // Likewise for `queued_job`, which waits for this one.
  void fill_queued_status(const proto::JobRecord& queued_job, proto::JobStatus& status) const;

 private:
  proto::TimelineEntry& add_timeline_entry(Attempt& attempt);
  // Returns the time of all of `job`, judged by the latest succeeded job of at least half its size,
  // or 0 without one.
  Duration estimate_from_history(const proto::JobRecord& job) const;
  // Sets deadline_at_risk if work of `remaining_time`, started now, ends after the deadline.
  void check_deadline(std::chrono::duration<double> remaining_time, proto::JobStatus& status) const;

  Context& context_;
  Cluster& cluster_;
  const proto::JobRecord& job_;
  proto::JobDetails& details_;
  proto::JobCounters counters_;
  bool has_changed_ = false;
  proto::Phase phase_;
  Instant phase_start_time_;
  double progress_ = 0;
  ProgressEstimator estimator_;
  ChurnDetector churn_{context_.get_now()};
  Instant next_sample_time_;
  // The estimate of an earlier execution keeps the deadline warning, but gives no finish time.
  bool has_own_estimate_ = false;
};

// Counts a lost worker for a job without an execution.
void record_lost_worker(Context& context, const proto::JobRecord& job);

// Corrects the timeline entry of an attempt whose result is kept although it was aborted.
void mark_attempt_completed(const std::string& worker_id, const proto::Attempt& attempt,
                            proto::JobDetails& details);

}  // namespace rangesort::scheduler
