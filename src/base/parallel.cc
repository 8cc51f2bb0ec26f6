#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

namespace rangesort {

Status run_in_parallel(
    size_t item_count, size_t thread_count,
    const std::function<Status(size_t item_index, size_t thread_index)>& run_item) {
  std::atomic<size_t> next_index = 0;
  std::mutex error_mutex;
  size_t error_index = item_count;
  Status error;
  const auto run_items = [&](size_t thread_index) {
    for (size_t index = next_index++; index < item_count; index = next_index++) {
      Status status = run_item(index, thread_index);
      if (status.ok()) continue;
      next_index = item_count;
      const std::lock_guard lock(error_mutex);
      if (index < error_index) {
        error_index = index;
        error = std::move(status);
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    for (size_t index = 1; index < std::min(thread_count, item_count); ++index) {
      threads.emplace_back(run_items, index);
    }
    run_items(0);
  }
  return error;
}

}  // namespace rangesort
