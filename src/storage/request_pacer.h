#pragma once

#include <chrono>
#include <optional>

#include "base/mutex.h"

namespace rangesort::storage {

// Spaces the requests of all threads while a store throttles them. Separate backoffs do not: each
// new request starts at full speed. Reads no clock. Thread-safe.
class RequestPacer {
 public:
  using Clock = std::chrono::steady_clock;

  // Starts a request and returns nothing, or returns how long to wait before the next call.
  std::optional<Clock::duration> try_start_request(Clock::time_point now);

  void record_throttling(Clock::time_point start_time, Clock::time_point now);
  void record_success();

 private:
  Mutex mutex_;
  Clock::duration interval_ ABSL_GUARDED_BY(mutex_){};  // Zero: no limit.
  Clock::time_point last_start_time_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point last_increase_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::storage
