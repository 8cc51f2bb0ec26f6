#include "storage/hedging_policy.h"

#include <algorithm>

namespace rangesort::storage {
namespace {

// Several times the usual latency of Amazon S3.
constexpr HedgingPolicy::Duration kInitialDelay = std::chrono::milliseconds(500);
constexpr size_t kMinLatencyCount = 10;
// A busy host causes shorter delays by itself, and they cost a job little.
constexpr HedgingPolicy::Duration kMinDelay = std::chrono::milliseconds(250);

}  // namespace

HedgingPolicy::Duration HedgingPolicy::get_delay() const {
  const MutexLock lock(&mutex_);
  if (latency_count_ < kMinLatencyCount) return kInitialDelay;
  std::array latencies = latencies_;
  const auto count = static_cast<ptrdiff_t>(std::min(latency_count_, kWindowSize));
  Duration* const percentile = latencies.data() + (count - 1) * 9 / 10;
  std::nth_element(latencies.data(), percentile, latencies.data() + count);
  return std::max(2 * *percentile, kMinDelay);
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
