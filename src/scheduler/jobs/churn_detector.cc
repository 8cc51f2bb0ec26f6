#include "scheduler/jobs/churn_detector.h"

#include <fmt/format.h>

#include <algorithm>

#include "scheduler/failure_policy.h"

namespace rangesort::scheduler {
namespace {

// The workers of a host or a rack leave together, and the recovery from that is no churn.
constexpr Duration kBurstDuration = std::chrono::seconds(5);
constexpr size_t kMinBurstCount = 3;
// One advance counts for at most this time, which exceeds the interval of the progress reports.
constexpr Duration kMaxAdvanceDuration = std::chrono::seconds(1);
// Random losses leave a new maximum now and then, even if the job can never finish.
constexpr double kMinAdvancingFraction = 0.1;

}  // namespace

void ChurnDetector::record_progress(Instant now, double net_progress, size_t range_count) {
  while (bursts_.size() > kMinBurstCount &&
         now - bursts_[1].start_time > kPolicy.progress_timeout) {
    bursts_.pop_front();
  }
  if (net_progress <= max_progress_ && range_count == range_count_) return;
  max_progress_ = std::max(max_progress_, net_progress);
  range_count_ = range_count;
  advancing_duration_ += std::min(now - last_advance_time_, kMaxAdvanceDuration);
  last_advance_time_ = now;
}

void ChurnDetector::record_departure(Instant now) {
  if (bursts_.empty() || now - bursts_.back().start_time >= kBurstDuration) {
    bursts_.push_back({now, advancing_duration_, departure_count_});
  }
  ++departure_count_;
}

std::string ChurnDetector::describe_churn(Instant now) const {
  if (bursts_.size() < kMinBurstCount) return {};
  const Burst& first = bursts_.front();
  const Duration window = now - first.start_time;
  if (window <= kPolicy.progress_timeout ||
      advancing_duration_ - first.advancing_duration >= window * kMinAdvancingFraction) {
    return {};
  }
  return fmt::format(
      "workers keep being lost: worker_count={} have left while the job has hardly advanced, and "
      "their work is being repeated; pass --run-storage, or use workers that live longer",
      departure_count_ - first.departure_count);
}

}  // namespace rangesort::scheduler
