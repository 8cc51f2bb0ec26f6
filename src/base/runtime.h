// The clock, the threads and the heap of the process. The coordinator uses no others, so that the
// simulator can run it: tests/simulation/simulated_runtime.cc replaces runtime.cc at link time.
#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <condition_variable>
#include <functional>

#include "base/mutex.h"

namespace rangesort {

using SteadyTime = std::chrono::steady_clock::time_point;

SteadyTime get_steady_time();

// Returns freed memory to the system. The allocator would keep it for the thread that allocated it.
void release_free_memory();

void start_detached_thread(std::function<void()> function);

// Releases `mutex` until `predicate` is true or `deadline` has passed, and returns `predicate`.
// A thread that makes it true notifies `condition`.
bool wait_until(std::condition_variable_any& condition, Mutex& mutex,
                absl::FunctionRef<bool()> predicate, SteadyTime deadline)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

// Returns whether the process was paused, given that it should have run at `expected_time`.
inline bool was_paused_since(SteadyTime expected_time) {
  // A standby's takeover timeout less the lease interval: a shorter pause loses no leadership.
  constexpr std::chrono::seconds kPauseThreshold{2};
  return get_steady_time() - expected_time > kPauseThreshold;
}

}  // namespace rangesort
