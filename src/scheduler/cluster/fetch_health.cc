#include "scheduler/cluster/fetch_health.h"

#include <algorithm>
#include <iterator>

namespace rangesort::scheduler {
namespace {

constexpr int64_t kConfirmationMs = 800;
constexpr int64_t kConfirmationMsPerWorker = 25;
constexpr size_t kWorkersPerSlowHolder = 250;
constexpr int64_t kReporterLifetimeMs = 2000;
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

int64_t FetchHealth::record_report(Reports& reports) const {
  reports.last_ms = context_.get_time();
  if (reports.first_ms == 0) reports.first_ms = reports.last_ms;
  return reports.last_ms - reports.first_ms;
}

// Among thousands of reducers, some always wait seconds for a holder that is merely busy, and
// copying its runs adds to the load. A large cluster therefore needs more evidence: reports from
// many workers, or from one for a long time.
void FetchHealth::add_report(const Worker& reporter, const proto::FetchProblem& problem) {
  const size_t worker_count = workers_.get_connected_count();
  const size_t excess_count =
      worker_count - std::min(worker_count, WorkerTable::kMinLargeClusterSize);
  const auto report_delay = [&](const Worker& holder) {
    Reports& reports = slow_[holder.index];
    reports.reporter_times_ms[reporter.index] = context_.get_time();
    if (record_report(reports) < kConfirmationMs || reports.confirmed ||
        2 * reports.reporter_times_ms.size() <= excess_count)
      return;
    const size_t confirmed_count = std::ranges::count_if(slow_, [&](const auto& entry) {
      return entry.second.confirmed &&
             context_.get_time() - entry.second.first_ms < kConfirmedLifetimeMs;
    });
    reports.confirmed = confirmed_count <= worker_count / kWorkersPerSlowHolder;
    // The limit is a rate, so that holders which stay slow do not block all others.
    if (reports.confirmed) reports.first_ms = context_.get_time();
  };
  for (const std::string& worker_id : problem.unreachable_worker_ids()) {
    const Worker* holder = find_reportable_holder(worker_id);
    if (holder == nullptr) continue;
    Reports& reports = unreachable_[{reporter.index, holder->index}];
    reports.confirmed |=
        record_report(reports) >=
        kConfirmationMs + kConfirmationMsPerWorker * static_cast<int64_t>(excess_count);
    if (excess_count > 0) report_delay(*holder);
  }
  for (const std::string& worker_id : problem.slow_worker_ids()) {
    if (const Worker* holder = find_reportable_holder(worker_id)) report_delay(*holder);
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
  for (auto& [holder, reports] : slow_) {
    std::erase_if(reports.reporter_times_ms, [&](const auto& entry) {
      return context_.get_time() - entry.second > kReporterLifetimeMs;
    });
  }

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

}  // namespace rangesort::scheduler
