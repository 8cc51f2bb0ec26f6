#include "scheduler/jobs/job_registry.h"

#include <algorithm>

#include "base/s3_url.h"
#include "partition/key_sample.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"

namespace rangesort::scheduler {
namespace {

// How long cleanup waits for aborted reduces, which may still create a file.
constexpr int64_t kAbortTimeoutMs = 500;
constexpr int64_t kSweepDelayMs = 5000;
constexpr int64_t kCleanupRetryDelayMs = 30'000;

}  // namespace

JobRegistry::JobRegistry(Context& context, Cluster& cluster)
    : context_(context), cluster_(cluster) {
  for (const proto::JobRecord& job : context.get_state().jobs()) {
    durable_states_[job.job_id()] = job.state();
    if (!job.released()) continue;
    if (job.has_partitioning()) released_plan_hashes_.insert(job.partitioning().plan_hash());
    if (!job.cleaned_up()) cleanups_[job.job_id()] = {};
    if (context.get_time() - job.end_unix_ms() < 12 * kSweepDelayMs) schedule_sweep(job);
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

void JobRegistry::set_job_state(const proto::JobRecord& job, proto::JobRecord update) {
  const proto::JobState state = update.state();
  context_.update_job(job, std::move(update));
  context_.run_when_durable(
      [this, job_id = job.job_id(), state] { durable_states_[job_id] = state; });
}

void JobRegistry::start_job(const proto::JobRecord& job) {
  proto::JobRecord update;
  if (job.state() == proto::RUNNING) {
    if (job.request().stops_with_client()) {
      int64_t stopped_ms = context_.get_time() - job.submit_unix_ms();
      for (const auto& [phase, duration_ms] : job.phase_ms()) stopped_ms -= duration_ms;
      update.set_stopped_ms(std::max<int64_t>(stopped_ms, 0));
      context_.update_job(job, std::move(update));
    }
    return context_.record_event(job, "coordinator_started",
                                 fmt::format("epoch={}", context_.get_options().epoch));
  }
  update.set_state(proto::RUNNING);
  set_job_state(job, std::move(update));
}

void JobRegistry::end_job(const proto::JobRecord& job, proto::JobState state,
                          std::optional<proto::JobError> error) {
  if (error && job.commit_decided()) {
    error = proto::create_job_error("commit_unknown",
                                    "the output may or may not be published: " + error->message(),
                                    error->path());
  }
  if (error) {
    context_.record_event(job, "job_failed",
                          fmt::format("{}: {}", error->code(), error->message()));
  } else {
    context_.record_event(job, state == proto::SUCCEEDED ? "job_succeeded" : "job_cancelled",
                          fmt::format("output={}", job.request().output_url()));
  }
  proto::JobRecord update;
  update.set_state(state);
  update.set_end_unix_ms(context_.get_time());
  if (error) *update.mutable_error() = *error;
  if (state != proto::FAILED) update.set_released(true);
  set_job_state(job, std::move(update));
  if (state != proto::FAILED) release_job(job);
}

void JobRegistry::release_job(const proto::JobRecord& job) {
  proto::JobRecord update;
  update.set_released(true);
  update.set_cleaned_up(false);
  if (!job.released()) context_.update_job(job, std::move(update));
  cleanups_.try_emplace(job.job_id(), Cleanup{context_.get_time(), context_.get_last_sequence()});
  if (!job.has_partitioning()) return;
  context_.run_when_durable([this, plan_hash = job.partitioning().plan_hash()] {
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

bool JobRegistry::judge_reduce_result(const proto::TaskResult& result) {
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

void JobRegistry::repeat_cleanup(const std::string& job_id) {
  const proto::JobRecord* job = proto::find_job(context_.get_state(), job_id);
  if (job == nullptr || !job->released()) return;
  const auto [entry, is_new] = cleanups_.try_emplace(job_id);
  entry->second.is_stale = entry->second.is_started;
  if (!is_new) return;
  proto::JobRecord update;
  update.set_cleaned_up(false);
  entry->second.barrier_sequence = context_.update_job(*job, std::move(update));
}

bool JobRegistry::continue_cleanup(const proto::JobRecord& job, Cleanup& cleanup) {
  const int64_t age_ms = context_.get_time() - cleanup.start_ms;
  if (!cleanup.is_started &&
      (!context_.is_durable(cleanup.barrier_sequence) || age_ms < 0 ||
       (age_ms < kAbortTimeoutMs && cluster_.has_reduce_attempts(job.job_id())))) {
    return false;
  }
  cleanup.is_started = true;
  const auto result = context_.poll_output_operation(job, OutputOperation::Kind::kCleanUp);
  if (!result) return false;
  if (!result->status.ok()) {
    context_.record_event(job, "cleanup_failed", get_message(result->status));
    cleanup = {.start_ms = context_.get_time() + kCleanupRetryDelayMs, .has_failed = true};
    return false;
  }
  if (std::exchange(cleanup.is_stale, false)) return continue_cleanup(job, cleanup);
  // Only a log that was restored from an older copy can have missed its own commit.
  if (result->manifest == OutputResult::Manifest::kPublished && job.state() != proto::SUCCEEDED) {
    end_job(job, proto::SUCCEEDED);
  }
  proto::JobRecord update;
  update.set_cleaned_up(true);
  context_.update_job(job, std::move(update));
  schedule_sweep(job);
  return true;
}

void JobRegistry::schedule_sweep(const proto::JobRecord& job) {
  if (!is_s3_url(job.staging_url())) return;
  sweep_times_ms_[job.job_id()] = context_.get_time() + kSweepDelayMs;
}

void JobRegistry::continue_sweeps() {
  std::erase_if(sweep_times_ms_, [&](const auto& entry) {
    if (context_.get_time() < entry.second || cleanups_.contains(entry.first)) return false;
    const proto::JobRecord* job = proto::find_job(context_.get_state(), entry.first);
    return job == nullptr ||
           context_.poll_output_operation(*job, OutputOperation::Kind::kCleanUp).has_value();
  });
}

void JobRegistry::maintain_jobs() {
  continue_sweeps();
  const int64_t now_ms = context_.get_time();
  if (now_ms >= next_expiry_check_ms_) {
    next_expiry_check_ms_ = now_ms + 500;
    for (const proto::JobRecord& job : context_.get_state().jobs()) {
      if (job.state() != proto::FAILED || job.released() || job.commit_decided() ||
          now_ms - job.end_unix_ms() < context_.get_options().retain_failed_ms) {
        continue;
      }
      context_.record_event(job, "job_expired", "its runs and staged files are deleted");
      release_job(job);
    }
    std::erase_if(durable_states_, [&](const auto& entry) {
      return std::ssize(durable_states_) > 2 * context_.get_state().jobs_size() &&
             proto::find_job(context_.get_state(), entry.first) == nullptr;
    });
  }
  for (auto entry = cleanups_.begin(); entry != cleanups_.end();) {
    const proto::JobRecord* job = proto::find_job(context_.get_state(), entry->first);
    const bool is_done = job == nullptr || continue_cleanup(*job, entry->second);
    entry = is_done ? cleanups_.erase(entry) : std::next(entry);
  }
}

std::optional<proto::JobState> JobRegistry::get_durable_state(const proto::JobRecord& job) const {
  const auto match = durable_states_.find(job.job_id());
  return match == durable_states_.end() ? std::nullopt : std::optional(match->second);
}

bool JobRegistry::is_settled(const proto::JobRecord& job) const {
  const auto cleanup = cleanups_.find(job.job_id());
  return !proto::is_unfinished(job.state()) && get_durable_state(job) == job.state() &&
         (cleanup == cleanups_.end() || cleanup->second.has_failed ||
          !context_.get_storage_error(job.job_id()).ok());
}

}  // namespace rangesort::scheduler
