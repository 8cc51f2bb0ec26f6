#pragma once

#include <chrono>
#include <functional>
#include <thread>

namespace rangesort {

// Calls `callback` once, on a thread of its own: with the number of the first SIGINT or SIGTERM, or
// else with SIGTERM on destruction. Construct it before any other thread starts: it blocks both
// signals, and later threads inherit the mask.
class StopSignalHandler {
 public:
  explicit StopSignalHandler(std::function<void(int signal_number)> callback,
                             bool ignores_sigint = false);
  ~StopSignalHandler();

 private:
  std::thread thread_;
};

// For the callback of a StopSignalHandler. Returns at the next SIGINT or SIGTERM, at the handler's
// destruction, or after `timeout`.
void wait_for_stop_signal(std::chrono::milliseconds timeout);

// Blocks a signal in the calling thread and in the threads that it starts afterwards.
void block_signal(int signal_number);

}  // namespace rangesort
