#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

namespace rangesort {

// Runs each function on a thread of its own, so that a blocked storage call delays no other one.
// Thread-safe. Requires: wait_for_threads returned true before destruction.
class BackgroundThreads {
 public:
  void start_thread(std::function<void()> function) {
    const std::lock_guard lock(mutex_);
    ++running_count_;
    std::thread([this, function = std::move(function)]() mutable {
      std::exchange(function, nullptr)();
      const std::lock_guard exit_lock(mutex_);
      if (--running_count_ == 0) condition_.notify_all();
    }).detach();
  }

  // Returns whether all functions returned within `timeout`.
  bool wait_for_threads(std::chrono::milliseconds timeout) {
    std::unique_lock lock(mutex_);
    return condition_.wait_for(lock, timeout, [&] { return running_count_ == 0; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  size_t running_count_ = 0;
};

}  // namespace rangesort
