#pragma once

#include <cstddef>
#include <functional>
#include <initializer_list>

#include "base/status.h"

namespace rangesort {

// Enough concurrent requests to hide the latency of small reads on a disk or an object store.
inline constexpr size_t kStorageConcurrency = 16;

// Calls `run_item` for each item index below `item_count`, on at most `thread_count` threads, the
// caller's included, and on fewer if threads or descriptors are short. Starts no item after a
// failure, and returns the error of the lowest failed index.
Status run_in_parallel(
    size_t item_count, size_t thread_count,
    const std::function<Status(size_t item_index, size_t thread_index)>& run_item);

// Runs independent steps as the items of run_in_parallel. Short of threads they run in this order,
// so none may wait for a later one.
inline Status run_concurrently(std::initializer_list<std::function<Status()>> steps) {
  return run_in_parallel(steps.size(), steps.size(),
                         [&](size_t index, size_t) { return steps.begin()[index](); });
}

}  // namespace rangesort
