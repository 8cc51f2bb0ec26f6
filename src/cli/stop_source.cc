#include "cli/stop_source.h"

#include <pthread.h>

#include <csignal>

namespace rangesort {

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
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGINT);
  sigaddset(&stop_signals, SIGTERM);
  sigset_t blocked_signals = stop_signals;
  sigaddset(&blocked_signals, SIGCHLD);
  ::pthread_sigmask(SIG_BLOCK, &blocked_signals, nullptr);
  signal_thread_ = std::thread([this, stop_signals] {
    int signal_number = 0;
    ::sigwait(&stop_signals, &signal_number);
    request_stop(make_error(StatusCode::kCancelled, "interrupted by {}",
                            signal_number == SIGINT ? "SIGINT" : "SIGTERM"));
  });
}

SignalStopSource::~SignalStopSource() {
  ::pthread_kill(signal_thread_.native_handle(), SIGINT);
  signal_thread_.join();
}

}  // namespace rangesort
