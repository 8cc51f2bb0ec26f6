#include "base/parallel.h"

#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <semaphore>
#include <system_error>
#include <thread>
#include <vector>

namespace rangesort {
namespace {

// Nested calls would multiply their thread counts, so the inner ones of a process share this many.
// It lets two outer items use kStorageConcurrency in full.
constexpr ptrdiff_t kMaxNestedThreadCount = 2 * kStorageConcurrency;
std::counting_semaphore<> nested_thread_slots(kMaxNestedThreadCount);
thread_local bool is_in_started_thread = false;

// Each thread may hold a file or a connection. The rest of the open-file limit is for the threads
// and connections that a process cannot do without.
std::atomic<uint64_t> started_thread_count = 0;

bool try_acquire_thread_slot(bool is_nested) {
  constexpr uint64_t kReservedDescriptorCount = 192;
  rlimit limit{};
  RS_CHECK(::getrlimit(RLIMIT_NOFILE, &limit) == 0);
  if (kReservedDescriptorCount + 4 * ++started_thread_count <= limit.rlim_cur &&
      (!is_nested || nested_thread_slots.try_acquire())) {
    return true;
  }
  --started_thread_count;
  return false;
}

void release_thread_slot(bool is_nested) {
  if (is_nested) nested_thread_slots.release();
  --started_thread_count;
}

}  // namespace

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
      const bool is_nested = is_in_started_thread;
      if (!try_acquire_thread_slot(is_nested)) break;
      try {
        threads.emplace_back([&run_items, index, is_nested] {
          is_in_started_thread = true;
          run_items(index);
          release_thread_slot(is_nested);
        });
      } catch (const std::system_error&) {
        release_thread_slot(is_nested);
        break;
      }
    }
    run_items(0);
  }
  return error;
}

}  // namespace rangesort
