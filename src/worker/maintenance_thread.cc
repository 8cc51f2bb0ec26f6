#include "worker/maintenance_thread.h"

#include <utility>

namespace rangesort::worker {

MaintenanceThread::MaintenanceThread(std::chrono::milliseconds period,
                                     std::function<void()> periodic_work)
    : period_(period),
      periodic_work_(std::move(periodic_work)),
      thread_([this](const std::stop_token& stop_token) { run_work(stop_token); }) {}

void MaintenanceThread::post_work(std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  queue_.push_back(std::move(work));
  work_posted_.notify_one();
}

void MaintenanceThread::run_work(const std::stop_token& stop_token) {
  auto deadline = std::chrono::steady_clock::now() + period_;
  while (true) {
    std::function<void()> work = periodic_work_;
    std::unique_lock lock(mutex_);
    if (work_posted_.wait_until(lock, stop_token, deadline, [&] { return !queue_.empty(); })) {
      work = std::move(queue_.front());
      queue_.pop_front();
    } else if (stop_token.stop_requested()) {
      return;
    } else {
      deadline = std::chrono::steady_clock::now() + period_;
    }
    lock.unlock();
    work();
  }
}

}  // namespace rangesort::worker
