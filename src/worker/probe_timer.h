#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>

namespace rangesort::worker {

// Tells whether the scratch disk has answered a probe within `timeout`. Thread-safe.
class ProbeTimer {
 public:
  using Clock = std::chrono::steady_clock;

  explicit ProbeTimer(Clock::duration timeout, Clock::time_point now = Clock::now())
      : timeout_(timeout), start_time_(now) {}

  void record_answer(Clock::time_point now = Clock::now()) { answer_time_ = now; }
  // Also true before the first answer: until then, a worker is no evidence that other disks work.
  bool is_late(Clock::time_point now = Clock::now()) const {
    return now - answer_time_.load() > timeout_;
  }
  // Like is_late, but false while the first answer is not yet due.
  bool is_overdue(Clock::time_point now = Clock::now()) const {
    return now - std::max(answer_time_.load(), start_time_) > timeout_;
  }

 private:
  const Clock::duration timeout_;
  const Clock::time_point start_time_;
  std::atomic<Clock::time_point> answer_time_{};
};

}  // namespace rangesort::worker
