#pragma once

#include <array>
#include <chrono>
#include <cstddef>

#include "base/mutex.h"

namespace rangesort::storage {

// Decides when a read without a first byte is sent again. Reads no clock. Thread-safe. See
// journal/hedged-reads.md.
class HedgingPolicy {
 public:
  using Duration = std::chrono::steady_clock::duration;

  // Of one read. If 1% of requests are late, two would still leave one read in 10,000 late.
  static constexpr size_t kMaxRequestCount = 3;

  // Returns twice the 90th percentile of the recent latencies, so a store that is slow for all
  // reads gets no hedges.
  Duration get_delay() const;

  // Returns false if the budget for hedges is spent. Each recorded latency adds a tenth of a hedge.
  bool try_start_hedge();

  // `latency` is the time from the first request of a read to the first byte of any reply.
  void record_latency(Duration latency);

 private:
  static constexpr size_t kWindowSize = 128;
  static constexpr size_t kCreditsPerHedge = 10;
  static constexpr size_t kMaxCreditCount = 16 * kCreditsPerHedge;

  mutable Mutex mutex_;
  std::array<Duration, kWindowSize> latencies_ ABSL_GUARDED_BY(mutex_){};
  size_t latency_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t credit_count_ ABSL_GUARDED_BY(mutex_) = kMaxCreditCount;
};

}  // namespace rangesort::storage
