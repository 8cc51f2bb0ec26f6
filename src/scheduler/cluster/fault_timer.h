#pragma once

#include <algorithm>
#include <cstddef>

#include "scheduler/context.h"

namespace rangesort::scheduler {

// One affected worker is no evidence of a common cause, even if it is the only one.
inline bool is_majority(size_t affected_count, size_t worker_count) {
  return affected_count > 1 && 2 * affected_count > worker_count;
}

// Returns the `worker_count` for a symptom that only `active_count` of `responsive_count` workers
// can show. A few of the others count as unaffected: trying them costs little.
inline size_t count_comparable_workers(size_t active_count, size_t responsive_count) {
  constexpr size_t kSpareWorkerCount = 3;
  return std::min(active_count + kSpareWorkerCount, responsive_count);
}

// Measures how long a worker has had a symptom. While most workers have it, moving work would only
// add load, so the timer stays at zero, for up to widespread_fault_timeout.
class FaultTimer {
 public:
  explicit FaultTimer(const Context& context) : context_(context) {}

  void set_widespread(bool is_widespread) {
    is_widespread_ = is_widespread;
    if (is_widespread) restart_time_ = context_.get_now();
  }
  bool is_widespread() const { return is_widespread_; }

  // For a symptom that began at `start_time`.
  Duration get_elapsed_time(Instant start_time) const {
    const Duration age = context_.get_now() - start_time;
    if (age > kPolicy.widespread_fault_timeout) return age;
    return std::min(age, context_.get_now() - restart_time_);
  }

 private:
  const Context& context_;
  Instant restart_time_;
  bool is_widespread_ = false;
};

}  // namespace rangesort::scheduler
