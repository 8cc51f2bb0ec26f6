#include "scheduler/dispatcher.h"

#include <algorithm>

#include "base/memory_layout.h"
#include "proto/persistent_state.h"
#include "scheduler/jobs/published_job.h"
#include "scheduler/jobs/restored_jobs.h"

namespace rangesort::scheduler {
namespace {

// A timeline takes megabytes, and operators look at the last few nights.
constexpr size_t kJobsWithDetails = 8;

// Returns the type of the event that reports a worker's arrival in `state`.
const char* get_event_type(HealthState state) {
  switch (state) {
    case HealthState::kSuspect:
      return "worker_suspected";
    case HealthState::kIsolated:
      return "worker_isolated";
    case HealthState::kUnreachable:
    case HealthState::kStalled:
      return "holder_degraded";
    case HealthState::kSlow:
      return "worker_avoided";
    default:
      return "worker_recovered";
  }
}

}  // namespace

Dispatcher::Dispatcher(Context& context, Cluster& cluster, JobRegistry& registry)
    : context_(context),
      cluster_(cluster),
      registry_(registry),
      last_tick_time_(context.get_now()) {
  advance_jobs();  // The first Hello already reports attempts to adopt.
}

void Dispatcher::handle_worker_message(SessionId session_id, const proto::WorkerMessage& message) {
  Worker* worker = cluster_.workers.find_by_session(session_id);
  if (worker == nullptr) {
    if (message.has_hello()) handle_hello(session_id, message.hello());
    return;
  }
  if (const auto change = cluster_.health.handle_message(*worker, message)) {
    handle_health_changed(*change);
  }
  if (message.has_heartbeat()) {
    worker->heartbeat = message.heartbeat();
    // It is not logged, since each heartbeat repeats it.
    if (worker->heartbeat.requests_drain() && !worker->draining) {
      start_draining(*worker, /*discards_runs=*/false);
    }
    return cluster_.attempts.store_progress(*worker, message.heartbeat());
  }
  if (message.has_deletions_done() && worker->deletions.open_request_count > 0) {
    --worker->deletions.open_request_count;
    worker->deletions.answer_time = context_.get_now();
  }
  if (message.has_drain_result()) {
    worker->drain_result = message.drain_result();
    context_.add_effect(CloseSession{session_id});
    return remove_worker(
        *worker, worker->is_drained() ? "it has deleted its runs" : message.drain_result().error());
  }
  registry_.repeat_run_storage_cleanup(record_run_objects(context_, message));
  if (message.has_result()) handle_result(*worker, message.result());
  if (execution_) execution_->handle_worker_message(*worker, message);
  if (relocation_ && message.has_inventory()) {
    relocation_->handle_inventory(*worker, message.inventory());
  }
  if (relocation_ && message.has_run_storage_report()) {
    relocation_->handle_report(*worker, message.run_storage_report());
  }
}

void Dispatcher::handle_hello(SessionId session_id, const proto::Hello& hello) {
  if (hello.worker_id().empty() || hello.thread_count() == 0 || hello.max_task_count() == 0 ||
      hello.memory_bytes() < kMinWorkerMemoryBytes) {
    context_.add_effect(WriteLogLine{fmt::format(
        "worker_refused worker_id={} thread_count={} max_task_count={} memory_bytes={}",
        hello.worker_id(), hello.thread_count(), hello.max_task_count(), hello.memory_bytes())});
    return context_.add_effect(CloseSession{session_id});
  }
  if (hello.highest_epoch() > context_.get_options().epoch) {
    context_.add_effect(CloseSession{session_id});
    return context_.add_effect(RaiseEpoch{hello.highest_epoch()});
  }
  for (const proto::JobRecord& job : context_.get_state().jobs()) {
    if (!lacks_cancellation(job, hello.cancellations())) continue;
    end_job(job, proto::FAILED, make_restore_error("was"));
  }
  Worker* previous = cluster_.workers.find_by_id(hello.worker_id());
  // While it was silent, it may have uploaded runs whose reports were lost, and then deleted them.
  const Instant silence_start_time =
      context_.get_now() - (previous ? cluster_.health.get_silence(previous->index) : Duration());
  if (previous != nullptr && previous->is_connected()) {
    context_.add_effect(CloseSession{previous->session_id});
    remove_worker(*previous, "it opened a new session");
  }
  // The arrivals at the start of a job or an epoch would bury the job's other events.
  const bool is_routine = cluster_.workers.is_awaited(hello.worker_id()) ||
                          (execution_ && !execution_->get_job().has_plan());
  Worker& worker = cluster_.workers.connect_worker(session_id, hello);
  cluster_.health.handle_connected(worker);
  ++cluster_.capacity_version;
  report_worker_event("worker_joined",
                      fmt::format("{} address={}", worker.format_identity(), hello.address()),
                      is_routine);
  for (const proto::JobRecord& job : context_.get_state().jobs()) {
    if (worker.run_set_ids.contains(job.run_set_id()) ||
        convert_to_instant(job.end_unix_ms()) > silence_start_time) {
      registry_.repeat_run_storage_cleanup(&job);
    }
  }
  registry_.send_released_run_sets(worker);
  registry_.send_cancellations(worker);
  if (execution_) execution_->handle_worker_joined(worker, !hello.unacknowledged_results().empty());
  if (relocation_) relocation_->handle_worker_joined(worker);
  for (const proto::TaskResult& result : hello.unacknowledged_results()) {
    handle_result(worker, result);
  }
  for (const proto::Attempt& identity : hello.running_attempts()) {
    if (cluster_.attempts.has_attempt(identity.attempt_id())) continue;
    Attempt& attempt = cluster_.attempts.add_attempt(worker, identity);
    if (!execution_ || !execution_->try_adopt_attempt(attempt)) {
      cluster_.attempts.abort_attempt(attempt);
    }
  }
}

void Dispatcher::handle_result(Worker& worker, const proto::TaskResult& result) {
  const proto::Attempt& identity = result.attempt();
  end_attempt(worker, identity.attempt_id(), &result);
  delete_dropped_runs(context_, cluster_.workers, worker.index, result);
  if (identity.kind() == proto::MAP_TASK && result.has_split() && !result.has_failure()) {
    keep_late_result(result);
    const proto::JobRecord* job = proto::find_job(context_.get_state(), identity.job_id());
    if (job != nullptr && !job->released()) cluster_.run_starts.add_result(result);
  }
  if (identity.kind() == proto::MAP_TASK && !result.has_failure() &&
      !is_executing(identity.job_id())) {
    mark_completed(worker, identity);
  }
  if (identity.kind() != proto::REDUCE_TASK) return;
  registry_.get_cleanup().repeat_cleanup(identity.job_id());
  if (result.has_failure()) return;
  if (registry_.try_accept_reduce_result(result)) {
    mark_completed(worker, identity);
    if (is_executing(identity.job_id())) execution_->handle_range_accepted(identity.index());
  }
  context_.run_when_durable([this, session_id = worker.session_id, id = identity.attempt_id()] {
    if (cluster_.workers.find_by_session(session_id) == nullptr) return;
    proto::CoordinatorMessage message;
    message.set_acknowledged_attempt_id(id);
    context_.send_message(session_id, std::move(message));
  });
}

void Dispatcher::keep_late_result(const proto::TaskResult& result) {
  const std::string& job_id = result.attempt().job_id();
  if (execution_ && execution_->get_job().job_id() == job_id) return;
  late_results_[job_id].push_back(result.split());
  std::erase_if(late_results_, [&](const auto& entry) {
    const proto::JobRecord* job = proto::find_job(context_.get_state(), entry.first);
    return job == nullptr || job->released();
  });
}

void Dispatcher::mark_completed(const Worker& worker, const proto::Attempt& identity) {
  if (find_details(identity.job_id()) == nullptr) return;
  mark_attempt_completed(worker.get_id(), identity, get_or_add_details(identity.job_id()));
}

// A job that has run may have runs on the worker. A command that runs its own workers ends them.
void Dispatcher::report_lost_worker(const std::string& message) {
  report_worker_event("worker_lost", message);
  if (execution_) execution_->record_lost_worker();
  for (const proto::JobRecord& job : context_.get_state().jobs()) {
    if (job.released() || !job.has_plan() || job.request().stops_with_client() ||
        is_executing(job.job_id())) {
      continue;
    }
    context_.record_event(job, "worker_lost", message);
    record_lost_worker(context_, job);
  }
}

void Dispatcher::end_attempt(Worker& worker, const std::string& attempt_id,
                             const proto::TaskResult* result) {
  const std::optional<Attempt> attempt = cluster_.attempts.remove_attempt(worker, attempt_id);
  if (!attempt) return;
  ++cluster_.capacity_version;
  const std::string& owner_id = attempt->identity.job_id();
  if (attempt->identity.kind() == proto::MAP_TASK) {
    registry_.repeat_run_storage_cleanup(proto::find_job(context_.get_state(), owner_id));
  }
  if (const auto pending = batches_.find(owner_id); pending != batches_.end()) {
    pending->second.batch->handle_attempt_end(*attempt, result);
  } else if (execution_ && execution_->get_job().job_id() == owner_id) {
    execution_->handle_attempt_end(*attempt, result);
  } else if (relocation_ && attempt->identity.kind() == proto::MAP_TASK) {
    relocation_->handle_attempt_end(*attempt, result);
  } else if (result == nullptr && attempt->identity.kind() == proto::REDUCE_TASK) {
    registry_.get_cleanup().repeat_cleanup(owner_id);
  }
}

void Dispatcher::report_worker_event(std::string type, std::string message, bool is_routine) {
  if (execution_ && !is_routine) {
    context_.record_event(execution_->get_job(), std::move(type), std::move(message));
  } else {
    context_.add_effect(WriteLogLine{fmt::format("{} {}", type, message)});
  }
}

void Dispatcher::handle_health_changed(const WorkerHealth::Change& change) {
  const Worker& worker = cluster_.workers.get_worker(change.index);
  const HealthState state = cluster_.health.get_health(change.index).state;
  ++cluster_.capacity_version;
  if (state != change.previous.state) {
    const std::string problem = cluster_.health.describe_problem(change.index);
    report_worker_event(get_event_type(state), fmt::format("{}{}{}", worker.format_identity(),
                                                           problem.empty() ? "" : " ", problem));
  }
  if (execution_) execution_->handle_worker_changed(worker);
  if (relocation_) relocation_->handle_health_changed(change.index);
  for (auto& [batch_id, pending] : batches_) {
    pending.batch->get_tasks().handle_health_changed(change.index);
  }
}

void Dispatcher::start_draining(Worker& worker, bool discards_runs) {
  worker.draining = true;
  worker.discards_runs |= discards_runs;
  worker.failed_relocations.clear();  // The operator may have removed their cause.
  if (execution_) execution_->handle_worker_changed(worker);
}

const proto::JobRecord* Dispatcher::find_job_to_relocate(const Worker& worker) const {
  if (!worker.draining || worker.was_told_to_exit || !cluster_.is_responsive(worker.index)) {
    return nullptr;
  }
  for (const proto::JobRecord& job : context_.get_state().jobs()) {
    if (is_executing(job.job_id()) && execution_->is_tracking_runs()) continue;
    if (needs_relocation(cluster_, job, worker)) return &job;
  }
  return nullptr;
}

void Dispatcher::remove_worker(Worker& worker, std::string_view reason) {
  while (!cluster_.attempts.get_attempts_on(worker.index).empty()) {
    const Attempt& attempt = *cluster_.attempts.get_attempts_on(worker.index).front();
    end_attempt(worker, std::string(attempt.identity.attempt_id()), nullptr);
  }
  const Instant now = context_.get_now();
  const bool is_reconnecting =
      cluster_.is_responsive(worker.index) && !worker.draining &&
      (now - last_tick_time_ > kPolicy.long_tick_gap || now < reconnections_end_time_);
  cluster_.workers.disconnect_worker(worker, is_reconnecting);
  cluster_.health.handle_disconnected(worker);
  ++cluster_.capacity_version;
  if (execution_) execution_->handle_worker_disconnected(worker);
  if (is_reconnecting) return;
  const std::string message =
      fmt::format("{} address={}: {}", worker.format_identity(), worker.hello.address(), reason);
  if (worker.is_drained()) return report_worker_event("worker_drained", message);
  report_lost_worker(message);
}

void Dispatcher::handle_session_closed(SessionId session_id) {
  if (Worker* worker = cluster_.workers.find_by_session(session_id)) {
    remove_worker(*worker, "its connection closed");
  }
}

// Ends the session of a worker that is silent or drained. A hung attempt may never end, and no task
// counts on it, so it delays no drain.
void Dispatcher::check_session(Worker& worker) {
  const Duration silence = cluster_.health.get_silence(worker.index);
  if (silence > kPolicy.session_timeout) {
    context_.add_effect(CloseSession{worker.session_id});
    remove_worker(worker, fmt::format("no heartbeat for {} ms", silence.count()));
  } else if (worker.draining && !worker.was_told_to_exit && cluster_.is_responsive(worker.index) &&
             std::ranges::all_of(
                 cluster_.attempts.get_attempts_on(worker.index),
                 [&](const Attempt* attempt) { return cluster_.attempts.is_hung(*attempt); }) &&
             !(execution_ && execution_->needs_worker(worker)) &&
             find_job_to_relocate(worker) == nullptr) {
    worker.was_told_to_exit = true;
    proto::CoordinatorMessage message;
    message.set_exit(true);
    context_.send_message(worker.session_id, std::move(message));
  }
}

void Dispatcher::handle_tick() {
  context_.handle_tick();
  cluster_.attempts.clear_released_workers();
  const Instant now = context_.get_now();
  const Duration tick_gap = now - std::exchange(last_tick_time_, now);
  if (tick_gap > kPolicy.long_tick_gap) reconnections_end_time_ = now + kPolicy.max_tick_gap;
  if (tick_gap > kPolicy.max_tick_gap) {
    cluster_.health.restart_timeouts();
    cluster_.workers.handle_pause(tick_gap - kPolicy.max_tick_gap);
    if (execution_) execution_->restart_timeouts();
  }
  cluster_.workers.send_pings();
  for (const std::string& worker_id : cluster_.workers.take_overdue_worker_ids()) {
    report_lost_worker(fmt::format("worker_id={}: it did not reconnect", worker_id));
  }
  for (const Worker& worker : cluster_.workers.get_workers()) {
    if (worker.is_connected()) check_session(cluster_.workers.get_worker(worker.index));
  }
  const auto holds_runs = [this](WorkerIndex index) {
    return execution_ && execution_->count_runs_on(index) > 0;
  };
  for (const WorkerHealth::Change& change : cluster_.health.update_states(holds_runs)) {
    handle_health_changed(change);
  }
  ++cluster_.capacity_version;  // Retry delays and penalties expire.
  may_be_outranked_ = true;     // A listing becomes overdue, or ends.
  if (execution_) execution_->handle_tick();
  if (relocation_) relocation_->handle_tick();
  for (auto& [batch_id, pending] : batches_) pending.batch->get_tasks().handle_tick();
}

void Dispatcher::dispatch_work() {
  // A batch precedes the job until it has an equal share of the attempts.
  for (auto& [batch_id, pending] : batches_) {
    TaskSet& tasks = pending.batch->get_tasks();
    if (tasks.get_running_count() * (batches_.size() + 1) <=
        cluster_.attempts.get_attempt_count()) {
      tasks.assign_tasks();
    }
  }
  advance_jobs();
  registry_.maintain_jobs();
  advance_relocation();
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    entry->second.batch->get_tasks().assign_tasks();
    std::optional<proto::BatchReply> batch_reply = entry->second.batch->take_reply();
    if (!batch_reply) {
      ++entry;
      continue;
    }
    SendReply effect{entry->second.request_id};
    *effect.reply.mutable_batch() = *std::move(batch_reply);
    context_.add_effect(std::move(effect));
    entry = batches_.erase(entry);
  }
}

