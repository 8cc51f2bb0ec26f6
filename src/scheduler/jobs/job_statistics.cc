#include "scheduler/jobs/job_statistics.h"

#include <algorithm>

#include "proto/persistent_state.h"

namespace rangesort::scheduler {

JobStatistics::JobStatistics(Context& context, const proto::JobRecord& job,
                             proto::JobDetails& details)
    : context_(context),
      job_(job),
      details_(details),
      phase_(proto::get_phase(job)),
      phase_start_ms_(context.get_time()) {
  *counters_.mutable_maps() = job.maps();
  *counters_.mutable_reduces() = job.reduces();
  *counters_.mutable_phase_ms() = job.phase_ms();
  *counters_.mutable_task_seconds() = job.task_seconds();
  counters_.set_lost_worker_count(job.lost_worker_count());
  counters_.set_reexecuted_bytes(job.reexecuted_bytes());
}

proto::TimelineEntry& JobStatistics::add_timeline_entry(const RunningAttempt& attempt,
                                                        const Worker& worker) {
  timeline_indexes_[attempt.identity.attempt_id()] = details_.timeline_size();
  proto::TimelineEntry& entry = *details_.add_timeline();
  entry.set_worker_id(worker.get_id());
  entry.set_kind(attempt.identity.kind());
  entry.set_index(attempt.identity.index());
  entry.set_start_unix_ms(attempt.start_ms);
  return entry;
}

void JobStatistics::record_start(const RunningAttempt& attempt, const Worker& worker, bool is_rerun,
                                 bool is_backup) {
  proto::TimelineEntry& entry = add_timeline_entry(attempt, worker);
  entry.set_rerun(is_rerun);
  entry.set_backup(is_backup);
  if (entry.kind() == proto::SAMPLE_TASK) return;
  proto::TaskCounters& counters =
      entry.kind() == proto::MAP_TASK ? *counters_.mutable_maps() : *counters_.mutable_reduces();
  counters.set_attempts(counters.attempts() + 1);
  counters.set_reruns(counters.reruns() + (is_rerun ? 1 : 0));
  has_changed_ = true;
}

void JobStatistics::record_adoption(const RunningAttempt& attempt, const Worker& worker) {
  add_timeline_entry(attempt, worker);
}

void JobStatistics::record_end(const RunningAttempt& attempt, const proto::TaskResult* result) {
  const auto index = timeline_indexes_.extract(attempt.identity.attempt_id());
  if (!index) return;
  proto::TimelineEntry& entry = *details_.mutable_timeline(index.mapped());
  entry.set_end_unix_ms(context_.get_time());
  if (attempt.aborted) {
    entry.set_outcome(proto::TimelineEntry::SUPERSEDED);
  } else if (result == nullptr) {
    entry.set_outcome(proto::TimelineEntry::LOST);
  } else {
    entry.set_outcome(result->has_failure() ? proto::TimelineEntry::ERROR
                                            : proto::TimelineEntry::COMPLETED);
    for (const auto& [activity, seconds] : result->activity_seconds()) {
      (*counters_.mutable_task_seconds())[activity] += seconds;
    }
  }
}

void JobStatistics::record_lost_worker() {
  counters_.set_lost_worker_count(counters_.lost_worker_count() + 1);
  has_changed_ = true;
}

void JobStatistics::add_reexecuted_bytes(uint64_t size_bytes) {
  counters_.set_reexecuted_bytes(counters_.reexecuted_bytes() + size_bytes);
  has_changed_ = true;
}

void JobStatistics::append_changes(bool is_final) {
  const proto::Phase phase = proto::get_phase(job_);
  if (!has_changed_ && !is_final && phase == phase_) return;
  (*counters_.mutable_phase_ms())[phase_] += context_.get_time() - phase_start_ms_;
  phase_ = phase;
  phase_start_ms_ = context_.get_time();
  // Starts that an earlier coordinator did not log show up as results.
  proto::TaskCounters& maps = *counters_.mutable_maps();
  proto::TaskCounters& reduces = *counters_.mutable_reduces();
  maps.set_attempts(std::max<uint64_t>(maps.attempts(), job_.runs_size()));
  reduces.set_attempts(std::max<uint64_t>(reduces.attempts(), job_.accepted_files_size()));
  context_.update_job(job_, counters_);
  has_changed_ = false;
  if (!is_final) return;
  for (const auto& [attempt_id, index] : timeline_indexes_) {
    details_.mutable_timeline(index)->set_end_unix_ms(context_.get_time());
    details_.mutable_timeline(index)->set_outcome(proto::TimelineEntry::SUPERSEDED);
  }
}

}  // namespace rangesort::scheduler
