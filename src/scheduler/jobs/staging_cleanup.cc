#include "scheduler/jobs/staging_cleanup.h"

#include "proto/persistent_state.h"
#include "proto/run_storage.h"
#include "scheduler/jobs/published_job.h"

namespace rangesort::scheduler {

StagingCleanup::StagingCleanup(Context& context, Cluster& cluster, JobCallback handle_published)
    : context_(context), cluster_(cluster), handle_published_(std::move(handle_published)) {
  for (const proto::JobRecord& job : context.get_state().jobs()) {
    if (!job.released()) continue;
    if (!job.cleaned_up()) cleanups_[job.job_id()] = {};
    if (context.get_now() - convert_to_instant(job.end_unix_ms()) <
        kPolicy.delayed_cleanup_window) {
      schedule_delayed_cleanup(job);
    }
  }
}

void StagingCleanup::add_job(const proto::JobRecord& job) {
  cleanups_.try_emplace(job.job_id(), Cleanup{.start_time = context_.get_now(),
                                              .barrier_sequence = context_.get_last_sequence()});
}

void StagingCleanup::repeat_cleanup(const std::string& job_id) {
  const proto::JobRecord* job = proto::find_job(context_.get_state(), job_id);
  if (job == nullptr || !job->released()) return;
  const auto [entry, is_new] = cleanups_.try_emplace(job_id);
  if (entry->second.state == State::kDeleting) entry->second.state = State::kOutdated;
  if (!is_new) return;
  proto::LogRecord record;
  record.set_cleaned_up(false);
  entry->second.barrier_sequence = context_.update_job(*job, std::move(record));
}

bool StagingCleanup::continue_cleanup(const proto::JobRecord& job, Cleanup& cleanup) {
  const Instant now = context_.get_now();
  if (cleanup.state == State::kWaiting) {
    if (!context_.is_durable(cleanup.barrier_sequence) || now < cleanup.start_time ||
        (now < cleanup.start_time + kPolicy.abort_timeout &&
         cluster_.has_reduce_attempts(job.job_id()))) {
      return false;
    }
    cleanup.state = State::kDeleting;
  }
  const auto result = context_.poll_output_operation(job, OutputOperation::Kind::kCleanUp);
  if (!result) return false;
  if (!result->status.ok()) {
    context_.record_event(job, "cleanup_failed", get_message(result->status));
    cleanup = {.start_time = now + kPolicy.cleanup_retry_delay, .has_failed = true};
    return false;
  }
  if (std::exchange(cleanup.state, State::kDeleting) == State::kOutdated) {
    return continue_cleanup(job, cleanup);
  }
  if (result->manifest == OutputResult::Manifest::kPublished && job.state() != proto::SUCCEEDED) {
    handle_published_(job);
    if (result->published_job) log_published_job(context_, job, *result->published_job);
  }
  proto::LogRecord record;
  record.set_cleaned_up(true);
  context_.update_job(job, std::move(record));
  schedule_delayed_cleanup(job);
  return true;
}

void StagingCleanup::schedule_delayed_cleanup(const proto::JobRecord& job) {
  if (!proto::is_published_in_place(job) && proto::list_run_directory_urls(job).empty()) return;
  delayed_cleanup_times_[job.job_id()] = context_.get_now() + kPolicy.delayed_cleanup_delay;
}

void StagingCleanup::advance() {
  std::erase_if(delayed_cleanup_times_, [&](const auto& entry) {
    if (context_.get_now() < entry.second || cleanups_.contains(entry.first)) return false;
    const proto::JobRecord* job = proto::find_job(context_.get_state(), entry.first);
    return job == nullptr ||
           context_.poll_output_operation(*job, OutputOperation::Kind::kCleanUp).has_value();
  });
  for (auto entry = cleanups_.begin(); entry != cleanups_.end();) {
    const proto::JobRecord* job = proto::find_job(context_.get_state(), entry->first);
    const bool is_done = job == nullptr || continue_cleanup(*job, entry->second);
    entry = is_done ? cleanups_.erase(entry) : std::next(entry);
  }
}

bool StagingCleanup::is_pending(const std::string& job_id) const {
  const auto cleanup = cleanups_.find(job_id);
  return cleanup != cleanups_.end() && !cleanup->second.has_failed &&
         context_.get_storage_error(job_id).ok();
}

}  // namespace rangesort::scheduler
