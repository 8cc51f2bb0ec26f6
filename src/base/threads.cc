#include "base/threads.h"

#include <chrono>
#include <system_error>

#include "base/status.h"

namespace rangesort {

void retry_thread_creation(absl::FunctionRef<void()> create_thread) {
  constexpr int kMaxAttemptCount = 500;
  constexpr std::chrono::milliseconds kRetryDelay{10};
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return create_thread();
    } catch (const std::system_error& error) {
      if (attempt_count == kMaxAttemptCount) {
        exit_for_shortage(fmt::format(
            "cannot create a thread: {}: raise the limit on processes (ulimit -u, TasksMax) or on "
            "address space (ulimit -v)",
            error.what()));
      }
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace rangesort
