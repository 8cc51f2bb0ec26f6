#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

#include "base/mutex.h"

namespace rangesort::worker {

// Runs, in order, work that may wait for a disk. Destruction finishes the posted work. Thread-safe.
class MaintenanceThread {
 public:
  // Also runs `periodic_work` after each `period`.
  MaintenanceThread(std::chrono::milliseconds period, std::function<void()> periodic_work);

  void post_work(std::function<void()> work);

 private:
  void run_work(const std::stop_token& stop_token);
  // Returns an empty function if no work is posted until `deadline` or a stop request.
  std::function<void()> take_work(std::chrono::steady_clock::time_point deadline,
                                  const std::stop_token& stop_token);

  const std::chrono::milliseconds period_;
  const std::function<void()> periodic_work_;
  Mutex mutex_;
  std::condition_variable_any work_posted_;
  std::deque<std::function<void()>> queue_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace rangesort::worker
