#pragma once

#include <chrono>
#include <memory>

#include "base/mutex.h"
#include "storage/output_storage.h"

namespace rangesort::storage {

// Tells a brief outage of a shared mount from a damaged file. Both give EIO, so only the duration
// does. Reads no clock. Thread-safe.
class IoErrorClassifier {
 public:
  using Clock = std::chrono::steady_clock;

  // Returns `status`, but as kUnavailable if an outage may cause it and began only recently.
  Status classify_error(Status status, Clock::time_point now);

 private:
  Mutex mutex_;
  Clock::time_point first_error_time_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point last_error_time_ ABSL_GUARDED_BY(mutex_) = Clock::time_point::min();
};

// Returns a PosixStorage whose errors pass through an IoErrorClassifier, and that neither writes
// beneath an absent mount nor reports its files as deleted; see known_mounts.h.
std::unique_ptr<OutputStorage> create_mounted_storage();

}  // namespace rangesort::storage
