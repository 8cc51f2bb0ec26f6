#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/runtime.h"

namespace rangesort::coordinator {

// Passes work from any thread to the scheduler thread, in order.
class EventQueue {
 public:
  using Event = std::function<void()>;

  void post_event(Event event) {
    const MutexLock lock(&mutex_);
    events_.push_back(std::move(event));
    condition_.notify_all();
  }

  // Returns all queued events. Waits for one until `deadline`.
  std::vector<Event> take_events(SteadyTime deadline) {
    const MutexLock lock(&mutex_);
    wait_until(
        condition_, mutex_, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return !events_.empty(); },
        deadline);
    return std::exchange(events_, {});
  }

 private:
  Mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<Event> events_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::coordinator
