#include "storage/hedging_policy.h"

#include <algorithm>

namespace rangesort::storage {
namespace {

// Several times the usual latency of Amazon S3.
constexpr HedgingPolicy::Duration kInitialDelay = std::chrono::milliseconds(500);
constexpr size_t kMinLatencyCount = 10;
// A busy host causes shorter delays by itself, and they cost a job little.
constexpr HedgingPolicy::Duration kMinDelay = std::chrono::milliseconds(250);
constexpr HedgingPolicy::Duration kMinStallInterval = std::chrono::seconds(2);
constexpr int kStallLatencyFactor = 8;
constexpr HedgingPolicy::Duration kMinStallHedgeGap = std::chrono::seconds(1);

}  // namespace

HedgingPolicy::Duration HedgingPolicy::compute_percentile(ptrdiff_t percent) const {
  std::array latencies = latencies_;
  const auto count = static_cast<ptrdiff_t>(std::min(latency_count_, kWindowSize));
  Duration* const percentile = latencies.data() + (count - 1) * percent / 100;
  std::nth_element(latencies.data(), percentile, latencies.data() + count);
  return *percentile;
}

HedgingPolicy::Duration HedgingPolicy::get_delay() const {
  const MutexLock lock(&mutex_);
  if (latency_count_ < kMinLatencyCount) return kInitialDelay;
  return std::max(2 * compute_percentile(90), kMinDelay);
}

HedgingPolicy::Duration HedgingPolicy::get_stall_interval() const {
  const MutexLock lock(&mutex_);
  if (latency_count_ == 0) return kMinStallInterval;
  return std::max(kStallLatencyFactor * compute_percentile(50), kMinStallInterval);
}

bool HedgingPolicy::try_start_stall_hedge(std::chrono::steady_clock::time_point now) {
  const MutexLock lock(&mutex_);
  if (now < next_stall_hedge_time_) return false;
  next_stall_hedge_time_ = now + kMinStallHedgeGap;
  return true;
}

bool HedgingPolicy::try_start_hedge() {
  const MutexLock lock(&mutex_);
  if (credit_count_ < kCreditsPerHedge) return false;
  credit_count_ -= kCreditsPerHedge;
  return true;
}

void HedgingPolicy::record_latency(Duration latency) {
  const MutexLock lock(&mutex_);
  latencies_[latency_count_++ % kWindowSize] = latency;
  credit_count_ = std::min(credit_count_ + 1, kMaxCreditCount);
}

}  // namespace rangesort::storage
