#include "scheduler/jobs/job_registry.h"

#include <algorithm>

#include "base/refusal_reason.h"
#include "partition/mapped_input.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "proto/run_storage.h"
#include "scheduler/jobs/restored_jobs.h"

namespace rangesort::scheduler {
namespace {

// Whether storage may not show yet that the output of a waiting job is unfinished. A job with a
// plan has run, but up to release 1.2 that left only its ranges on a store, which expire if it
// fails.
bool needs_staging(const proto::JobRecord& job) {
  if (job.state() == proto::RUNNING || job.released() || job.commit_decided()) return false;
  return proto::is_published_in_place(job)
             ? job.accepted_files().empty() || job.state() == proto::FAILED
             : job.state() == proto::QUEUED && !job.has_plan();
}

}  // namespace

JobRegistry::JobRegistry(Context& context, Cluster& cluster)
    : context_(context),
      cluster_(cluster),
      cleanup_(context, cluster,
               [this](const proto::JobRecord& job) { end_job(job, proto::SUCCEEDED); }) {
  for (const proto::JobRecord& job : context.get_state().jobs()) {
    durable_states_[job.job_id()] = job.state();
    if (job.released()) released_run_set_ids_.insert(job.run_set_id());
    if (needs_staging(job)) unstaged_job_ids_.insert(job.job_id());
  }
  if (!context.get_options().is_state_restored) return;
  for (const proto::JobRecord& job : context.get_state().jobs()) {
    if (!proto::is_unfinished(job.state())) continue;
    end_job(job, proto::FAILED, make_restore_error("may have been"));
  }
}

std::pair<bool, int32_t> JobRegistry::get_rank(const proto::JobRecord& job) const {
  return {!context_.has_overdue_listing(job.job_id()), job.request().priority()};
}

const proto::JobRecord* JobRegistry::find_next_job() const {
  const proto::JobRecord* next = nullptr;
  for (const proto::JobRecord& job : context_.get_state().jobs()) {
    if (job.state() == proto::RUNNING) return &job;
    if (job.state() == proto::QUEUED && (next == nullptr || get_rank(job) > get_rank(*next))) {
      next = &job;
    }
  }
  return next;
}

bool JobRegistry::is_outranked(const proto::JobRecord& job) const {
  return std::ranges::any_of(context_.get_state().jobs(), [&](const proto::JobRecord& other) {
    return other.state() == proto::QUEUED && get_rank(other) > get_rank(job);
  });
}

const proto::JobRecord& JobRegistry::create_job(proto::JobRecord job) {
  // A job that has left the history may have had this id.
  released_run_set_ids_.erase(job.run_set_id());
  // The new job's unfinished marker replaces that of an expired one.
  const proto::JobRecord* previous = context_.find_latest_job(job.request().output_url());
  if (previous != nullptr && previous->state() == proto::FAILED) {
    cleanup_.repeat_cleanup(previous->job_id());
  }
  const std::string job_id = job.job_id();
  proto::LogRecord record;
  record.set_job_id(job_id);
  *record.mutable_creation() = std::move(job);
  context_.append_record(std::move(record));
  const proto::JobRecord& created = *proto::find_job(context_.get_state(), job_id);
  record_durable_state(created);
  return created;
}

void JobRegistry::set_job_state(const proto::JobRecord& job, proto::StateChange change) {
  proto::LogRecord record;
  *record.mutable_state_change() = std::move(change);
  context_.update_job(job, std::move(record));
  record_durable_state(job);
}

void JobRegistry::record_durable_state(const proto::JobRecord& job) {
  context_.run_when_durable([this, job_id = job.job_id(), state = job.state()] {
    durable_states_[job_id] = state;
    if (state == proto::QUEUED) unstaged_job_ids_.insert(job_id);
  });
}

// An error recurs when the job starts.
void JobRegistry::stage_queued_jobs() {
  std::erase_if(unstaged_job_ids_, [&](const std::string& job_id) {
    const proto::JobRecord* job = proto::find_job(context_.get_state(), job_id);
    return job == nullptr || !needs_staging(*job) ||
           context_.poll_output_operation(*job, OutputOperation::Kind::kPrepare).has_value();
  });
}

void JobRegistry::start_job(const proto::JobRecord& job) {
  proto::StateChange change;
  change.set_state(proto::RUNNING);
  if (job.state() != proto::RUNNING) return set_job_state(job, std::move(change));
  if (job.request().stops_with_client()) {
    int64_t stopped_ms = convert_to_unix_ms(context_.get_now()) - job.submit_unix_ms();
    for (const auto& [phase, duration_ms] : job.phase_ms()) stopped_ms -= duration_ms;
    change.set_stopped_ms(std::max<int64_t>(stopped_ms, 0));
    set_job_state(job, std::move(change));
  }
  context_.record_event(job, "coordinator_started",
                        fmt::format("epoch={}", context_.get_options().epoch));
}

int64_t JobRegistry::compute_stopped_ms(const proto::JobRecord& job) const {
  return job.stopped_ms() +
         std::max<int64_t>(convert_to_unix_ms(context_.get_now()) - job.end_unix_ms(), 0);
}

void JobRegistry::queue_job(const proto::JobRecord& job) {
  proto::StateChange change;
  change.set_state(proto::QUEUED);
  if (proto::is_stopped(job.state())) {
    change.set_stopped_ms(compute_stopped_ms(job));
    context_.record_event(job, LifecycleEvent::kResumed, "submitted again");
  }
  set_job_state(job, std::move(change));
}

void JobRegistry::end_job(const proto::JobRecord& job, proto::JobState state,
                          std::optional<proto::JobError> error) {
  if (error && job.commit_decided()) {
    error = proto::create_job_error(proto::ErrorCode::kCommitUnknown,
                                    "the output may or may not be published: " + error->message(),
                                    error->path());
  }
  // A job without any new record has nothing to resume, and must raise no alert.
  if (error && error->reason() == kReasonAllSorted) state = proto::CANCELLED;
  proto::StateChange change;
  change.set_state(state);
  change.set_end_unix_ms(convert_to_unix_ms(context_.get_now()));
  if (proto::is_stopped(job.state())) change.set_stopped_ms(compute_stopped_ms(job));
  if (error) {
    record_end_event(job,
                     state == proto::FAILED ? LifecycleEvent::kFailed : LifecycleEvent::kCancelled,
                     fmt::format("{}: {}", error->code(), error->message()));
    *change.mutable_error() = *std::move(error);
  } else {
    const LifecycleEvent event = state == proto::SUCCEEDED  ? LifecycleEvent::kSucceeded
                                 : state == proto::PREPARED ? LifecycleEvent::kPrepared
                                                            : LifecycleEvent::kCancelled;
    record_end_event(job, event, fmt::format("output={}", job.request().output_url()));
  }
  set_job_state(job, std::move(change));
  if (job.released()) release_job(job);
}

void JobRegistry::record_end_event(const proto::JobRecord& job, LifecycleEvent type,
                                   std::string message) {
  pending_ends_.push_back({job.job_id(), job.events_size(), job.phase()});
  context_.record_event(job, type, std::move(message));
  context_.run_when_durable([this] { pending_ends_.pop_front(); });
}

google::protobuf::RepeatedPtrField<proto::JobEvent> JobRegistry::list_durable_events(
    const proto::JobRecord& job) const {
  const auto end = std::ranges::find(pending_ends_, job.job_id(), &PendingEnd::job_id);
  if (end == pending_ends_.end()) return job.events();
  return {job.events().begin(),
          job.events().begin() + std::min(end->event_count, job.events_size())};
}

void JobRegistry::fill_pending_end(const proto::JobRecord& job, proto::JobStatus& status) const {
  const auto end = std::ranges::find(pending_ends_, job.job_id(), &PendingEnd::job_id);
  if (end == pending_ends_.end() || proto::is_unfinished(job.state())) return;
  status.set_phase(end->phase);
  if (!context_.is_log_blocked() || !proto::is_unfinished(status.state())) return;
  std::string reason =
      "state storage is unavailable: " + get_message(context_.get_storage_error(job.job_id()));
  if (job.state() == proto::FAILED) {
    reason += fmt::format("; unless another coordinator takes over, the job then fails with {}: {}",
                          job.error().code(), job.error().message());
  }
  status.set_blocked_reason(reason);
}

void JobRegistry::release_job(const proto::JobRecord& job) {
  proto::LogRecord record;
  record.set_release(true);
  if (!job.released()) context_.update_job(job, std::move(record));
  cleanup_.add_job(job);
  cluster_.run_starts.remove_job(job.job_id());
  proto::CoordinatorMessage cancellation;
  add_cancellation(job, cancellation);
  context_.run_when_durable([this, run_set_id = job.run_set_id(), cancellation] {
    released_run_set_ids_.insert(run_set_id);
    for (const Worker& worker : cluster_.workers.get_workers()) {
      if (!worker.is_connected()) continue;
      if (cancellation.has_cancellations()) context_.send_message(worker.session_id, cancellation);
      // It may share its scratch with a lost holder.
      cluster_.workers.get_worker(worker.index).run_set_ids.insert(run_set_id);
      send_released_run_sets(cluster_.workers.get_worker(worker.index));
    }
  });
}

void JobRegistry::repeat_run_storage_cleanup(const proto::JobRecord* job) {
  if (job != nullptr && job->released() && !proto::list_run_directory_urls(*job).empty()) {
    cleanup_.repeat_cleanup(job->job_id());
  }
}

void JobRegistry::send_released_run_sets(Worker& worker) {
  std::erase_if(worker.run_set_ids, [&](uint64_t run_set_id) {
    if (!released_run_set_ids_.contains(run_set_id)) return false;
    proto::CoordinatorMessage message;
    message.mutable_run_deletion()->set_run_set_id(run_set_id);
    worker.deletions.needs_request = true;
    context_.send_message(worker.session_id, std::move(message));
    return true;
  });
}

void JobRegistry::send_cancellations(const Worker& worker) {
  proto::CoordinatorMessage message;
  for (const proto::JobRecord& job : context_.get_state().jobs()) {
    if (released_run_set_ids_.contains(job.run_set_id())) add_cancellation(job, message);
  }
  if (message.has_cancellations()) context_.send_message(worker.session_id, std::move(message));
}

bool JobRegistry::try_accept_reduce_result(const proto::TaskResult& result) {
  const proto::Attempt& attempt = result.attempt();
  const proto::JobRecord* job = proto::find_job(context_.get_state(), attempt.job_id());
  if (job == nullptr ||
      std::ranges::count(job->rejected_attempt_ids(), attempt.attempt_id()) != 0) {
    return false;
  }
  const auto accepted = job->accepted_files().find(attempt.index());
  const bool is_taken = accepted != job->accepted_files().end();
  if (is_taken && accepted->second.url() == result.range_file().url()) return false;
  const bool is_acceptable =
      !is_taken && attempt.index() < static_cast<uint32_t>(job->ranges_size()) &&
      attempt.task_hash() == partition::compute_range_hash(*job, attempt.index());
  proto::LogRecord record;
  if (is_acceptable) {
    record.mutable_accepted_range()->set_range_index(attempt.index());
    *record.mutable_accepted_range()->mutable_file() = result.range_file();
  } else {
    record.set_rejected_attempt_id(attempt.attempt_id());
    context_.record_event(
        *job, "stale_commit_rejected",
        fmt::format("range_index={} attempt_id={}", attempt.index(), attempt.attempt_id()));
  }
  context_.update_job(*job, std::move(record));
  return is_acceptable;
}

void JobRegistry::maintain_jobs() {
  const Instant now = context_.get_now();
  if (now >= next_expiry_check_time_) {
    next_expiry_check_time_ = now + kPolicy.expiry_check_interval;
    for (const proto::JobRecord& job : context_.get_state().jobs()) {
      if (!proto::is_stopped(job.state()) || job.released() || job.commit_decided() ||
          now - convert_to_instant(job.end_unix_ms()) <
              Duration(context_.get_options().retain_failed_ms)) {
        continue;
      }
      record_end_event(job, LifecycleEvent::kExpired, "its runs and staged files are deleted");
      if (job.state() == proto::PREPARED) {
        proto::StateChange change;
        change.set_state(proto::CANCELLED);
        change.set_end_unix_ms(job.end_unix_ms());
        set_job_state(job, std::move(change));
      }
      release_job(job);
    }
    std::erase_if(durable_states_, [&](const auto& entry) {
      return std::ssize(durable_states_) > 2 * context_.get_state().jobs_size() &&
             proto::find_job(context_.get_state(), entry.first) == nullptr;
    });
  }
  stage_queued_jobs();
  cleanup_.advance();
}

std::optional<proto::JobState> JobRegistry::get_durable_state(const proto::JobRecord& job) const {
  const auto match = durable_states_.find(job.job_id());
  return match == durable_states_.end() ? std::nullopt : std::optional(match->second);
}

bool JobRegistry::is_final_state_durable(const proto::JobRecord& job) const {
  return !proto::is_unfinished(job.state()) && get_durable_state(job) == job.state() &&
         !cleanup_.is_pending(job.job_id());
}

}  // namespace rangesort::scheduler
