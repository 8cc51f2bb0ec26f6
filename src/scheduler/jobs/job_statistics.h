#pragma once

#include <cstdint>

#include "scheduler/cluster/cluster.h"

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
  void record_adoption(Attempt& attempt) { add_timeline_entry(attempt); }
  // `result` is null if the session ended.
  void record_end(const Attempt& attempt, const proto::TaskResult* result);
  void record_lost_worker();

  // Logs the counters if they or the phase changed.
  void append_changes();

 private:
  proto::TimelineEntry& add_timeline_entry(Attempt& attempt);

  Context& context_;
  Cluster& cluster_;
  const proto::JobRecord& job_;
  proto::JobDetails& details_;
  proto::JobRecord counters_;
  bool has_changed_ = false;
  proto::Phase phase_;
  Instant phase_start_time_;
};

}  // namespace rangesort::scheduler
