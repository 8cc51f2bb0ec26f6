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

void LossForecast::record_worker(Instant now, const proto::JobRecord& job, WorkerIndex index,
                                 bool is_lost) {
  if (is_lost) {
    losses_.try_emplace(index, Loss{now, compute_job_progress(job)});
  } else {
    losses_.erase(index);
  }
}

LossForecast::Outlook LossForecast::compute_outlook(const proto::JobRecord& job,
                                                    const Cluster& cluster) const {
  if (losses_.empty()) return {};
  const Loss& first = std::ranges::min_element(losses_, {}, [](const auto& entry) {
                        return entry.second.time;
                      })->second;
  const double later_count = std::ranges::count_if(losses_, [&](const auto& entry) {
    return entry.second.time - first.time >= kMinLossInterval;
  });
  if (later_count == 0) return {};
  const double progress = std::max(compute_job_progress(job), kMinProgress);
  const double lost_count = losses_.size();
  const double present_count =
      std::ranges::count_if(cluster.workers.get_workers(), [&](const Worker& worker) {
        return worker.is_connected() && !losses_.contains(worker.index);
      });
  // Both are losses in a whole job. A wave of preemptions may begin at any time.
  const double mean_rate = lost_count / progress;
  const double recent_rate = later_count / std::max(progress - first.progress, kMinProgress);
  const double total_count = lost_count + std::max(mean_rate, recent_rate) * (1 - progress);
  return {.has_high_rate = total_count >= kHeavyLossFraction * (lost_count + present_count),
          .favors_uploads = mean_rate * (1 - progress) >= kHeavyLossFraction * present_count};
}

bool LossForecast::has_confirmed_losses(const Cluster& cluster) const {
  return std::ranges::count_if(losses_, [&](const auto& entry) {
           return cluster.health.get_health(entry.first).attempts == Availability::kLost;
         }) >= kMinConfirmedLossCount;
}

}  // namespace rangesort::scheduler
