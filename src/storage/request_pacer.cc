#include "storage/request_pacer.h"

#include <algorithm>

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;

// Below this interval pacing ends: one process rarely sends 1,000 requests a second.
constexpr auto kMinInterval = 1ms;
// Keeps 1,000 workers below the 3,500 writes a second that Amazon S3 allows for one prefix.
constexpr auto kMaxInterval = 500ms;
// A success shortens the interval by this fraction, and a refusal doubles it. About one request in
// six is then refused at the store's limit, and the longest interval is gone within 4 s.
constexpr int kDecreaseDivisor = 8;

}  // namespace

std::optional<RequestPacer::Clock::duration> RequestPacer::try_start_request(
    Clock::time_point now) {
  const MutexLock lock(&mutex_);
  const Clock::duration wait = last_start_time_ + interval_ - now;
  if (interval_ > 0s && wait > 0s) return wait;
  last_start_time_ = now;
  return std::nullopt;
}

void RequestPacer::record_throttling(Clock::time_point start_time, Clock::time_point now) {
  const MutexLock lock(&mutex_);
  // A request that was already in flight says nothing about the current interval.
  if (start_time < last_increase_time_) return;
  last_increase_time_ = now;
  interval_ = std::clamp<Clock::duration>(2 * interval_, kMinInterval, kMaxInterval);
}

void RequestPacer::record_success() {
  const MutexLock lock(&mutex_);
  interval_ -= interval_ / kDecreaseDivisor;
  if (interval_ < kMinInterval) interval_ = {};
}

}  // namespace rangesort::storage
