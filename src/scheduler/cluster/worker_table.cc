#include "scheduler/cluster/worker_table.h"

#include <algorithm>

namespace rangesort::scheduler {
namespace {

constexpr int64_t kHeartbeatIntervalMs = 250;
constexpr int64_t kPingIntervalMs = 1000;
// How long a new epoch waits for known workers: after its start, and after each arrival.
constexpr int64_t kFirstArrivalTimeoutMs = 1500;
constexpr int64_t kNextArrivalTimeoutMs = 700;
constexpr int64_t kReconnectTimeMs = 400;

}  // namespace

WorkerTable::WorkerTable(Context& context)
    : context_(context),
      awaited_ids_(context.get_state().worker_ids().begin(),
                   context.get_state().worker_ids().end()),
      last_join_ms_(context.get_time()),
      await_deadline_ms_(context.get_time() + kFirstArrivalTimeoutMs) {
  // A worker may have run tasks although the record of its arrival never became durable.
  if (std::ranges::count(context.get_state().jobs(), proto::RUNNING, &proto::JobRecord::state) !=
      0) {
    min_await_ms_ = context.get_time() + kReconnectTimeMs;
  }
}

Worker* WorkerTable::find_by_session(SessionId session_id) {
  const auto match = sessions_.find(session_id);
  return match == sessions_.end() ? nullptr : &workers_[match->second];
}

Worker* WorkerTable::find_by_id(const std::string& worker_id) {
  const auto match = indexes_.find(worker_id);
  return match == indexes_.end() ? nullptr : &workers_[match->second];
}

std::set<WorkerIndex> WorkerTable::find_surplus_workers(
    const std::function<bool(const Worker&)>& is_usable) const {
  std::set<WorkerIndex> surplus_workers;
  if (sessions_.size() < kMinLargeClusterSize) return surplus_workers;
  std::map<std::string_view, uint32_t> thread_counts;  // By host.
  for (const Worker& worker : workers_) {
    uint32_t& thread_count = thread_counts[worker.hello.host()];
    if (thread_count > 0 && thread_count >= worker.hello.host_cpu_count()) {
      surplus_workers.insert(worker.index);
    } else if (worker.is_responsive() && !worker.draining && is_usable(worker)) {
      thread_count += worker.hello.thread_count();
    }
  }
  return surplus_workers;
}

Worker& WorkerTable::connect_worker(SessionId session_id, const proto::Hello& hello) {
  const auto [entry, is_new] = indexes_.emplace(hello.worker_id(), workers_.size());
  if (is_new) workers_.push_back({entry->second, host_worker_counts_[hello.host()]++});
  Worker& worker = workers_[entry->second];
  RS_CHECK(!worker.is_connected());
  const auto& drained = context_.get_state().drained_incarnations();
  worker.draining =
      drained.contains(hello.worker_id()) && drained.at(hello.worker_id()) == hello.incarnation();
  worker.hello = hello;
  worker.hello.clear_running_attempts();
  worker.hello.clear_unacknowledged_results();
  worker.hello.clear_stored_plan_hashes();
  worker.plan_hashes = {hello.stored_plan_hashes().begin(), hello.stored_plan_hashes().end()};
  worker.heartbeat.Clear();
  worker.heartbeat.set_scratch_free_bytes(hello.scratch_free_bytes());
  worker.layout = compute_memory_layout(hello.memory_bytes(), hello.thread_count());
  worker.session_id = session_id;
  worker.suspect = false;
  last_join_ms_ = worker.last_message_ms = worker.responsive_since_ms = context_.get_time();
  sessions_[session_id] = worker.index;
  update_free_workers(worker);

  if (awaited_ids_.erase(worker.get_id()) != 0) {
    await_deadline_ms_ = std::max(await_deadline_ms_, last_join_ms_ + kNextArrivalTimeoutMs);
  } else {
    proto::LogRecord record;
    record.set_joined_worker_id(worker.get_id());
    context_.append_record(std::move(record));
  }
  proto::CoordinatorMessage message;
  message.mutable_welcome()->set_epoch(context_.get_options().epoch);
  message.mutable_welcome()->set_heartbeat_interval_ms(kHeartbeatIntervalMs + sessions_.size() / 4);
  message.mutable_welcome()->set_silence_timeout_ms(4 * kPingIntervalMs + 4 * sessions_.size());
  context_.send_message(session_id, std::move(message));
  return worker;
}

void WorkerTable::disconnect_worker(Worker& worker, bool is_reconnecting) {
  sessions_.erase(std::exchange(worker.session_id, 0));
  update_free_workers(worker);
  if (is_reconnecting) {
    awaited_ids_.insert(worker.get_id());
    await_deadline_ms_ = context_.get_time() + kFirstArrivalTimeoutMs;
    return;
  }
  proto::LogRecord record;
  record.set_departed_worker_id(worker.get_id());
  context_.append_record(std::move(record));
}

void WorkerTable::store_heartbeat(Worker& worker, const proto::Heartbeat& heartbeat) {
  worker.heartbeat = heartbeat;
  for (const proto::Heartbeat::Progress& progress : heartbeat.progress()) {
    if (!worker.attempt_ids.contains(progress.attempt_id())) continue;
    RunningAttempt& attempt = attempts_.at(progress.attempt_id());
    if (!(progress.fraction() > attempt.progress)) continue;
    attempt.progress = std::min(progress.fraction(), 1.0);
    attempt.last_progress_ms = context_.get_time();
  }
}

int64_t WorkerTable::get_suspicion_timeout_ms() const {
  // The chance that some healthy worker's heartbeat is late grows with the worker count.
  return 2000 + 2 * static_cast<int64_t>(std::max<size_t>(sessions_.size(), 128) - 128);
}

bool WorkerTable::is_majority_silent() const {
  constexpr size_t kMinLargeClusterSize = 64;
  const int64_t oldest_allowed_ms = context_.get_time() - get_suspicion_timeout_ms() / 2;
  const size_t silent_count = std::ranges::count_if(workers_, [&](const Worker& worker) {
    return worker.is_connected() && worker.last_message_ms < oldest_allowed_ms;
  });
  return sessions_.size() >= kMinLargeClusterSize && 2 * silent_count > sessions_.size();
}

void WorkerTable::restart_timeouts() {
  for (Worker& worker : workers_) {
    if (worker.is_responsive()) worker.last_message_ms = context_.get_time();
  }
  await_deadline_ms_ = std::max(await_deadline_ms_, context_.get_time() + kNextArrivalTimeoutMs);
}

void WorkerTable::send_pings() {
  if (context_.get_time() - last_ping_ms_ < kPingIntervalMs) return;
  last_ping_ms_ = context_.get_time();
  const auto message = std::make_shared<proto::CoordinatorMessage>();
  if (context_.is_log_blocked()) {
    message->set_log_blocked(true);
  } else {
    message->set_ping(true);
  }
  for (const auto& [session_id, index] : sessions_) {
    context_.add_effect(SendMessage{session_id, message});
  }
}

std::set<std::string> WorkerTable::take_overdue_worker_ids() {
  // Waiting for the first worker costs nothing, and all may still be with a replaced leader.
  if (context_.get_time() < await_deadline_ms_ || workers_.empty()) return {};
  for (const std::string& worker_id : awaited_ids_) {
    proto::LogRecord record;
    record.set_departed_worker_id(worker_id);
    overdue_sequence_ = context_.append_record(std::move(record));
  }
  return std::exchange(awaited_ids_, {});
}

std::string WorkerTable::get_next_attempt_id() const {
  return fmt::format("{}-{}", context_.get_options().epoch_id, attempt_count_ + 1);
}

const RunningAttempt& WorkerTable::start_attempt(Worker& worker, proto::Task task) {
  task.mutable_attempt()->set_attempt_id(get_next_attempt_id());
  ++attempt_count_;
  const RunningAttempt& attempt = add_attempt(worker, task.attempt());
  proto::CoordinatorMessage message;
  *message.mutable_task() = std::move(task);
  context_.send_message(worker.session_id, std::move(message));
  return attempt;
}

const RunningAttempt& WorkerTable::add_attempt(Worker& worker, const proto::Attempt& identity) {
  worker.attempt_ids.insert(identity.attempt_id());
  worker.used_slot_count += identity.kind() != proto::QUERY_TASK ? 1 : 0;
  worker.reduce_count += identity.kind() == proto::REDUCE_TASK ? 1 : 0;
  update_free_workers(worker);
  const int64_t now_ms = context_.get_time();
  return attempts_[identity.attempt_id()] = {identity, worker.index, now_ms, now_ms};
}

void WorkerTable::abort_attempt(const std::string& attempt_id) {
  RunningAttempt& attempt = attempts_.at(attempt_id);
  if (std::exchange(attempt.aborted, true)) return;
  proto::CoordinatorMessage message;
  message.set_abort_attempt_id(attempt_id);
  context_.send_message(workers_[attempt.worker_index].session_id, std::move(message));
}

std::optional<RunningAttempt> WorkerTable::remove_attempt(Worker& worker,
                                                          const std::string& attempt_id) {
  if (!worker.attempt_ids.contains(attempt_id)) return std::nullopt;
  RunningAttempt attempt = std::move(attempts_.extract(attempt_id).mapped());
  worker.attempt_ids.erase(attempt.identity.attempt_id());
  worker.used_slot_count -= attempt.identity.kind() != proto::QUERY_TASK ? 1 : 0;
  worker.reduce_count -= attempt.identity.kind() == proto::REDUCE_TASK ? 1 : 0;
  update_free_workers(worker);
  return attempt;
}

bool WorkerTable::has_reduce_attempts(const std::string& job_id) const {
  return std::ranges::any_of(attempts_, [&](const auto& entry) {
    const RunningAttempt& attempt = entry.second;
    return attempt.identity.kind() == proto::REDUCE_TASK && attempt.identity.job_id() == job_id &&
           workers_[attempt.worker_index].is_responsive();
  });
}

void WorkerTable::update_free_workers(const Worker& worker) {
  if (worker.is_connected() && worker.used_slot_count < worker.layout.slot_count) {
    free_workers_.insert(worker.index);
  } else {
    free_workers_.erase(worker.index);
  }
}

}  // namespace rangesort::scheduler
