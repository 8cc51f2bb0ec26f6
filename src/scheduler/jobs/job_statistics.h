#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// The counters, phase times and task timeline of the running job. Nothing waits for them to be
// durable, so a coordinator crash can lose the last few milliseconds of counts.
class JobStatistics {
 public:
  // `details` receives the timeline. It and `job` must outlive this object.
  JobStatistics(Context& context, const proto::JobRecord& job, proto::JobDetails& details);

  void record_start(const RunningAttempt& attempt, const Worker& worker, bool is_rerun,
                    bool is_backup);
  void record_adoption(const RunningAttempt& attempt, const Worker& worker);
  // `result` is null if the session ended.
  void record_end(const RunningAttempt& attempt, const proto::TaskResult* result);
  void record_lost_worker();
  void add_reexecuted_bytes(uint64_t size_bytes);

  // Logs the counters if they or the phase changed, or if `is_final`.
  void append_changes(bool is_final);

 private:
  proto::TimelineEntry& add_timeline_entry(const RunningAttempt& attempt, const Worker& worker);

  Context& context_;
  const proto::JobRecord& job_;
  proto::JobDetails& details_;
  std::map<std::string, int> timeline_indexes_;  // Of running attempts, by attempt id.
  proto::JobRecord counters_;
  bool has_changed_ = false;
  proto::Phase phase_;
  int64_t phase_start_ms_;
};

}  // namespace rangesort::scheduler
