#include "scheduler/cluster/link_monitor.h"

#include <algorithm>
#include <set>

namespace rangesort::scheduler {

void LinkMonitor::add_report(WorkerIndex reducer, WorkerIndex holder) {
  if (reducer == holder) return;
  Reports& reports = reports_[{reducer, holder}];
  if (!is_current(reports)) reports.first_time = context_.get_now();
  reports.last_time = context_.get_now();
  reports.is_new = true;
}

void LinkMonitor::remove_worker(WorkerIndex index) {
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.first.first == index || entry.first.second == index;
  });
  states_.erase(index);
  brief_failure_times_.erase(index);
}

void LinkMonitor::handle_reduce_success(Instant start_time) {
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.second.last_time < start_time && !entry.second.is_holder_at_fault;
  });
}

LinkMonitor::State LinkMonitor::get_state(WorkerIndex index) const {
  const auto match = states_.find(index);
  return match == states_.end() ? State() : match->second;
}

bool LinkMonitor::is_current(const Reports& reports) const {
  return context_.get_now() - reports.last_time <= kPolicy.report_lifetime;
}

Duration LinkMonitor::get_duration(const Reports& reports) const {
  return timer_.get_elapsed_time(reports.first_time) - (context_.get_now() - reports.last_time);
}

std::map<WorkerIndex, LinkMonitor::Peers> LinkMonitor::attribute_failures(size_t worker_count) {
  std::map<WorkerIndex, Peers> peers_by_holder;
  std::map<WorkerIndex, Peers> peers_by_reducer;
  for (const auto& [ends, reports] : reports_) {
    const auto add_peer = [duration = get_duration(reports)](Peers& peers, WorkerIndex index) {
      peers = {peers.count + 1, std::min(peers.lowest_index, index),
               std::max(peers.longest_duration, duration)};
    };
    add_peer(peers_by_holder[ends.second], ends.first);
    add_peer(peers_by_reducer[ends.first], ends.second);
  }
  // By holder. A reducer that is in more failed connections is no evidence against it.
  std::map<WorkerIndex, size_t> evidence_counts;
  for (const auto& [ends, reports] : reports_) {
    evidence_counts[ends.second] +=
        peers_by_reducer[ends.first].count <= peers_by_holder[ends.second].count;
  }
  for (auto& [ends, reports] : reports_) {
    // Once a holder is replaced, its reports expire one by one, and the last is no tie.
    if (!std::exchange(reports.is_new, false) && reports.is_holder_at_fault && is_current(reports))
      continue;
    Peers reducers = peers_by_holder[ends.second];
    reducers.count = evidence_counts[ends.second];
    const Peers& holders = peers_by_reducer[ends.first];
    // A tie goes against the reducer, whose ranges are cheaper to move than a holder's runs. In a
    // partition that leaves no reducer, so the side with the lowest index is kept.
    const bool has_no_third_worker =
        worker_count <= 2 || get_duration(reports) > kPolicy.widespread_fault_timeout;
    const bool is_partition =
        reducers.count > 1 || (has_no_third_worker && reports_.contains({ends.second, ends.first}));
    reports.is_holder_at_fault = reducers.count == holders.count
                                     ? is_partition && reducers.lowest_index < holders.lowest_index
                                     : reducers.count > holders.count;
  }
  return peers_by_holder;
}

void LinkMonitor::remove_expired_reports() {
  const Instant now = context_.get_now();
  std::erase_if(reports_, [&](const auto& entry) {
    const auto& [ends, reports] = entry;
    if (reports.has_isolated_reducer) return now - reports.last_time > kPolicy.exclusion_duration;
    if (is_current(reports)) return false;
    const WorkerIndex index = reports.is_holder_at_fault ? ends.second : ends.first;
    const State state = get_state(index);
    if (now >= std::max({state.isolated_until, state.unreachable_until, state.unavailable_until}))
      brief_failure_times_[index] = now;
    return true;
  });
  std::erase_if(brief_failure_times_,
                [&](const auto& entry) { return now - entry.second > kPolicy.gap_lifetime; });
}

void LinkMonitor::update_health_states(size_t worker_count, size_t holder_count,
                                       size_t reducer_count) {
  const Instant now = context_.get_now();
  if (now - last_update_time_ < kPolicy.attribution_interval) return;
  last_update_time_ = now;
  remove_expired_reports();
  peers_by_holder_ = attribute_failures(worker_count);
  std::set<WorkerIndex> failing_holders;
  for (const auto& [ends, reports] : reports_) {
    if (reports.is_holder_at_fault && is_current(reports)) failing_holders.insert(ends.second);
  }
  // Packet loss fails few connections at a time, but those of every worker in turn.
  is_failure_widespread_ =
      is_majority(failing_holders.size(), count_comparable_workers(holder_count, worker_count));
  timer_.set_widespread(
      is_failure_widespread_ ||
      is_majority(brief_failure_times_.size(),
                  count_comparable_workers(std::max(holder_count, reducer_count), worker_count)));
  for (const WorkerIndex index : failing_holders) {
    State& holder = states_[index];
    if (now >= holder.attributed_until) holder.attributed_since = now;
    holder.attributed_until = now + kPolicy.report_lifetime;
  }

  std::map<WorkerIndex, size_t> failure_counts;  // By reducer.
  for (auto& [ends, reports] : reports_) {
    const Peers& reducers = peers_by_holder_.at(ends.second);
    const bool is_holder_busy =
        !is_majority(reducers.count, reducer_count) && serving_.is_delivering(ends.second);
    const bool is_confirmed =
        reducers.longest_duration >=
        (is_holder_busy ? kPolicy.busy_holder_timeout : kPolicy.link_confirmation_time);
    const Duration duration = get_duration(reports);
    const auto extend_exclusion = [&, time = reports.last_time](Instant& end_time) {
      end_time = std::max(end_time, time + kPolicy.exclusion_duration);
    };
    State& reducer = states_[ends.first];
    State& holder = states_[ends.second];
    if (reports.is_holder_at_fault) {
      if (!is_confirmed || !failing_holders.contains(ends.second)) continue;
      if (now >= reducer.partitioned_until && !failure_counts.contains(ends.first))
        reducer.isolated_until = {};
      holder.unreachable_until = now + 2 * kPolicy.attribution_interval;
      // Brief failures of changing reducers do not add up.
      if (std::min(duration, reports.last_time - holder.attributed_since) >=
          kPolicy.work_loss_timeout) {
        extend_exclusion(holder.unavailable_until);
      }
    } else if (is_current(reports) && duration >= kPolicy.link_confirmation_time) {
      const size_t failure_count = ++failure_counts[ends.first];
      if (failure_count > 1 && 2 * failure_count >= holder_count)
        extend_exclusion(reducer.partitioned_until);
      if (!is_confirmed && now >= reducer.partitioned_until) continue;
      extend_exclusion(reducer.isolated_until);
      reports.has_isolated_reducer = true;
    }
  }
}

}  // namespace rangesort::scheduler