void Dispatcher::advance_jobs() {
  while (true) {
    const proto::JobRecord* next = execution_ ? nullptr : registry_.find_next_job();
    if (next != nullptr) {
      JobExecution::InheritedMaps maps;
      if (auto late = late_results_.extract(next->job_id()))
        maps.results = std::move(late.mapped());
      if (relocation_ && relocation_->get_job_id() == next->job_id()) {
        maps.attempts = relocation_->take_attempts();
      }
      relocation_.reset();
      suspension_deadline_.reset();
      execution_ = std::make_unique<JobExecution>(
          context_, cluster_, *next, get_or_add_details(next->job_id()), std::move(maps));
      registry_.start_job(*next);
    }
    if (!execution_) return;
    if (try_suspend_job()) continue;
    if (!suspension_deadline_) execution_->advance_stages();
    if (execution_->is_published()) {
      const proto::JobRecord& job = execution_->get_job();
      const auto published = execution_->get_commit().get_published_job();
      end_job(job, proto::SUCCEEDED);
      if (published) log_published_job(context_, job, *published);
    } else if (const std::optional<proto::JobError> error = execution_->get_error()) {
      end_job(execution_->get_job(), proto::FAILED, error);
    } else if (execution_->is_prepared()) {
      end_job(execution_->get_job(), proto::PREPARED);
    } else if (execution_->needs_restart()) {
      restart_execution();
    } else {
      return;
    }
  }
}

