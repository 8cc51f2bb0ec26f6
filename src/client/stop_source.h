#pragma once

#include <chrono>
#include <optional>
#include <stop_token>

#include "base/mutex.h"
#include "base/signals.h"
#include "base/status.h"

namespace rangesort::client {

// Tells a command's main thread to stop, and why. Thread-safe.
class StopSource {
 public:
  // Only the first call has an effect. Requires: `reason` is an error.
  void request_stop(Status reason);

  // Return the reason, or OK if no stop is requested (within `timeout`).
  Status get_stop_reason();
  Status wait_for_stop(std::chrono::milliseconds timeout);

  // For a std::stop_callback that ends a blocking operation.
  std::stop_token get_token() const { return source_.get_token(); }

 private:
  Mutex mutex_;
  Status reason_ ABSL_GUARDED_BY(mutex_);
  std::stop_source source_;
};

// Turns SIGINT and SIGTERM into a stop request with code kCancelled. Construct it before any
// other thread starts: it blocks those signals and SIGCHLD, and later threads inherit the mask.
class SignalStopSource : public StopSource {
 public:
  SignalStopSource();

 private:
  std::optional<StopSignalHandler> signal_handler_;
};

}  // namespace rangesort::client
