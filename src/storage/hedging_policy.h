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

  // Of one read, until it stalls. If 1% of requests are late, two would still leave one read in
  // 10,000 late.
  static constexpr size_t kMaxRequestCount = 3;

  // Returns twice the 90th percentile of the recent latencies, so a store that is slow for all
  // reads gets no hedges.
  Duration get_delay() const;

  // Returns false if the budget for hedges is spent. Each recorded latency adds a tenth of a hedge.
  bool try_start_hedge();

  // Returns the time between the further hedges of a read that has had its first ones, or no budget
  // for them. It follows the median latency, which a few stalls do not raise.
  Duration get_stall_interval() const;

  // These are outside the budget, which a store that answers nothing cannot refill. Returns false
  // if another has started within the last second.
  bool try_start_stall_hedge(std::chrono::steady_clock::time_point now);

  // `latency` is the time from the first request of a read to the first byte of any reply.
  void record_latency(Duration latency);

 private:
  static constexpr size_t kWindowSize = 128;
  static constexpr size_t kCreditsPerHedge = 10;
  static constexpr size_t kMaxCreditCount = 16 * kCreditsPerHedge;

  // Requires: a latency was recorded.
  Duration compute_percentile(ptrdiff_t percent) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  std::chrono::steady_clock::time_point next_stall_hedge_time_ ABSL_GUARDED_BY(mutex_);
  std::array<Duration, kWindowSize> latencies_ ABSL_GUARDED_BY(mutex_){};
  size_t latency_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t credit_count_ ABSL_GUARDED_BY(mutex_) = kMaxCreditCount;
};

}  // namespace rangesort::storage
