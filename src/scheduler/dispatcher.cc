#include "scheduler/dispatcher.h"

#include <algorithm>

namespace rangesort::scheduler {
namespace {

constexpr size_t kJobsWithDetails = 8;
// A longer gap between ticks means that the coordinator itself was paused or busy.
constexpr int64_t kMaxTickGapMs = 750;
// During a longer gap, healthy workers may time out, close their sessions and open new ones.
constexpr int64_t kLongPauseMs = 2500;

}  // namespace

Dispatcher::Dispatcher(Context& context, WorkerTable& workers, JobRegistry& registry)
    : context_(context), workers_(workers), registry_(registry), last_tick_ms_(context.get_time()) {
  advance_jobs();  // The first Hello already reports attempts to adopt.
}

void Dispatcher::handle_worker_message(SessionId session_id, const proto::WorkerMessage& message) {
  Worker* worker = workers_.find_by_session(session_id);
  if (worker == nullptr) {
    if (message.has_hello()) handle_hello(session_id, message.hello());
    return;
  }
  worker->last_message_ms = context_.get_time();
  set_suspect(*worker, false);
  if (message.has_heartbeat()) return workers_.store_heartbeat(*worker, message.heartbeat());
  if (message.has_result()) handle_result(*worker, message.result());
  if (execution_) execution_->handle_worker_message(*worker, message);
}

void Dispatcher::handle_hello(SessionId session_id, const proto::Hello& hello) {
  const bool is_valid = !hello.worker_id().empty() && hello.thread_count() > 0 &&
                        hello.memory_bytes() >= kMinWorkerMemoryBytes;
  if (!is_valid) return context_.add_effect(CloseSession{session_id});
  if (hello.highest_epoch() > context_.get_options().epoch) {
    context_.add_effect(CloseSession{session_id});
    return context_.add_effect(RaiseEpoch{hello.highest_epoch()});
  }
  if (Worker* previous = workers_.find_by_id(hello.worker_id());
      previous != nullptr && previous->is_connected()) {
    context_.add_effect(CloseSession{previous->session_id});
    remove_worker(*previous, "it opened a new session");
  }
  Worker& worker = workers_.connect_worker(session_id, hello);
  report_worker_event("worker_joined",
                      fmt::format("worker_id={} address={}", worker.get_id(), hello.address()));
  registry_.send_released_plans(worker);
  if (execution_) execution_->handle_worker_joined(worker);
  for (const proto::TaskResult& result : hello.unacknowledged_results()) {
    handle_result(worker, result);
  }
  for (const proto::Attempt& identity : hello.running_attempts()) {
    if (workers_.has_attempt(identity.attempt_id())) continue;
    const RunningAttempt& attempt = workers_.add_attempt(worker, identity);
    if (!execution_ || !execution_->adopt_attempt(attempt)) {
      workers_.abort_attempt(identity.attempt_id());
    }
  }
}

void Dispatcher::handle_result(Worker& worker, const proto::TaskResult& result) {
  const proto::Attempt& identity = result.attempt();
  end_attempt(worker, identity.attempt_id(), &result);
  if (identity.kind() != proto::REDUCE_TASK) return;
  registry_.repeat_cleanup(identity.job_id());
  if (result.has_failure()) return;
  if (registry_.judge_reduce_result(result) && execution_ &&
      execution_->get_job().job_id() == identity.job_id()) {
    execution_->handle_range_accepted(identity.index());
  }
  context_.run_when_durable([this, session_id = worker.session_id, id = identity.attempt_id()] {
    if (workers_.find_by_session(session_id) == nullptr) return;
    proto::CoordinatorMessage message;
    message.set_acknowledged_attempt_id(id);
    context_.send_message(session_id, std::move(message));
  });
}

void Dispatcher::end_attempt(Worker& worker, const std::string& attempt_id,
                             const proto::TaskResult* result) {
  const std::optional<RunningAttempt> attempt = workers_.remove_attempt(worker, attempt_id);
  if (!attempt) return;
  const std::string& owner_id = attempt->identity.job_id();
  if (const auto pending = batches_.find(owner_id); pending != batches_.end()) {
    pending->second.batch->handle_attempt_end(*attempt, result);
  } else if (execution_ && execution_->get_job().job_id() == owner_id) {
    execution_->handle_attempt_end(*attempt, result);
  } else if (result == nullptr && attempt->identity.kind() == proto::REDUCE_TASK) {
    registry_.repeat_cleanup(owner_id);
  }
}

void Dispatcher::report_worker_event(std::string type, std::string message) {
  if (execution_ && execution_->get_job().has_plan()) {
    context_.record_event(execution_->get_job(), std::move(type), std::move(message));
  } else {
    context_.add_effect(WriteLogLine{fmt::format("{} {}", type, message)});
  }
}

void Dispatcher::set_suspect(Worker& worker, bool suspect) {
  if (std::exchange(worker.suspect, suspect) == suspect) return;
  worker.responsive_since_ms = context_.get_time();
  report_worker_event(suspect ? "worker_suspected" : "worker_recovered",
                      fmt::format("worker_id={}", worker.get_id()));
  if (execution_) execution_->handle_worker_changed(worker);
  for (auto& [batch_id, pending] : batches_)
    pending.batch->get_tasks().handle_worker_changed(worker);
}

void Dispatcher::remove_worker(Worker& worker, std::string_view reason) {
  while (!worker.attempt_ids.empty()) {
    end_attempt(worker, std::string(*worker.attempt_ids.begin()), nullptr);
  }
  const int64_t now_ms = context_.get_time();
  const bool is_reconnecting =
      worker.is_responsive() && !worker.draining &&
      (now_ms - last_tick_ms_ > kLongPauseMs || now_ms < reconnections_end_ms_);
  workers_.disconnect_worker(worker, is_reconnecting);
  if (execution_) execution_->handle_worker_disconnected(worker);
  if (is_reconnecting) return;
  report_worker_event(
      worker.draining ? "worker_drained" : "worker_lost",
      fmt::format("worker_id={} address={}: {}", worker.get_id(), worker.hello.address(), reason));
  if (execution_ && !worker.draining) execution_->record_lost_worker();
}

void Dispatcher::handle_session_closed(SessionId session_id) {
  if (Worker* worker = workers_.find_by_session(session_id)) {
    remove_worker(*worker, "its connection closed");
  }
}

void Dispatcher::handle_tick() {
  const int64_t now_ms = context_.get_time();
  if (now_ms - last_tick_ms_ > kLongPauseMs) reconnections_end_ms_ = now_ms + kMaxTickGapMs;
  if (now_ms - std::exchange(last_tick_ms_, now_ms) > kMaxTickGapMs) workers_.restart_timeouts();
  workers_.send_pings();
  for (const std::string& worker_id : workers_.take_overdue_worker_ids()) {
    report_worker_event("worker_lost",
                        fmt::format("worker_id={}: it did not reconnect", worker_id));
    if (execution_) execution_->record_lost_worker();
  }
  const bool can_suspect = !workers_.is_majority_silent();
  for (WorkerIndex index = 0; index < workers_.get_workers().size(); ++index) {
    Worker& worker = workers_.get_worker(index);
    if (!worker.is_connected()) continue;
    const int64_t silence_ms = now_ms - worker.last_message_ms;
    if (silence_ms > WorkerTable::kLossTimeoutMs) {
      context_.add_effect(CloseSession{worker.session_id});
      remove_worker(worker, fmt::format("no heartbeat for {} ms", silence_ms));
    } else if (can_suspect && silence_ms > workers_.get_suspicion_timeout_ms()) {
      set_suspect(worker, true);
    } else if (worker.draining && worker.attempt_ids.empty() &&
               !(execution_ && execution_->needs_worker(worker))) {
      proto::CoordinatorMessage message;
      message.set_exit(true);
      context_.send_message(worker.session_id, std::move(message));
    }
  }
  if (execution_) execution_->handle_tick();
  for (auto& [batch_id, pending] : batches_) pending.batch->get_tasks().find_stragglers(0);
}

void Dispatcher::dispatch_work() {
  advance_jobs();
  registry_.maintain_jobs();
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
      execution_ = std::make_unique<JobExecution>(context_, workers_, *next,
                                                  get_or_add_details(next->job_id()));
      registry_.start_job(*next);
    }
    if (!execution_) return;
    execution_->advance_phases();
    if (execution_->is_published()) {
      end_job(execution_->get_job(), proto::SUCCEEDED);
    } else if (const std::optional<proto::JobError> error = execution_->get_error()) {
      end_job(execution_->get_job(), proto::FAILED, error);
    } else {
      return;
    }
  }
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
  batches_[batch_id] = {request_id, std::make_unique<Batch>(context_, workers_, batch_id, request)};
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
