#include "scheduler/jobs/churn_detector.h"

#include <fmt/format.h>

#include <algorithm>

#include "scheduler/failure_policy.h"

namespace rangesort::scheduler {
namespace {

// The workers of a host or a rack leave together, and the recovery from that is no churn.
constexpr Duration kBurstDuration = std::chrono::seconds(5);
constexpr uint64_t kMinBurstCount = 3;

}  // namespace

void ChurnDetector::record_progress(Instant now, double progress, double logged_progress) {
  if (progress <= max_progress_ && logged_progress == logged_progress_) return;
  max_progress_ = std::max(max_progress_, progress);
  logged_progress_ = logged_progress;
  progress_time_ = now;
  departure_count_ = 0;
  burst_count_ = 0;
}

void ChurnDetector::record_departure(Instant now) {
  ++departure_count_;
  if (burst_count_ > 0 && now - burst_start_time_ < kBurstDuration) return;
  ++burst_count_;
  burst_start_time_ = now;
}

std::string ChurnDetector::describe_churn(Instant now) const {
  if (burst_count_ < kMinBurstCount || now - progress_time_ <= kPolicy.progress_timeout) return {};
  return fmt::format(
      "workers keep being lost: worker_count={} have left since the job last advanced, and their "
      "work is being repeated; pass --run-storage, or use workers that live longer",
      departure_count_);
}

}  // namespace rangesort::scheduler
