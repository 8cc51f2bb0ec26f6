#include "scheduler/jobs/loss_forecast.h"

#include <algorithm>

#include "scheduler/jobs/status_builder.h"

namespace rangesort::scheduler {
namespace {

// The workers of a host or a rack leave within this time, and one such loss predicts no other.
constexpr Duration kMinLossInterval = std::chrono::seconds(1);
// Keeps two early losses in a large cluster from being multiplied without bound.
constexpr double kMinProgress = 0.1;
// Uploads send every run once, and a loss reads its share of the input again while all reducers
// wait. See journal/run-storage.md.
constexpr double kHeavyLossFraction = 0.5;
constexpr ptrdiff_t kMinConfirmedLossCount = 4;

}  // namespace

void LossForecast::record_worker(Instant now, WorkerIndex index, bool is_lost) {
  if (is_lost) {
    loss_times_.try_emplace(index, now);
  } else {
    loss_times_.erase(index);
  }
}

bool LossForecast::expects_heavy_loss(const proto::JobRecord& job, const Cluster& cluster) const {
  if (loss_times_.empty()) return false;
  const auto [first, last] =
      std::ranges::minmax_element(loss_times_, {}, [](const auto& entry) { return entry.second; });
  if (last->second - first->second < kMinLossInterval) return false;
  const double progress = std::max(compute_job_progress(job), kMinProgress);
  const size_t present_count =
      std::ranges::count_if(cluster.workers.get_workers(), [&](const Worker& worker) {
        return worker.is_connected() && !loss_times_.contains(worker.index);
      });
  return loss_times_.size() * (1 - progress) / progress >= kHeavyLossFraction * present_count;
}

bool LossForecast::has_confirmed_losses(const Cluster& cluster) const {
  return std::ranges::count_if(loss_times_, [&](const auto& entry) {
           return cluster.health.get_health(entry.first).attempts == Availability::kLost;
         }) >= kMinConfirmedLossCount;
}

}  // namespace rangesort::scheduler
