#include "worker/maintenance_thread.h"

#include <pthread.h>

#include <utility>

#include "base/threads.h"

namespace rangesort::worker {

MaintenanceThread::MaintenanceThread(std::chrono::milliseconds period,
                                     std::function<void()> periodic_work)
    : period_(period),
      periodic_work_(std::move(periodic_work)),
      thread_(start_thread([this](const std::stop_token& stop_token) { run_work(stop_token); })) {}

void MaintenanceThread::post_work(std::function<void()> work) {
  const MutexLock lock(&mutex_);
  queue_.push_back(std::move(work));
  work_posted_.notify_one();
}

std::function<void()> MaintenanceThread::take_work(std::chrono::steady_clock::time_point deadline,
                                                   const std::stop_token& stop_token) {
  const MutexLock lock(&mutex_);
  work_posted_.wait_until(mutex_, stop_token, deadline,
                          [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return !queue_.empty(); });
  if (queue_.empty()) return {};
  std::function<void()> work = std::move(queue_.front());
  queue_.pop_front();
  return work;
}

void MaintenanceThread::run_work(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "maintenance");  // Benchmarks count its disk probes.
  auto deadline = std::chrono::steady_clock::now() + period_;
  while (true) {
    if (const std::function<void()> work = take_work(deadline, stop_token)) {
      work();
    } else if (stop_token.stop_requested()) {
      return;
    } else {
      deadline = std::chrono::steady_clock::now() + period_;
      periodic_work_();
    }
  }
}

}  // namespace rangesort::worker
