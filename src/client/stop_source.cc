#include "client/stop_source.h"

#include <csignal>

#include "base/sleep.h"

namespace rangesort::client {

void StopSource::request_stop(Status reason) {
  if (const MutexLock lock(&mutex_); reason_.ok()) reason_ = std::move(reason);
  source_.request_stop();
}

Status StopSource::get_stop_reason() {
  const MutexLock lock(&mutex_);
  return reason_;
}

Status StopSource::wait_for_stop(std::chrono::milliseconds timeout) {
  sleep_unless_stopped(timeout, get_token());
  return get_stop_reason();
}

SignalStopSource::SignalStopSource() {
  block_signal(SIGCHLD);
  signal_handler_.emplace([this](int signal_number) {
    request_stop(make_error(StatusCode::kCancelled, "interrupted by {}",
                            signal_number == SIGINT ? "SIGINT" : "SIGTERM"));
  });
}

}  // namespace rangesort::client
