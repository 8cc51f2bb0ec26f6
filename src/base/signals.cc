#include "base/signals.h"

#include <absl/time/clock.h>
#include <pthread.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "base/status.h"
#include "base/threads.h"

namespace rangesort {
namespace {

sigset_t block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  RS_CHECK(::pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
  return signals;
}

}  // namespace

StopSignalHandler::StopSignalHandler(std::function<void(int)> callback, bool ignores_sigint) {
  sigset_t signals = block_signals({SIGINT, SIGTERM});
  if (ignores_sigint) sigdelset(&signals, SIGINT);
  thread_ = start_thread<std::thread>([signals, callback = std::move(callback)] {
    int signal_number = 0;
    ::sigwait(&signals, &signal_number);
    callback(signal_number);
  });
}

StopSignalHandler::~StopSignalHandler() {
  // NOLINTNEXTLINE(bugprone-bad-signal-to-kill-thread): the thread blocks the signal.
  ::pthread_kill(thread_.native_handle(), SIGTERM);
  thread_.join();
}

void wait_for_stop_signal(std::chrono::milliseconds timeout) {
  const sigset_t signals = block_signals({SIGINT, SIGTERM});
  const absl::Time deadline = absl::Now() + absl::FromChrono(timeout);
  timespec remaining{};
  do {  // SIGCONT interrupts the wait.
    remaining = absl::ToTimespec(std::max(deadline - absl::Now(), absl::ZeroDuration()));
  } while (::sigtimedwait(&signals, nullptr, &remaining) < 0 && errno == EINTR);
}

void block_signal(int signal_number) { block_signals({signal_number}); }

}  // namespace rangesort
