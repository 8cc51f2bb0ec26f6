#include "scheduler/cluster/link_monitor.h"

#include <algorithm>
#include <vector>

namespace rangesort::scheduler {

void LinkMonitor::add_report(WorkerIndex reducer, WorkerIndex holder, bool is_holder_silent) {
  if (reducer == holder) return;
  Reports& reports = reports_[{reducer, holder}];
  if (!is_current(reports)) reports.first_time = context_.get_now();
  reports.last_time = context_.get_now();
  reports.is_holder_silent = is_holder_silent;
  reports.is_holder_cleared = false;
}

void LinkMonitor::remove_worker(WorkerIndex index) {
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.first.first == index || entry.first.second == index;
  });
  isolated_reducers_.erase(index);
  cut_off_reducers_.erase(index);
  unreachable_since_.erase(index);
  unavailable_holders_.erase(index);
}

void LinkMonitor::handle_reduce_success(Instant start_time) {
  std::set<WorkerIndex> reported_holders;
  for (const auto& [ends, reports] : reports_) reported_holders.insert(ends.second);
  for (auto& [ends, reports] : reports_) {
    const auto [reducer, holder] = ends;
    // Failures in both directions together show the sides of a partition.
    if (reported_holders.contains(reducer)) continue;
    reports.is_holder_cleared |= reports.last_time < start_time && is_isolated(reducer) &&
                                 !is_unreachable(holder) && !is_unavailable(holder);
  }
}

bool LinkMonitor::is_current(const Reports& reports) const {
  return context_.get_now() - reports.last_time <= context_.get_policy().report_lifetime;
}

void LinkMonitor::update_verdicts(size_t worker_count, size_t holder_count) {
  const FailurePolicy& policy = context_.get_policy();
  const Instant now = context_.get_now();
  if (now - last_update_time_ < policy.blame_interval) return;
  last_update_time_ = now;
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.second.is_retained ? now - entry.second.last_time > policy.verdict_lifetime
                                    : !is_current(entry.second);
  });
  if (std::optional<Blame> blame = find_blame(worker_count)) {
    for (const auto& [ends, reports] : reports_) {
      if (reports.is_holder_cleared) blame->reducers.insert(ends.first);
    }
    apply_blame(*blame, worker_count, holder_count);
  } else {
    unreachable_since_.clear();
  }
}

std::optional<Blame> LinkMonitor::find_blame(size_t worker_count) {
  std::vector<FailedConnection> connections;
  std::map<WorkerIndex, size_t> failure_counts;
  Duration longest_duration{};
  for (const auto& [ends, reports] : reports_) {
    if (reports.is_holder_cleared) continue;
    longest_duration = std::max(longest_duration, reports.last_time - reports.first_time);
    connections.push_back({ends.first, ends.second});
    ++failure_counts[ends.first];
    ++failure_counts[ends.second];
  }
  Blame blame = assign_blame(connections);
  // One broken link costs no run, unless no third worker takes over the ranges of its two ends.
  if (failure_counts.size() == 2 && worker_count > 2 &&
      longest_duration < context_.get_policy().widespread_fault_timeout) {
    widespread_since_.reset();
    return blame;
  }
  if (2 * blame.count_workers() > worker_count && !connections.empty()) {
    // A partition makes both sides look isolated. Keep the side of the best-connected worker.
    const auto best = std::ranges::min_element(failure_counts, {},
                                               [](const auto& entry) { return entry.second; });
    blame = assign_blame(connections, best->first);
  }
  if (2 * blame.count_workers() <= worker_count) {
    widespread_since_.reset();
    return blame;
  }
  if (!widespread_since_) widespread_since_ = context_.get_now();
  if (context_.get_now() - *widespread_since_ < context_.get_policy().widespread_fault_timeout) {
    return std::nullopt;
  }
  return blame;
}

void LinkMonitor::apply_blame(const Blame& blame, size_t worker_count, size_t holder_count) {
  const FailurePolicy& policy = context_.get_policy();
  const Instant now = context_.get_now();
  std::map<WorkerIndex, Instant> unreachable_since;
  std::map<WorkerIndex, size_t> failed_holder_counts;
  const auto is_unblamed_in = [](const std::set<WorkerIndex>& blamed) {
    return [&blamed](WorkerIndex index) { return !blamed.contains(index); };
  };
  std::erase_if(isolated_reducers_, is_unblamed_in(blame.reducers));
  std::erase_if(cut_off_reducers_, is_unblamed_in(blame.reducers));
  std::erase_if(unavailable_holders_, is_unblamed_in(blame.holders));
  std::map<WorkerIndex, size_t> reporter_counts;
  std::set<WorkerIndex> persistently_failing_holders;
  for (const auto& [ends, reports] : reports_) {
    ++reporter_counts[ends.second];
    if (reports.last_time - reports.first_time >= policy.busy_holder_timeout) {
      persistently_failing_holders.insert(ends.second);
    }
  }
  for (const auto& [ends, reports] : reports_) {
    const auto [reducer, holder] = ends;
    if (!is_current(reports)) continue;
    const Duration duration = reports.last_time - reports.first_time;
    const bool may_be_load = !persistently_failing_holders.contains(holder) &&
                             2 * reporter_counts[holder] < worker_count &&
                             serving_.is_delivering(holder);
    if (blame.holders.contains(holder)) {
      if (may_be_load) continue;
      const Instant start_time = unreachable_since_.try_emplace(holder, now).first->second;
      unreachable_since[holder] = start_time;
      // Brief failures of changing reducers do not add up.
      if (std::min(duration, reports.last_time - start_time) >= policy.work_loss_timeout) {
        unavailable_holders_.insert(holder);
      }
    } else if (!reports.is_holder_silent && duration >= policy.isolation_timeout) {
      const size_t failed_count = ++failed_holder_counts[reducer];
      if (failed_count > 1 && 2 * failed_count >= holder_count) cut_off_reducers_.insert(reducer);
      if (!may_be_load || is_cut_off(reducer)) isolated_reducers_.insert(reducer);
    }
  }
  unreachable_since_ = std::move(unreachable_since);
  for (auto& [ends, reports] : reports_) {
    reports.is_retained |= is_isolated(ends.first) || is_unavailable(ends.second);
  }
}

}  // namespace rangesort::scheduler