void Dispatcher::advance_relocation() {
  if (relocation_) {
    const proto::JobRecord* job = proto::find_job(context_.get_state(), relocation_->get_job_id());
    if (job != nullptr && !job->released() && !relocation_->try_finish(*job)) return;
    relocation_.reset();
  }
  if (execution_) return;
  for (const Worker& worker : cluster_.workers.get_workers()) {
    if (const proto::JobRecord* job = find_job_to_relocate(worker);
        job != nullptr && is_relocation_due(cluster_, *job, worker, context_.get_now())) {
      relocation_.emplace(context_, cluster_, *job);
      return;
    }
  }
}

void Dispatcher::restart_execution() {
  const proto::JobRecord& job = execution_->get_job();
  JobExecution::InheritedMaps maps = execution_->take_maps();
  execution_.reset();
  execution_ = std::make_unique<JobExecution>(context_, cluster_, job,
                                              get_or_add_details(job.job_id()), std::move(maps));
}

void Dispatcher::queue_job(const proto::JobRecord& job) {
  if (execution_ && &execution_->get_job() == &job) execution_.reset();
  registry_.queue_job(job);
}

void Dispatcher::apply_priorities() {
  may_be_outranked_ = true;
  if (execution_) try_suspend_job();
}

bool Dispatcher::try_suspend_job() {
  const proto::JobRecord& job = execution_->get_job();
  // A commit takes seconds unless it verifies a large output or waits for storage, and its
  // publisher must learn the outcome.
  const bool is_brief = !execution_->get_commit().has_long_verification() &&
                        context_.get_storage_error(job.job_id()).ok();
  const bool is_committing = job.phase() == proto::COMMIT && (job.commit_decided() || is_brief);
  const std::optional<Instant> deadline = std::exchange(suspension_deadline_, std::nullopt);
  if (is_committing || !(std::exchange(may_be_outranked_, false) || deadline) ||
      !registry_.is_outranked(job)) {
    return false;
  }
  const Instant end_time = deadline.value_or(context_.get_now() + JobExecution::kSuspensionTimeout);
  if (execution_->continue_running_tasks(end_time)) {
    suspension_deadline_ = end_time;
    return false;
  }
  execution_->record_suspension();
  context_.record_event(job, "job_suspended",
                        context_.has_overdue_listing(job.job_id())
                            ? "other jobs run until the listing of its input ends"
                            : "a job with a higher priority runs first");
  queue_job(job);
  return true;
}

