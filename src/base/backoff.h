#pragma once

#include <algorithm>
#include <chrono>

#include "base/random_number.h"

namespace rangesort {

// The delays between repeated attempts. They double from `min_delay` up to `max_delay`. Reads no
// clock and never sleeps. Not thread-safe.
class Backoff {
 public:
  using Duration = std::chrono::milliseconds;

  enum class Jitter {
    kNone,  // Deterministic.
    kFull,  // Uniform from zero to the delay, so that many clients of one server do not align.
  };

  constexpr Backoff(Duration min_delay, Duration max_delay, Jitter jitter = Jitter::kNone)
      : min_delay_(min_delay), max_delay_(max_delay), next_delay_(min_delay), jitter_(jitter) {}

  Duration take_delay() {
    const Duration delay = next_delay_;
    next_delay_ = std::min(2 * delay, max_delay_);
    if (jitter_ == Jitter::kNone) return delay;
    return Duration(generate_random_number() % (delay.count() + 1));
  }

  void reset_delay() { next_delay_ = min_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration next_delay_;
  Jitter jitter_;
};

}  // namespace rangesort
