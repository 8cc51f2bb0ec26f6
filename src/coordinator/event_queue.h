#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

namespace rangesort::coordinator {

// Passes work from any thread to the scheduler thread, in order.
class EventQueue {
 public:
  using Event = std::function<void()>;

  void post_event(Event event) {
    const std::lock_guard lock(mutex_);
    events_.push_back(std::move(event));
    condition_.notify_one();
  }

  // Returns all queued events. Waits for one until `deadline`.
  std::vector<Event> take_events(std::chrono::steady_clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    condition_.wait_until(lock, deadline, [&] { return !events_.empty(); });
    return std::exchange(events_, {});
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Event> events_;
};

}  // namespace rangesort::coordinator
