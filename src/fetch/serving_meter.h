#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

#include "base/mutex.h"

namespace rangesort::fetch {

// Each slice counts as this many further bytes, the page that finding it reads. A holder whose
// slices are small or empty would otherwise seem slow.
inline constexpr uint64_t kSliceOverheadBytes = 4096;

// Totals since a fetch server started.
struct ServingTotals {
  uint64_t served_bytes = 0;
  // The time during which at least one request waited for the holder, and not for its reducer.
  std::chrono::steady_clock::duration busy_time{};
};

// Sums the work of all serving threads and the waits for the disk. Thread-safe.
class ServingMeter {
 public:
  using Time = std::chrono::steady_clock::time_point;

  void add_served_bytes(uint64_t size_bytes) { served_bytes_ += size_bytes; }

  void begin_work(Time now) {
    const MutexLock lock(&mutex_);
    advance_time(now);
    ++work_count_;
  }

  void end_work(Time now) {
    const MutexLock lock(&mutex_);
    advance_time(now);
    --work_count_;
  }

  // Includes the work that has not ended, such as a stalled read.
  ServingTotals get_totals(Time now) {
    const MutexLock lock(&mutex_);
    advance_time(now);
    return {served_bytes_, busy_time_};
  }

 private:
  void advance_time(Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (now <= time_) return;  // Another thread read the clock later, but got the lock first.
    if (work_count_ > 0) busy_time_ += now - time_;
    time_ = now;
  }

  std::atomic<uint64_t> served_bytes_ = 0;
  Mutex mutex_;
  Time time_ ABSL_GUARDED_BY(mutex_);
  Time::duration busy_time_ ABSL_GUARDED_BY(mutex_){};
  int work_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rangesort::fetch
