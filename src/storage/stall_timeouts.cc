#include "storage/stall_timeouts.h"

#include <algorithm>

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;

// Outlasts four TCP retransmissions, and the time in which the store of deploy/start_host.sh gives
// up on one of its hosts.
constexpr StallTimeouts::Duration kMinTimeout = 5s;
// For an operation without a recorded wait.
constexpr StallTimeouts::Duration kInitialTimeout = 15s;
// The longest that an overloaded store was seen to need.
constexpr StallTimeouts::Duration kMaxTimeout = 60s;
// The third attempt of any request then has kMaxTimeout.
constexpr int kTimeoutFactor = 4;
// A long wait counts half after five requests: about one phase of a job on a worker.
constexpr int kDecayDivisor = 8;

}  // namespace

StallTimeouts::Duration StallTimeouts::get_first_timeout(const std::string& operation) const {
  const MutexLock lock(&mutex_);
  const auto wait = recent_waits_.find(operation);
  if (wait == recent_waits_.end()) return kInitialTimeout;
  return std::clamp(kTimeoutFactor * wait->second, kMinTimeout, kMaxTimeout);
}

StallTimeouts::Duration StallTimeouts::get_retry_timeout(Duration previous_timeout) {
  return std::min(kTimeoutFactor * previous_timeout, kMaxTimeout);
}

void StallTimeouts::record_longest_wait(const std::string& operation, Duration wait) {
  const MutexLock lock(&mutex_);
  Duration& recent_wait = recent_waits_[operation];
  // A pause of this process can be arbitrarily long.
  recent_wait = std::max(std::min(wait, kMaxTimeout), recent_wait - recent_wait / kDecayDivisor);
}

}  // namespace rangesort::storage
