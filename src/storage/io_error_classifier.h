#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <string>
#include <string_view>
#include <tuple>

#include "base/mutex.h"
#include "base/status.h"

namespace rangesort::storage {

// Identifies the repetitions of one operation on a mount.
struct IoOperation {
  std::string_view name;  // A literal.
  std::string_view path;
  uint64_t offset_bytes = 0;
};

// Tells a brief outage of a shared mount from a damaged file. Both give EIO, so only the duration
// does. Each operation has its own timer, since a damaged file fails while others can be read.
// All operations of one name share another, since a lasting outage need not repeat any of them.
// Reads no clock. Thread-safe.
class IoErrorClassifier {
 public:
  using Clock = std::chrono::steady_clock;

  // Returns `status`, but as kUnavailable if an outage may cause it, and `operation` has not failed
  // so for long. Any other status resets its timers.
  Status classify_status(const IoOperation& operation, Status status, Clock::time_point now);

 private:
  using Key = std::tuple<std::string_view, std::string, uint64_t>;
  struct Timer {
    Clock::time_point first_error_time;
    Clock::time_point last_error_time;
  };

  Mutex mutex_;
  absl::flat_hash_map<Key, Timer> timers_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point next_expiry_time_ ABSL_GUARDED_BY(mutex_);
};

// Passes `status` through the classifier of this process.
Status classify_io_status(const IoOperation& operation, Status status);

}  // namespace rangesort::storage
