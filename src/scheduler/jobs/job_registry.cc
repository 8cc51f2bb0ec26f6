#include "scheduler/jobs/job_registry.h"

#include <algorithm>

#include "partition/key_sample.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"

namespace rangesort::scheduler {

JobRegistry::JobRegistry(Context& context, Cluster& cluster)
    : context_(context),
      cluster_(cluster),
      cleanup_(context, cluster,
               [this](const proto::JobRecord& job) { end_job(job, proto::SUCCEEDED); }) {
  for (const proto::JobRecord& job : context.get_state().jobs()) {
    durable_states_[job.job_id()] = job.state();
    released_plan_hashes_.insert(job.discarded_plan_hashes().begin(),
                                 job.discarded_plan_hashes().end());
    if (job.released() && job.has_partitioning()) {
      released_plan_hashes_.insert(job.partitioning().plan_hash());
    }
  }
}

const proto::JobRecord* JobRegistry::find_next_job() const {
  const proto::JobRecord* next = nullptr;
  for (const proto::JobRecord& job : context_.get_state().jobs()) {
    if (job.state() == proto::RUNNING) return &job;
    if (job.state() == proto::QUEUED && next == nullptr) next = &job;
  }
  return next;
}

void JobRegistry::set_job_state(std::string job_id, proto::JobRecord update) {
  const proto::JobState state = update.state();
  proto::LogRecord record;
  update.set_job_id(job_id);
  *record.mutable_job() = std::move(update);
  context_.append_record(std::move(record));
  context_.run_when_durable(
      [this, job_id = std::move(job_id), state] { durable_states_[job_id] = state; });
}

void JobRegistry::start_job(const proto::JobRecord& job) {
  proto::JobRecord update;
  if (job.state() == proto::RUNNING) {
    if (job.request().stops_with_client()) {
      int64_t stopped_ms = convert_to_unix_ms(context_.get_now()) - job.submit_unix_ms();
      for (const auto& [phase, duration_ms] : job.phase_ms()) stopped_ms -= duration_ms;
      update.set_stopped_ms(std::max<int64_t>(stopped_ms, 0));
      context_.update_job(job, std::move(update));
    }
    return context_.record_event(job, "coordinator_started",
                                 fmt::format("epoch={}", context_.get_options().epoch));
  }
  update.set_state(proto::RUNNING);
  set_job_state(job.job_id(), std::move(update));
}

void JobRegistry::end_job(const proto::JobRecord& job, proto::JobState state,
                          std::optional<proto::JobError> error) {
  if (error && job.commit_decided()) {
    error = proto::create_job_error(proto::ErrorCode::kCommitUnknown,
                                    "the output may or may not be published: " + error->message(),
                                    error->path());
  }
  if (error) {
    context_.record_event(job, LifecycleEvent::kFailed,
                          fmt::format("{}: {}", error->code(), error->message()));
  } else {
    context_.record_event(
        job, state == proto::SUCCEEDED ? LifecycleEvent::kSucceeded : LifecycleEvent::kCancelled,
        fmt::format("output={}", job.request().output_url()));
  }
  proto::JobRecord update;
  update.set_state(state);
  update.set_end_unix_ms(convert_to_unix_ms(context_.get_now()));
  if (error) *update.mutable_error() = *error;
  if (state != proto::FAILED) update.set_released(true);
  set_job_state(job.job_id(), std::move(update));
  if (state != proto::FAILED) release_job(job);
}

void JobRegistry::release_job(const proto::JobRecord& job) {
  proto::JobRecord update;
  update.set_released(true);
  update.set_cleaned_up(false);
  if (!job.released()) context_.update_job(job, std::move(update));
  cleanup_.add_job(job);
  if (job.has_partitioning()) release_plan(job.partitioning().plan_hash());
}

void JobRegistry::discard_plan(const proto::JobRecord& job) {
  const bool has_runs = job.has_partitioning();
  const uint64_t plan_hash = job.partitioning().plan_hash();
  context_.record_event(job, "plan_discarded",
                        fmt::format("plan_format_version={} resubmitted_file_count={}",
                                    job.plan().format_version(), job.resubmitted_versions_size()));
  proto::LogRecord record;
  record.mutable_job()->set_job_id(job.job_id());
  record.set_discards_plan(true);
  *record.mutable_pinned_versions() = job.resubmitted_versions();
  context_.append_record(std::move(record));
  if (has_runs) release_plan(plan_hash);
}

void JobRegistry::release_plan(uint64_t plan_hash) {
  context_.run_when_durable([this, plan_hash] {
    released_plan_hashes_.insert(plan_hash);
    for (const Worker& worker : cluster_.workers.get_workers()) {
      if (worker.is_connected()) send_released_plans(cluster_.workers.get_worker(worker.index));
    }
  });
}

void JobRegistry::send_released_plans(Worker& worker) {
  std::erase_if(worker.plan_hashes, [&](uint64_t plan_hash) {
    if (!released_plan_hashes_.contains(plan_hash)) return false;
    proto::CoordinatorMessage message;
    message.set_released_plan_hash(plan_hash);
    context_.send_message(worker.session_id, std::move(message));
    return true;
  });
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
  proto::JobRecord update;
  if (is_acceptable) {
    (*update.mutable_accepted_files())[attempt.index()] = result.range_file();
  } else {
    update.add_rejected_attempt_ids(attempt.attempt_id());
    context_.record_event(
        *job, "stale_commit_rejected",
        fmt::format("range_index={} attempt_id={}", attempt.index(), attempt.attempt_id()));
  }
  context_.update_job(*job, std::move(update));
  return is_acceptable;
}

void JobRegistry::maintain_jobs() {
  const Instant now = context_.get_now();
  if (now >= next_expiry_check_time_) {
    next_expiry_check_time_ = now + context_.get_policy().expiry_check_interval;
    for (const proto::JobRecord& job : context_.get_state().jobs()) {
      if (job.state() != proto::FAILED || job.released() || job.commit_decided() ||
          now - convert_to_instant(job.end_unix_ms()) <
              Duration(context_.get_options().retain_failed_ms)) {
        continue;
      }
      context_.record_event(job, LifecycleEvent::kExpired, "its runs and staged files are deleted");
      release_job(job);
    }
    std::erase_if(durable_states_, [&](const auto& entry) {
      return std::ssize(durable_states_) > 2 * context_.get_state().jobs_size() &&
             proto::find_job(context_.get_state(), entry.first) == nullptr;
    });
  }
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
