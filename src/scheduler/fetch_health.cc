#include "scheduler/fetch_health.h"

#include <algorithm>
#include <iterator>

namespace rangesort {
namespace {

constexpr int64_t kConfirmationMs = 800;
constexpr int64_t kUnconfirmedLifetimeMs = 4000;
constexpr int64_t kConfirmedLifetimeMs = 60'000;
// Reports that arrive this soon after a holder returns describe its absence.
constexpr int64_t kReturnGraceMs = 1500;

}  // namespace

const Worker* FetchHealth::find_reportable_holder(const std::string& worker_id) {
  const Worker* holder = workers_.find_by_id(worker_id);
  const bool is_reportable = holder != nullptr && holder->is_responsive() &&
                             context_.get_time() - holder->responsive_since_ms >= kReturnGraceMs;
  return is_reportable ? holder : nullptr;
}

void FetchHealth::count_report(Reports& reports) const {
  reports.last_ms = context_.get_time();
  if (reports.first_ms == 0) reports.first_ms = reports.last_ms;
  if (reports.last_ms - reports.first_ms >= kConfirmationMs) reports.confirmed = true;
}

void FetchHealth::add_report(const Worker& reporter, const proto::FetchProblem& problem) {
  for (const std::string& worker_id : problem.unreachable_worker_ids()) {
    if (const Worker* holder = find_reportable_holder(worker_id)) {
      count_report(unreachable_[{reporter.index, holder->index}]);
    }
  }
  // If many holders seem slow, the cluster is busy, and copying their runs would add to the load.
  const size_t max_slow_count = std::max<size_t>(1, workers_.get_connected_count() / 20);
  for (const std::string& worker_id : problem.slow_worker_ids()) {
    const Worker* holder = find_reportable_holder(worker_id);
    if (holder == nullptr) continue;
    const auto confirmed_count = static_cast<size_t>(
        std::ranges::count_if(slow_, [](const auto& entry) { return entry.second.confirmed; }));
    if (confirmed_count < max_slow_count || is_degraded(holder->index)) {
      count_report(slow_[holder->index]);
    }
  }
}

void FetchHealth::mark_slow(const Worker& holder) {
  slow_[holder.index] = {context_.get_time(), context_.get_time(), true};
}

void FetchHealth::forget_worker(WorkerIndex index) {
  slow_.erase(index);
  std::erase_if(unreachable_, [&](const auto& entry) {
    return entry.first.first == index || entry.first.second == index;
  });
  degraded_.erase(index);
  isolated_.erase(index);
}

std::set<WorkerIndex> FetchHealth::update_states() {
  const auto is_expired = [&](const auto& entry) {
    return context_.get_time() - entry.second.last_ms >
           (entry.second.confirmed ? kConfirmedLifetimeMs : kUnconfirmedLifetimeMs);
  };
  std::erase_if(unreachable_, is_expired);
  std::erase_if(slow_, is_expired);

  std::map<WorkerIndex, size_t> unreachable_counts;
  for (const auto& [pair, reports] : unreachable_) {
    if (reports.confirmed) ++unreachable_counts[pair.first];
  }
  const size_t worker_count = workers_.get_connected_count();
  std::set<WorkerIndex> isolated;
  for (const auto& [reporter, count] : unreachable_counts) {
    if (count >= 2 && 2 * count > worker_count) isolated.insert(reporter);
  }
  // If most workers are isolated, none has a better view, and only copies make progress.
  if (2 * isolated.size() > worker_count) isolated.clear();

  std::set<WorkerIndex> degraded;
  for (const auto& [pair, reports] : unreachable_) {
    if (reports.confirmed && !isolated.contains(pair.first)) degraded.insert(pair.second);
  }
  for (const auto& [holder, reports] : slow_) {
    if (reports.confirmed) degraded.insert(holder);
  }
  std::set<WorkerIndex> changed;
  std::ranges::set_symmetric_difference(degraded, degraded_, std::inserter(changed, changed.end()));
  std::ranges::set_symmetric_difference(isolated, isolated_, std::inserter(changed, changed.end()));
  degraded_ = std::move(degraded);
  isolated_ = std::move(isolated);
  return changed;
}

}  // namespace rangesort
