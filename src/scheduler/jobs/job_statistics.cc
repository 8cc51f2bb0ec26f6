#include "scheduler/jobs/job_statistics.h"

#include <algorithm>

#include "proto/persistent_state.h"
#include "scheduler/jobs/status_builder.h"

namespace rangesort::scheduler {
namespace {

proto::JobCounters copy_counters(const proto::JobRecord& job) {
  proto::JobCounters counters;
  *counters.mutable_maps() = job.maps();
  *counters.mutable_reduces() = job.reduces();
  *counters.mutable_phase_ms() = job.phase_ms();
  *counters.mutable_task_seconds() = job.task_seconds();
  counters.set_lost_worker_count(job.lost_worker_count());
  counters.set_reexecuted_bytes(job.reexecuted_bytes());
  counters.set_estimated_total_ms(job.estimated_total_ms());
  return counters;
}

// A small job is slow for its size, so a larger one is only assumed to take as long.
Duration scale_duration(Duration duration, const proto::JobRecord& measured_job,
                        const proto::JobRecord& job) {
  if (job.input_bytes() >= measured_job.input_bytes()) return duration;
  return std::chrono::floor<Duration>(duration *
                                      (1.0 * job.input_bytes() / measured_job.input_bytes()));
}

}  // namespace

void record_lost_worker(Context& context, const proto::JobRecord& job) {
  proto::LogRecord record;
  *record.mutable_counters() = copy_counters(job);
  record.mutable_counters()->set_lost_worker_count(job.lost_worker_count() + 1);
  context.update_job(job, std::move(record));
}

void mark_attempt_completed(const std::string& worker_id, const proto::Attempt& attempt,
                            proto::JobDetails& details) {
  auto& timeline = *details.mutable_timeline();
  const auto entry = std::find_if(timeline.rbegin(), timeline.rend(), [&](const auto& other) {
    return other.kind() == attempt.kind() && other.index() == attempt.index() &&
           other.worker_id() == worker_id;
  });
  if (entry != timeline.rend() && entry->outcome() == proto::TimelineEntry::SUPERSEDED) {
    entry->set_outcome(proto::TimelineEntry::COMPLETED);
  }
}

JobStatistics::JobStatistics(Context& context, Cluster& cluster, const proto::JobRecord& job,
                             proto::JobDetails& details)
    : context_(context),
      cluster_(cluster),
      job_(job),
      details_(details),
      counters_(copy_counters(job)),
      phase_(job.phase()),
      phase_start_time_(context.get_now()) {}

JobStatistics::~JobStatistics() {
  for (const Worker& worker : cluster_.workers.get_workers()) {
    for (Attempt* attempt : cluster_.attempts.get_attempts_on(worker.index)) {
      record_end(*attempt, nullptr);
      attempt->timeline_index = -1;
    }
  }
  has_changed_ = true;
  append_changes();
}

proto::TimelineEntry& JobStatistics::add_timeline_entry(Attempt& attempt) {
  attempt.timeline_index = details_.timeline_size();
  proto::TimelineEntry& entry = *details_.add_timeline();
  entry.set_worker_id(cluster_.workers.get_worker(attempt.worker_index).get_id());
  entry.set_kind(attempt.identity.kind());
  entry.set_index(attempt.identity.index());
  entry.set_start_unix_ms(convert_to_unix_ms(attempt.start_time));
  return entry;
}

// The attempt's earlier progress arrives with its worker's next heartbeat.
void JobStatistics::record_adoption(Attempt& attempt) {
  add_timeline_entry(attempt);
  restart_estimate();
  next_sample_time_ = context_.get_now() + 2 * kPolicy.heartbeat_interval;
}

void JobStatistics::record_start(Attempt& attempt, bool is_rerun, bool is_backup) {
  proto::TimelineEntry& entry = add_timeline_entry(attempt);
  entry.set_rerun(is_rerun);
  entry.set_backup(is_backup);
  if (entry.kind() == proto::SAMPLE_TASK || entry.kind() == proto::VERIFY_TASK) return;
  proto::TaskCounters& counters =
      entry.kind() == proto::REDUCE_TASK ? *counters_.mutable_reduces() : *counters_.mutable_maps();
  counters.set_attempts(counters.attempts() + 1);
  counters.set_reruns(counters.reruns() + (is_rerun ? 1 : 0));
  has_changed_ = true;
}

void JobStatistics::record_end(const Attempt& attempt, const proto::TaskResult* result) {
  if (attempt.timeline_index < 0) return;
  if (attempt.repeated_bytes > 0) {
    const double fraction =
        result != nullptr && result->failure().cause() != proto::TaskFailure::ABORTED
            ? 1
            : attempt.progress.fraction;
    counters_.set_reexecuted_bytes(counters_.reexecuted_bytes() +
                                   static_cast<uint64_t>(attempt.repeated_bytes * fraction));
    has_changed_ = true;
  }
  proto::TimelineEntry& entry = *details_.mutable_timeline(attempt.timeline_index);
  entry.set_end_unix_ms(convert_to_unix_ms(context_.get_now()));
  if (attempt.is_aborted()) {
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

void JobStatistics::record_discarded_task(const Attempt& attempt, uint64_t size_bytes) {
  if (attempt.repeated_bytes > 0) return;  // record_end counts it.
  counters_.set_reexecuted_bytes(counters_.reexecuted_bytes() + size_bytes);
  has_changed_ = true;
}

void JobStatistics::record_lost_worker() {
  counters_.set_lost_worker_count(counters_.lost_worker_count() + 1);
  has_changed_ = true;
}

void JobStatistics::record_progress(double progress, double net_progress) {
  progress_ = progress;
  churn_.record_progress(context_.get_now(), net_progress, job_.accepted_files_size());
  if (context_.get_now() < next_sample_time_) return;
  estimator_.add_sample(context_.get_now(), progress);
  if (const std::optional<Duration> total_time = estimator_.estimate_duration(1)) {
    counters_.set_estimated_total_ms(total_time->count());
    has_own_estimate_ = true;
  }
}

void JobStatistics::append_changes() {
  const proto::Phase phase = job_.phase();
  if (!has_changed_ && phase == phase_) return;
  (*counters_.mutable_phase_ms())[phase_] += (context_.get_now() - phase_start_time_).count();
  // The speed of the reduces is no guide to that of the read-back.
  if (phase != phase_ && phase == proto::COMMIT) restart_estimate();
  phase_ = phase;
  phase_start_time_ = context_.get_now();
  // Starts that an earlier coordinator did not log show up as results.
  proto::TaskCounters& maps = *counters_.mutable_maps();
  proto::TaskCounters& reduces = *counters_.mutable_reduces();
  maps.set_attempts(std::max<uint64_t>(maps.attempts(), job_.mapped_splits_size()));
  reduces.set_attempts(std::max<uint64_t>(reduces.attempts(), job_.accepted_files_size()));
  proto::LogRecord record;
  *record.mutable_counters() = counters_;
  context_.update_job(job_, std::move(record));
  has_changed_ = false;
}

void JobStatistics::fill_status(double progress, const std::string& blocked_reason,
                                proto::JobStatus& status) const {
  const Instant now = context_.get_now();
  (*status.mutable_phase_seconds())[proto::get_phase_name(phase_)] +=
      std::chrono::duration<double>(now - phase_start_time_).count();
  status.set_progress(progress);
  status.set_bytes_per_second(estimator_.get_recent_speed() * job_.input_bytes());
  const Duration total_time(counters_.estimated_total_ms());
  const bool uses_history = total_time == Duration() && !blocked_reason.empty();
  check_deadline((uses_history ? estimate_from_history(job_) : total_time) * (1 - progress),
                 status);
  if (!blocked_reason.empty()) return status.set_blocked_reason(blocked_reason);
  if (has_own_estimate_) {
    status.set_estimated_finish_unix_ms(
        convert_to_unix_ms(now + std::chrono::floor<Duration>(total_time * (1 - progress))));
  }
}

void JobStatistics::fill_queued_status(const proto::JobRecord& queued_job,
                                       proto::JobStatus& status) const {
  status.set_blocked_reason("waiting for job_id=" + job_.job_id());
  if (!status.has_deadline_unix_ms()) return;
  const Duration running_time(counters_.estimated_total_ms());
  Duration own_time(queued_job.estimated_total_ms());
  if (own_time == Duration()) {
    own_time = scale_duration(running_time, job_, queued_job);
    // An earlier job's time includes its outages, so a comparable running job is the better guide.
    if (own_time == Duration() || 2 * job_.input_bytes() < queued_job.input_bytes()) {
      own_time = std::max(own_time, estimate_from_history(queued_job));
    }
  }
  check_deadline(running_time * (1 - progress_) + own_time * (1 - status.progress()), status);
}

Duration JobStatistics::estimate_from_history(const proto::JobRecord& job) const {
  const auto& jobs = context_.get_state().jobs();
  const auto earlier = std::find_if(jobs.rbegin(), jobs.rend(), [&](const proto::JobRecord& other) {
    return other.state() == proto::SUCCEEDED && 2 * other.input_bytes() >= job.input_bytes();
  });
  if (earlier == jobs.rend()) return {};
  int64_t running_ms = 0;
  for (const auto& [phase, duration_ms] : earlier->phase_ms()) running_ms += duration_ms;
  return scale_duration(Duration(running_ms), *earlier, job);
}

void JobStatistics::check_deadline(std::chrono::duration<double> remaining_time,
                                   proto::JobStatus& status) const {
  const Instant finish_time = context_.get_now() + std::chrono::floor<Duration>(remaining_time);
  status.set_deadline_at_risk(status.has_deadline_unix_ms() &&
                              convert_to_unix_ms(finish_time) > status.deadline_unix_ms());
}

}  // namespace rangesort::scheduler
