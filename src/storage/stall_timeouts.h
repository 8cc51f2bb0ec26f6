#pragma once

#include <chrono>
#include <map>
#include <string>

#include "base/mutex.h"

namespace rangesort::storage {

// Derives how long a request may wait for its next byte from the waits of recent requests of the
// same operation. No fixed timeout fits both cases: a store that has lost a host leaves a few
// requests unanswered for minutes, and repeating those of an overloaded store adds to its load.
// See journal/fault-costs.md. Reads no clock. Thread-safe.
class StallTimeouts {
 public:
  using Duration = std::chrono::milliseconds;

  Duration get_first_timeout(const std::string& operation) const;
  static Duration get_retry_timeout(Duration previous_timeout);

  void record_longest_wait(const std::string& operation, Duration wait);

 private:
  mutable Mutex mutex_;
  std::map<std::string, Duration> recent_waits_ ABSL_GUARDED_BY(mutex_);  // By operation.
};

}  // namespace rangesort::storage