void Dispatcher::end_job(const proto::JobRecord& job, proto::JobState state,
                         const std::optional<proto::JobError>& error) {
  if (execution_ && &execution_->get_job() == &job) execution_.reset();
  registry_.end_job(job, state, error);
}

std::string Dispatcher::get_batch_id(RequestId request_id) const {
  return fmt::format("batch-{}-{}", context_.get_options().epoch_id, request_id);
}

void Dispatcher::start_batch(RequestId request_id, const proto::BatchRequest& request) {
  const std::string batch_id = get_batch_id(request_id);
  batches_[batch_id] = {request_id,
                        std::make_unique<ClientTaskGroup>(context_, cluster_, batch_id, request)};
}

double Dispatcher::compute_batch_progress(RequestId request_id) const {
  const auto pending = batches_.find(get_batch_id(request_id));
  return pending == batches_.end() ? 0 : pending->second.batch->compute_progress();
}

const proto::JobDetails* Dispatcher::find_details(const std::string& job_id) const {
  const auto match =
      std::ranges::find(recent_details_, job_id, &std::pair<std::string, proto::JobDetails>::first);
  return match == recent_details_.end() ? nullptr : &match->second;
}

proto::JobDetails& Dispatcher::get_or_add_details(const std::string& job_id) {
  if (const proto::JobDetails* details = find_details(job_id)) {
    return const_cast<proto::JobDetails&>(*details);
  }
  if (recent_details_.size() >= kJobsWithDetails) recent_details_.pop_front();
  return recent_details_.emplace_back(job_id, proto::JobDetails()).second;
}

}  // namespace rangesort::scheduler
