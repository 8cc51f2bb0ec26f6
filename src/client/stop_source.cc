#include "client/stop_source.h"

#include <csignal>

namespace rangesort::client {

void StopSource::request_stop(Status reason) {
  const std::lock_guard lock(mutex_);
  if (!reason_.ok()) return;
  reason_ = std::move(reason);
  if (callback_) callback_();
  stop_requested_.notify_all();
}

Status StopSource::get_stop_reason() {
  const std::lock_guard lock(mutex_);
  return reason_;
}

Status StopSource::wait_for_stop(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  stop_requested_.wait_for(lock, timeout, [this] { return !reason_.ok(); });
  return reason_;
}

Status StopSource::set_stop_callback(std::function<void()> callback) {
  const std::lock_guard lock(mutex_);
  callback_ = std::move(callback);
  return reason_;
}

SignalStopSource::SignalStopSource() {
  block_signal(SIGCHLD);
  signal_handler_.emplace([this](int signal_number) {
    request_stop(make_error(StatusCode::kCancelled, "interrupted by {}",
                            signal_number == SIGINT ? "SIGINT" : "SIGTERM"));
  });
}

}  // namespace rangesort::client
