#include "scheduler/cluster/worker_table.h"

#include <algorithm>

namespace rangesort::scheduler {
namespace {

// Fewer joins say too little about the time until the next one.
constexpr size_t kJoinBurstCount = 16;
// With this many connected workers for each absent one, no other leader has the cluster, and a
// wrong verdict repeats little work.
constexpr size_t kMinConnectedPerAbsentWorker = 9;
// The successor then has no backlog of handshakes, so a live worker is at most waiting for the lost
// leader's address, for 1 s, and for its next round.
constexpr Duration kLastArrivalTimeout{1250};

}  // namespace

WorkerTable::WorkerTable(Context& context)
    : context_(context),
      awaited_ids_(context.get_state().worker_ids().begin(),
                   context.get_state().worker_ids().end()),
      start_time_(context.get_now()),
      last_join_time_(context.get_now()),
      last_new_worker_time_(context.get_now()),
      await_deadline_(context.get_now() + kPolicy.work_loss_timeout) {
  // A worker that has returned with runs may not be in the log yet.
  if (std::ranges::count(context.get_state().jobs(), proto::RUNNING, &proto::JobRecord::state) !=
      0) {
    min_await_time_ = context.get_now() + kPolicy.min_arrival_wait;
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

bool WorkerTable::has_unroutable_address(const Worker& worker) const {
  const std::string& address = worker.hello.address();
  return (address.starts_with("127.") || address.starts_with("[::1]:") ||
          address.starts_with("localhost:")) &&
         hosts_.at(worker.hello.host()).connected_count < sessions_.size();
}

bool WorkerTable::has_recent_departure(const std::function<bool(const Worker&)>& is_ignored) const {
  return std::ranges::any_of(departure_times_, [&](const auto& entry) {
    if (context_.get_now() - entry.second >= kPolicy.shortage_timeout) return false;
    const auto index = indexes_.find(entry.first);
    return index == indexes_.end() || !is_ignored(workers_[index->second]);
  });
}

// Until join_interval, workers that started before this leader may be between two connections.
bool WorkerTable::has_join_burst_ended() const {
  const Instant now = context_.get_now();
  return recent_join_times_.size() == kJoinBurstCount &&
         now - start_time_ >= kPolicy.join_interval &&
         now - last_join_time_ >
             std::max(last_join_time_ - recent_join_times_.front(), kPolicy.tick_interval);
}

Worker& WorkerTable::connect_worker(SessionId session_id, const proto::Hello& hello) {
  Host& host = hosts_.try_emplace(hello.host(), Host{uint32_t(hosts_.size())}).first->second;
  const auto [entry, is_new] = indexes_.emplace(hello.worker_id(), workers_.size());
  if (is_new) {
    workers_.push_back({.index = entry->second, .index_on_host = host.worker_count++});
    last_new_worker_time_ = context_.get_now();
  }
  Worker& worker = workers_[entry->second];
  RS_CHECK(!worker.is_connected());
  ++host.connected_count;
  worker.host_index = host.index;
  const auto is_listed = [&](const auto& incarnations) {
    const auto entry = incarnations.find(hello.worker_id());
    return entry != incarnations.end() && entry->second == hello.incarnation();
  };
  worker.draining = is_listed(context_.get_state().drained_incarnations());
  worker.discards_runs = is_listed(context_.get_state().discarding_incarnations());
  const auto& verdicts = context_.get_state().slow_verdicts();
  const auto verdict = verdicts.find(hello.worker_id());
  worker.slow_verdict_time.reset();
  if (verdict != verdicts.end() && verdict->second.incarnation() == hello.incarnation()) {
    // The predecessor's clock may be ahead.
    worker.slow_verdict_time =
        std::min(convert_to_instant(verdict->second.unix_ms()), context_.get_now());
  }
  worker.hello = hello;
  worker.hello.clear_running_attempts();
  worker.hello.clear_unacknowledged_results();
  worker.hello.clear_stored_run_set_ids();
  worker.hello.clear_cancellations();
  worker.run_set_ids = {hello.stored_run_set_ids().begin(), hello.stored_run_set_ids().end()};
  worker.heartbeat.Clear();
  worker.heartbeat.set_scratch_free_bytes(hello.scratch_free_bytes());
  worker.heartbeat.set_other_disks_fraction(hello.other_disks_fraction());
  worker.session_id = session_id;
  worker.deletions = {};
  worker.relocated_job_ids.clear();
  worker.failed_relocations.clear();
  worker.was_told_to_exit = false;
  worker.drain_result.reset();
  last_join_time_ = worker.join_time = context_.get_now();
  recent_join_times_.push_back(last_join_time_);
  if (recent_join_times_.size() > kJoinBurstCount) recent_join_times_.pop_front();
  sessions_[session_id] = worker.index;
  departure_times_.erase(worker.get_id());

  if (awaited_ids_.erase(worker.get_id()) != 0) {
    if (are_few_absent() && !has_paused_) {
      await_deadline_ = std::max(start_time_ + kPolicy.next_arrival_timeout,
                                 context_.get_now() + kLastArrivalTimeout);
    } else {
      extend_arrival_timeout();
    }
    const auto& known_workers = context_.get_state().known_workers();
    const auto known = known_workers.find(worker.get_id());
    if (known != known_workers.end() && known->second.address() != hello.address()) {
      proto::LogRecord record;
      (*record.mutable_changed_worker_addresses())[worker.get_id()] = hello.address();
      context_.append_record(std::move(record));
    }
  } else {
    proto::LogRecord record;
    record.set_joined_worker_id(worker.get_id());
    record.set_joined_worker_address(hello.address());
    worker.join_sequence = context_.append_record(std::move(record));
  }
  proto::CoordinatorMessage message;
  message.mutable_welcome()->set_epoch(context_.get_options().epoch);
  message.mutable_welcome()->set_cluster_id(context_.get_options().cluster_id);
  message.mutable_welcome()->set_state_record(context_.get_options().state_record);
  message.mutable_welcome()->set_heartbeat_interval_ms(kPolicy.heartbeat_interval.count());
  message.mutable_welcome()->set_silence_timeout_ms(kPolicy.coordinator_silence_timeout.count());
  message.mutable_welcome()->set_retain_failed_ms(context_.get_options().retain_failed_ms);
  for (const proto::JobRecord& job : context_.get_state().jobs()) {
    if (!job.released()) message.mutable_welcome()->add_retained_run_set_ids(job.run_set_id());
  }
  context_.send_message(session_id, std::move(message));
  return worker;
}

void WorkerTable::disconnect_worker(Worker& worker, bool is_reconnecting) {
  sessions_.erase(std::exchange(worker.session_id, 0));
  --hosts_.at(worker.hello.host()).connected_count;
  departure_times_[worker.get_id()] = context_.get_now();
  if (is_reconnecting) {
    awaited_ids_.insert(worker.get_id());
    has_paused_ = true;
    await_deadline_ = context_.get_now() + kPolicy.work_loss_timeout;
    return;
  }
  log_departure(worker.get_id(), /*is_lost=*/!worker.is_drained());
}

uint64_t WorkerTable::log_departure(const std::string& worker_id, bool is_lost) {
  proto::LogRecord record;
  record.set_departed_worker_id(worker_id);
  if (is_lost) record.set_worker_loss_unix_ms(convert_to_unix_ms(context_.get_now()));
  return context_.append_record(std::move(record));
}

void WorkerTable::log_slow_verdict(Worker& worker) {
  const Instant now = context_.get_now();
  if (worker.slow_verdict_time && now - *worker.slow_verdict_time < kPolicy.exclusion_duration / 2)
    return;
  worker.slow_verdict_time = now;
  proto::LogRecord record;
  proto::SlowVerdict& verdict = (*record.mutable_slow_verdicts())[worker.get_id()];
  verdict.set_incarnation(worker.hello.incarnation());
  verdict.set_unix_ms(convert_to_unix_ms(now));
  context_.append_record(std::move(record));
}

bool WorkerTable::has_slow_verdict(const Worker& worker) const {
  return worker.slow_verdict_time &&
         context_.get_now() - *worker.slow_verdict_time < kPolicy.exclusion_duration;
}

void WorkerTable::handle_pause(Duration duration) {
  total_pause_duration_ += duration;
  extend_arrival_timeout();
}

bool WorkerTable::are_few_absent() const {
  return sessions_.size() >= kMinConnectedPerAbsentWorker * awaited_ids_.size();
}

void WorkerTable::extend_arrival_timeout() {
  await_deadline_ = std::max(await_deadline_, context_.get_now() + kPolicy.next_arrival_timeout);
}

void WorkerTable::send_pings() {
  if (context_.get_now() - last_ping_time_ < kPolicy.ping_interval) return;
  last_ping_time_ = context_.get_now();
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
  if (context_.get_now() < await_deadline_ || workers_.empty()) return {};
  for (const std::string& worker_id : awaited_ids_) {
    departure_times_[worker_id] = context_.get_now();
    const uint64_t sequence = log_departure(worker_id, /*is_lost=*/true);
    if (!are_few_absent()) overdue_sequence_ = sequence;
  }
  return std::exchange(awaited_ids_, {});
}

}  // namespace rangesort::scheduler
