#include "scheduler/cluster/serving_monitor.h"

#include <algorithm>

namespace rangesort::scheduler {

void ServingMonitor::add_heartbeat(WorkerIndex index, const proto::Heartbeat& heartbeat) {
  const Sample last{context_.get_now(), heartbeat.served_bytes(),
                    Duration(heartbeat.serving_busy_ms()),
                    int64_t{heartbeat.fetching_reduce_count()} - heartbeat.merging_reduce_count()};
  Holder& holder = holders_[index];
  if (!std::exchange(holder.is_probe_late, heartbeat.is_scratch_probe_late())) {
    holder.probe_late_since = last.time;
  }
  // Another chance would only cost the next reader its timeout.
  if (holder.is_probe_late && last.time < holder.stalled_until) {
    holder.stalled_until = std::max(holder.stalled_until, last.time + kPolicy.session_timeout);
  }
  std::deque<Sample>& samples = holder.samples;
  // After a gap, the whole worker or the coordinator may have been paused, so its timeouts restart.
  // Its samples stay: if late heartbeats hid saturated holders, the others would look slow.
  if (samples.empty() || last.time - samples.back().time > kPolicy.serving_window) {
    holder.last_delivery_time = holder.last_normal_rate_time = last.time;
  } else if (last.served_bytes > samples.back().served_bytes) {
    holder.last_delivery_time = last.time;
    holder.stalled_until = {};
    record_delivery();
  }
  if (!samples.empty() && last.served_bytes > samples.back().served_bytes)
    holder.last_serving_time = last.time;
  samples.push_back(last);
  while (samples.size() > 1 && last.time - samples[1].time >= kPolicy.serving_window) {
    samples.pop_front();
  }
  const Sample& first = samples.front();
  const std::chrono::duration<double> busy_time = last.busy_time - first.busy_time;
  const Duration window = std::max(last.time - first.time, kPolicy.serving_window);
  holder.is_saturated = busy_time >= window * kPolicy.saturated_busy_fraction;
  if (!holder.is_saturated) holder.last_delivery_time = last.time;
  const uint64_t served_bytes = last.served_bytes - first.served_bytes;
  const double used_bytes = heartbeat.scratch_used_bytes();
  const double stored_bytes = used_bytes - std::exchange(holder.used_bytes, used_bytes);
  if (busy_time.count() > 0 && stored_bytes > 0) holder.writeback_bytes += stored_bytes;
  if (busy_time.count() > 0 || served_bytes > 0) {
    // Busy time is reported in whole milliseconds.
    holder.rate = served_bytes / std::max<decltype(busy_time)>(busy_time, Duration(1)).count();
  }
}

void ServingMonitor::update_health_states(const std::vector<WorkerIndex>& worker_indexes,
                                          const std::vector<WorkerIndex>& holder_indexes) {
  const Instant now = context_.get_now();
  const Instant previous_update_time = std::exchange(last_update_time_, now);
  std::vector<double> rates;
  size_t saturated_count = 0;
  size_t blocked_count = 0;
  for (const WorkerIndex index : holder_indexes) {
    const Holder& holder = holders_[index];
    rates.push_back(holder.rate);
    saturated_count += holder.is_saturated ? 1 : 0;
    blocked_count += holder.is_saturated && holder.rate == 0 ? 1 : 0;
  }
  is_delaying_reducers_ = false;
  has_several_workers_ = worker_indexes.size() > 1;
  if (rates.empty()) return;
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  // An idle disk shows no symptom to reducers, so its worker probes it.
  size_t late_probe_count = 0;
  int64_t fetching_surplus = 0;
  for (const WorkerIndex index : worker_indexes) {
    const Holder& holder = holders_[index];
    late_probe_count += holder.is_probe_late ? 1 : 0;
    for (const Sample& sample : holder.samples) fetching_surplus += sample.fetching_surplus;
  }
  stall_timer_.set_widespread(is_majority(blocked_count, holder_indexes.size()) ||
                              is_majority(late_probe_count, worker_indexes.size()));
  // Otherwise replacing any one holder would gain little.
  const bool can_limit_job = fetching_surplus > 0 && has_several_workers_ &&
                             !stall_timer_.is_widespread() &&
                             !is_majority(saturated_count, holder_indexes.size());

  for (const WorkerIndex index : holder_indexes) {
    Holder& holder = holders_[index];
    const Instant comparison_time = std::exchange(holder.last_comparison_time, now);
    const std::chrono::duration<double> interval = now - comparison_time;
    // It held no run meanwhile, or the coordinator was paused, so it was not compared.
    if (comparison_time != previous_update_time || interval > kPolicy.max_tick_gap)
      holder.last_normal_rate_time = now;
    if (interval > kPolicy.serving_window) holder.last_delivery_time = now;
    holder.writeback_bytes = std::max(holder.writeback_bytes - *median * interval.count(), 0.0);
    const bool is_behind = holder.is_saturated &&
                           (holder.rate == 0 || holder.rate * kPolicy.slow_rate_factor < *median);
    if (!is_behind || !can_limit_job || holder.writeback_bytes > 0)
      holder.last_normal_rate_time = now;
    const uint64_t served_bytes = holder.samples.empty() ? 0 : holder.samples.back().served_bytes;
    const std::chrono::duration<double> behind_time = now - holder.last_normal_rate_time;
    if (behind_time <= kPolicy.tick_interval) holder.last_normal_rate_bytes = served_bytes;
    holder.is_behind = is_behind && holder.last_normal_rate_time < now;
    if (!is_behind) continue;
    // The window that showed it behind counts too, and must not overlap a general stall.
    const Duration duration =
        stall_timer_.get_elapsed_time(holder.last_normal_rate_time - kPolicy.serving_window);
    if (is_slowness_confirmed(holder, duration) && is_slower_than_most(holder, holder_indexes) &&
        (holder.rate > 0 || try_attribute_stall(holder.last_delivery_time))) {
      mark_slow(holder,
                {(served_bytes - holder.last_normal_rate_bytes) / behind_time.count(), duration});
    }
    report_delay(index, holder.last_delivery_time, /*is_stall=*/true);
    is_delaying_reducers_ |= fetching_surplus > 0 && !is_stalled(index);
  }
}

// The holder may have recovered since its last heartbeat, or within the interval before it, which
// the window hides.
bool ServingMonitor::is_slowness_confirmed(const Holder& holder, Duration duration) const {
  if (holder.samples.size() < 2 || !has_recent_heartbeat(holder)) return false;
  const Sample& last = holder.samples.back();
  const Sample& previous = holder.samples.end()[-2];
  const bool is_still_busy = last.busy_time - previous.busy_time >=
                             (last.time - previous.time) * kPolicy.saturated_busy_fraction;
  const Duration unconfirmed_time = context_.get_now() - (is_still_busy ? last : previous).time;
  return duration - unconfirmed_time > kPolicy.serving_window + kPolicy.slow_confirmation_time;
}

// Idle holders keep their last rates, although their disks may have become as slow since. So only
// those count that have served since the window that showed `holder` behind.
bool ServingMonitor::is_slower_than_most(const Holder& holder,
                                         const std::vector<WorkerIndex>& holder_indexes) const {
  const Instant start_time = holder.last_normal_rate_time - kPolicy.serving_window;
  if (is_probe_overdue(holder) ||
      context_.get_now() - start_time > kPolicy.widespread_fault_timeout) {
    return true;
  }
  size_t comparable_count = 0;
  size_t faster_count = 0;
  for (const WorkerIndex index : holder_indexes) {
    const Holder& other = get_holder(index);
    if (reads_store(holder) && !reads_store(other)) continue;
    ++comparable_count;
    faster_count +=
        other.last_serving_time > start_time && other.rate > holder.rate * kPolicy.slow_rate_factor;
  }
  return 2 * faster_count >= comparable_count;
}

bool ServingMonitor::reads_store(const Holder& holder) const {
  return context_.get_now() - holder.store_read_time <= kPolicy.max_tick_gap;
}

// A probe is late after serving_window, so this is as long as it takes to be found slow.
bool ServingMonitor::is_probe_overdue(const Holder& holder) const {
  return holder.is_probe_late &&
         context_.get_now() - holder.probe_late_since >= kPolicy.slow_confirmation_time &&
         has_recent_heartbeat(holder);
}

void ServingMonitor::report_delay(WorkerIndex index, Instant start_time, bool is_stall) {
  const Duration timeout =
      is_stall ? kPolicy.progress_timeout : kPolicy.serving_window + kPolicy.slow_confirmation_time;
  Holder& holder = holders_[index];
  // The network or a backlog of writes may also delay a query, but the disk then answers its probe.
  // Reducers ask only some holders at a time, so each would otherwise start that timeout again.
  const bool has_outlasted_widespread_fault =
      holder.is_probe_late &&
      context_.get_now() - holder.probe_late_since > kPolicy.widespread_fault_timeout;
  const Duration delay = has_outlasted_widespread_fault ? context_.get_now() - start_time
                                                        : stall_timer_.get_elapsed_time(start_time);
  if (delay <= timeout || !(is_stall || (is_probe_overdue(holder) && has_several_workers_)) ||
      !(try_attribute_stall(start_time) || has_outlasted_widespread_fault)) {
    return;
  }
  if (!is_stall) return mark_slow(holder, {.duration = context_.get_now() - start_time});
  holder.stalled_until = context_.get_now() + kPolicy.exclusion_duration;
}

// Otherwise the holder may have recovered since.
bool ServingMonitor::has_recent_heartbeat(const Holder& holder) const {
  return context_.get_now() - holder.samples.back().time < kPolicy.recovery_period;
}

void ServingMonitor::mark_slow(Holder& holder, Slowness slowness) {
  holder.slowness = slowness;
  holder.slow_until = context_.get_now() + kPolicy.heartbeat_interval;  // Each tick renews it.
  holder.late_until = context_.get_now() + kPolicy.exclusion_duration;
}

// If the holders that took over the runs of a stalled one deliver nothing either, moving those runs
// again would not help. A probe misses such a stall if a cache answers it.
bool ServingMonitor::try_attribute_stall(Instant start_time) {
  const Instant now = context_.get_now();
  if (!unconfirmed_stall_time_) unconfirmed_stall_time_ = now;
  return start_time < *unconfirmed_stall_time_ ||
         now - start_time > kPolicy.widespread_fault_timeout;
}

const ServingMonitor::Holder& ServingMonitor::get_holder(WorkerIndex index) const {
  static const Holder kUnknown{};
  const auto match = holders_.find(index);
  return match == holders_.end() ? kUnknown : match->second;
}

std::optional<ServingMonitor::Slowness> ServingMonitor::get_slowness(WorkerIndex index) const {
  const Holder& holder = get_holder(index);
  return context_.get_now() < holder.slow_until ? std::optional(holder.slowness) : std::nullopt;
}

bool ServingMonitor::is_probe_hung(WorkerIndex index) const {
  const Holder& holder = get_holder(index);
  return holder.is_probe_late &&
         context_.get_now() - holder.probe_late_since > kPolicy.progress_timeout;
}

bool ServingMonitor::is_disk_unresponsive(WorkerIndex index) const {
  return is_stalled(index) && is_probe_hung(index) &&
         context_.get_now() - get_holder(index).probe_late_since > kPolicy.hang_timeout;
}

bool ServingMonitor::is_delivering(WorkerIndex index) const {
  const std::deque<Sample>& samples = get_holder(index).samples;
  return !samples.empty() && samples.back().served_bytes > samples.front().served_bytes &&
         context_.get_now() - samples.back().time < kPolicy.serving_window;
}

}  // namespace rangesort::scheduler
