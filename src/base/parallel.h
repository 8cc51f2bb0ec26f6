#pragma once

#include <cstddef>
#include <functional>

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

}  // namespace rangesort
