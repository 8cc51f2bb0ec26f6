#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>

namespace rangesort::storage {

// These limit a wait for the next byte of a request. MinIO needs 10 s to give up on a lost host,
// and starts again if the request is abandoned sooner. See journal/fault-costs.md.
inline constexpr std::chrono::milliseconds kMinStallTimeout = std::chrono::seconds(15);
// The timeout of retries: long enough for the reply of an overloaded store.
inline constexpr std::chrono::milliseconds kMaxStallTimeout = std::chrono::seconds(60);

// The stall timeout of an upload's first attempt. A store that has lost a host leaves some uploads
// unanswered for minutes, but repeating those of an overloaded store adds to its load. The waits
// of recent uploads tell the two apart. Thread-safe; a concurrent update may be lost.
class UploadTimeout {
 public:
  std::chrono::milliseconds get_timeout() const {
    return has_recorded_wait_ ? timeout_.load() : kMaxStallTimeout;
  }

  void record_longest_wait(std::chrono::milliseconds wait) {
    const std::chrono::milliseconds timeout = timeout_;
    timeout_ = std::clamp(std::max(kWaitFactor * wait, timeout - timeout / kDecayDivisor),
                          kMinStallTimeout, kMaxStallTimeout);
    has_recorded_wait_ = true;
  }

 private:
  static constexpr int kWaitFactor = 4;    // A wait of kMinStallTimeout gives kMaxStallTimeout.
  static constexpr int kDecayDivisor = 4;  // Five fast uploads undo one slow one.

  std::atomic<std::chrono::milliseconds> timeout_ = kMinStallTimeout;
  std::atomic<bool> has_recorded_wait_ = false;
};

}  // namespace rangesort::storage
