#include "base/runtime.h"

#include <malloc.h>

#include <thread>
#include <utility>

#include "base/threads.h"

namespace rangesort {

SteadyTime get_steady_time() { return std::chrono::steady_clock::now(); }

void release_free_memory() {
  // glibc initializes its heap without a lock, and under a sanitizer no earlier malloc has done so.
  [[maybe_unused]] static const struct mallinfo2 initial_info = ::mallinfo2();
  // A small job would only take its pages again, with a fault for each.
  constexpr size_t kMinFreeBytes = 16 << 20;
  if (::mallinfo2().fordblks >= kMinFreeBytes) ::malloc_trim(0);
}

void start_detached_thread(std::function<void()> function) {
  start_thread<std::thread>(std::move(function)).detach();
}

bool wait_until(std::condition_variable_any& condition, Mutex& mutex,
                absl::FunctionRef<bool()> predicate, SteadyTime deadline) {
  return condition.wait_until(mutex, deadline, predicate);
}

}  // namespace rangesort
