#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>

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

  // Sets the one function that request_stop calls to end a blocking operation; empty for none.
  // Returns the reason of an earlier request, for which the function is not called.
  Status set_stop_callback(std::function<void()> callback);

 private:
  std::mutex mutex_;
  std::condition_variable stop_requested_;
  Status reason_;
  std::function<void()> callback_;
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
