#include "scheduler/cluster/worker_health.h"

#include <algorithm>

namespace rangesort::scheduler {

Duration WorkerHealth::get_silence(WorkerIndex index) const {
  return context_.get_now() - records_[index].last_message_time;
}

bool WorkerHealth::is_silence_a_loss() const {
  const Instant now = context_.get_now();
  return now - loss_expectation_time_ <= kPolicy.max_tick_gap &&
         now - last_return_time_ > kPolicy.gap_lifetime && !is_lateness_widespread_;
}

Duration WorkerHealth::get_suspicion_timeout() const {
  if (is_lateness_widespread_) return kPolicy.max_suspicion_timeout;
  // No healthy worker seems silent for longer, even after a pause of the coordinator.
  const Duration min_timeout = is_silence_a_loss()
                                   ? kPolicy.heartbeat_interval + kPolicy.max_tick_gap
                                   : kPolicy.min_suspicion_timeout;
  return std::clamp(longest_gap_ * kPolicy.suspicion_gap_factor, min_timeout,
                    kPolicy.max_suspicion_timeout);
}

bool WorkerHealth::is_late(Duration gap) const {
  return gap > kPolicy.heartbeat_interval * kPolicy.late_heartbeat_factor;
}

// Reruns of lost runs continue until the worker has recovered.
void WorkerHealth::Record::clear_risk() {
  if (!silence_start_time || availability_by_silence == Availability::kAtRisk)
    availability_by_silence = Availability::kAvailable;
}

void WorkerHealth::handle_connected(const Worker& worker) {
  const Instant now = context_.get_now();
  records_.resize(workers_.get_workers().size());
  Record& record = records_[worker.index];
  if (std::exchange(record.incarnation, worker.hello.incarnation()) != worker.hello.incarnation()) {
    record.silence_start_time.reset();
  }
  // A worker that runs only briefly also reconnects each time, so a suspect one stays so.
  record.last_message_time = record.responsive_since = now;
  record.clear_risk();
  record.health = compute_health(worker.index);
}

void WorkerHealth::handle_disconnected(const Worker& worker) {
  links_.remove_worker(worker.index);
  serving_.remove_worker(worker.index);
  records_[worker.index].health = {};
}

std::optional<WorkerHealth::Change> WorkerHealth::handle_message(
    const Worker& worker, const proto::WorkerMessage& message) {
  const Instant now = context_.get_now();
  Record& record = records_[worker.index];
  const Duration gap = now - std::exchange(record.last_message_time, now);
  if (is_late(gap)) record.last_late_time = now;
  if (gap > get_suspicion_timeout()) {
    record.responsive_since = now;
  } else if (gap >= longest_gap_ || now - longest_gap_time_ > kPolicy.gap_lifetime) {
    longest_gap_ = gap;
    longest_gap_time_ = now;
  }
  if (message.has_heartbeat()) serving_.add_heartbeat(worker.index, message.heartbeat());
  if (record.silence_start_time) {
    last_return_time_ = now;
    if (now - record.responsive_since >= kPolicy.recovery_period) record.silence_start_time.reset();
    record.clear_risk();
    return update_state(worker.index);
  }
  for (const std::string& worker_id : message.fetch_problem().unreachable_worker_ids()) {
    const Worker* holder = workers_.find_by_id(worker_id);
    // Otherwise the holder's silence explains the report.
    if (holder != nullptr && get_health(holder->index).is_responsive() &&
        get_silence(holder->index) <= kPolicy.min_suspicion_timeout) {
      links_.add_report(worker.index, holder->index);
    }
  }
  return std::nullopt;
}

void WorkerHealth::restart_timeouts() {
  // A suspect worker stays so, but its messages may be waiting to be read.
  silence_timer_.set_widespread(true);
  for (Record& record : records_) {
    if (!record.health.is_responsive()) continue;
    record.last_message_time = record.responsive_since = context_.get_now();
  }
}

void WorkerHealth::update_silence() {
  const Instant now = context_.get_now();
  size_t late_count = 0;
  size_t available_count = 0;
  size_t silent_count = 0;
  for (const Worker& worker : workers_.get_workers()) {
    if (!worker.is_connected()) continue;
    const Record& record = records_[worker.index];
    const Duration silence = get_silence(worker.index);
    // Under frequent silent losses, most sessions are those of dead workers.
    if (record.availability_by_silence != Availability::kAvailable) continue;
    late_count += now - record.last_late_time < kPolicy.max_suspicion_timeout || is_late(silence);
    ++available_count;
    silent_count += 2 * silence > get_suspicion_timeout();
  }
  is_lateness_widespread_ = is_majority(late_count, available_count);
  silence_timer_.set_widespread(is_majority(silent_count, available_count));
  const Duration suspicion_timeout = get_suspicion_timeout();
  const Duration loss_timeout = is_silence_a_loss()
                                    ? suspicion_timeout
                                    : kPolicy.work_loss_timeout * suspicion_timeout.count() /
                                          kPolicy.min_suspicion_timeout.count();
  for (Record& record : records_) {
    if (record.health.state == HealthState::kDisconnected) continue;
    const Duration silence = now - record.last_message_time;
    if (silence > suspicion_timeout && !record.silence_start_time)
      record.silence_start_time = record.last_message_time;
    if (!record.silence_start_time || !is_late(silence)) continue;
    const Duration elapsed_time = silence_timer_.get_elapsed_time(*record.silence_start_time);
    const Availability availability = elapsed_time > loss_timeout        ? Availability::kLost
                                      : elapsed_time > suspicion_timeout ? Availability::kAtRisk
                                                                         : Availability::kAvailable;
    record.availability_by_silence = std::max(record.availability_by_silence, availability);
  }
}

void WorkerHealth::update_degraded_hosts() {
  degraded_host_indexes_.clear();
  for (const Worker& worker : workers_.get_workers()) {
    const Health& health = get_health(worker.index);
    if (health.state >= HealthState::kSlow && health.is_responsive())
      degraded_host_indexes_.insert(worker.host_index);
  }
  size_t responsive_count = 0;
  size_t affected_count = 0;
  for (const Worker& worker : workers_.get_workers()) {
    if (!get_health(worker.index).is_responsive()) continue;
    ++responsive_count;
    affected_count += is_host_degraded(worker.host_index);
  }
  if (is_majority(affected_count, responsive_count)) degraded_host_indexes_.clear();
}

Health WorkerHealth::compute_health(WorkerIndex index) const {
  if (!workers_.get_worker(index).is_connected()) return {};
  const Instant now = context_.get_now();
  const Record& record = records_[index];
  const LinkMonitor::State link = links_.get_state(index);
  Health health{HealthState::kHealthy, record.availability_by_silence,
                record.availability_by_silence, now < link.isolated_until,
                now < link.partitioned_until};
  const auto apply_state = [&](bool applies, HealthState state, Availability runs) {
    if (!applies) return;
    health.state = std::max(health.state, state);
    health.runs = std::max(health.runs, runs);
  };
  using enum Availability;
  apply_state(now < record.slow_until, HealthState::kSlow, kAvailable);
  apply_state(serving_.is_late(index) || workers_.has_slow_verdict(workers_.get_worker(index)),
              HealthState::kSlow, kAtRisk);
  apply_state(health.is_isolated, HealthState::kIsolated, kAvailable);
  apply_state(now < link.unreachable_until, HealthState::kUnreachable, kAtRisk);
  apply_state(now < link.unavailable_until, HealthState::kUnreachable, kLost);
  apply_state(serving_.is_stalled(index), HealthState::kStalled, kLost);
  apply_state(record.silence_start_time.has_value(), HealthState::kSuspect, kAvailable);
  return health;
}

std::optional<WorkerHealth::Change> WorkerHealth::update_state(WorkerIndex index) {
  const Health health = compute_health(index);
  const Health previous = std::exchange(records_[index].health, health);
  if (health == previous) return std::nullopt;
  if (previous.is_responsive() && !health.is_responsive()) links_.remove_worker(index);
  return Change{index, previous};
}

std::vector<WorkerHealth::Change> WorkerHealth::update_states(
    const std::function<bool(WorkerIndex)>& holds_runs) {
  update_silence();
  std::vector<WorkerIndex> responsive_indexes;
  std::vector<WorkerIndex> holder_indexes;
  size_t reducer_count = 0;
  for (WorkerIndex index = 0; index < records_.size(); ++index) {
    if (!get_health(index).is_responsive()) continue;
    responsive_indexes.push_back(index);
    if (holds_runs(index)) holder_indexes.push_back(index);
    const proto::Heartbeat& heartbeat = workers_.get_worker(index).heartbeat;
    reducer_count += heartbeat.fetching_reduce_count() + heartbeat.merging_reduce_count() > 0;
  }
  links_.update_health_states(responsive_indexes.size(), holder_indexes.size(), reducer_count);
  serving_.update_health_states(responsive_indexes, holder_indexes);
  std::vector<Change> changes;
  for (WorkerIndex index = 0; index < records_.size(); ++index) {
    if (serving_.get_slowness(index)) workers_.log_slow_verdict(workers_.get_worker(index));
    if (const std::optional<Change> change = update_state(index)) changes.push_back(*change);
  }
  update_degraded_hosts();
  return changes;
}

void WorkerHealth::mark_slow(WorkerIndex index, Duration duration) {
  records_[index].slow_until = std::max(records_[index].slow_until, context_.get_now() + duration);
}

void WorkerHealth::record_success(WorkerIndex index, proto::TaskKind kind, Instant start_time) {
  records_[index].histories[kind] = {.has_succeeded = true};
  if (kind == proto::REDUCE_TASK) links_.handle_reduce_success(start_time);
}

void WorkerHealth::record_failure(WorkerIndex index, proto::TaskKind kind,
                                  const proto::TaskFailure& failure) {
  const Instant now = context_.get_now();
  TaskHistory& history = records_[index].histories[kind];
  Duration delay = kPolicy.min_retry_delay;
  for (uint32_t count = history.consecutive_failure_count++;
       count > 0 && delay < kPolicy.max_retry_delay; --count) {
    delay *= 2;
  }
  history.retry_time = now + std::min(delay, kPolicy.max_retry_delay);
  history.last_error = failure.message();
  if (failure.cause() != proto::TaskFailure::STORAGE_UNAVAILABLE)
    ++history.non_outage_failure_count;
  // Only this worker may be cut off from storage, so the next attempt prefers another one.
  if (history.consecutive_failure_count >= kPolicy.max_consecutive_failures ||
      failure.cause() == proto::TaskFailure::STORAGE_UNAVAILABLE) {
    history.avoided_until = now + kPolicy.failure_penalty;
  }
}

void WorkerHealth::clear_histories(proto::TaskKind kind) {
  for (Record& record : records_) record.histories[kind] = {};
}

std::string WorkerHealth::describe_problem(WorkerIndex index) const {
  const Worker& worker = workers_.get_worker(index);
  if (worker.is_connected() && workers_.has_unroutable_address(worker)) {
    return fmt::format(
        "it advertises the loopback address={}, which workers of other hosts cannot reach: set "
        "--listen or --advertise",
        worker.hello.address());
  }
  switch (get_health(index).state) {
    case HealthState::kHealthy:
    case HealthState::kDisconnected:
      return {};
    case HealthState::kSlow:
      return "it is far slower than the other workers";
    case HealthState::kIsolated:
      return "it cannot reach workers that the others reach";
    case HealthState::kUnreachable:
      return fmt::format("other workers cannot reach its address={}", worker.hello.address());
    case HealthState::kStalled:
      return "it delivers no runs; its scratch disk may be stalled";
    case HealthState::kSuspect:
      return "its heartbeats are late";
  }
  return {};
}

}  // namespace rangesort::scheduler
