#pragma once

#include <boost/icl/interval_set.hpp>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <functional>
#include <memory>
#include <set>
#include <span>
#include <stop_token>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/memory_layout.h"
#include "base/mutex.h"
#include "base/status.h"

namespace rangesort::worker {

// Makes the whole pages in `memory`, which is part of an arena, no longer resident.
void discard_pages(std::span<std::byte> memory);

// The memory that a worker's tasks share. It is mapped once, because the first access to a page is
// expensive. Task memory is leased first-fit from the bottom and output buffers from the top, so
// tasks of one size never fragment it. If others do, a lease is mapped separately, and as many
// free pages of the arena are discarded: no task waits for contiguous space, and the resident size
// stays within that of the arena. Sizes are rounded up to pages. Thread-safe.
class TaskArena {
 public:
  enum class Priority { kLow, kHigh };

  class Allocation {
   public:
    // Page-aligned.
    std::span<std::byte> get_span() const {
      return ranges_.size() == 1 ? ranges_.front() : separate_mapping_.get_span();
    }

   private:
    friend class TaskArena;
    std::vector<std::span<std::byte>> ranges_;  // Of the arena.
    AlignedBuffer separate_mapping_;            // Replaces ranges_ if there are several.
    size_t output_bytes_ = 0;
    size_t admitted_bytes_ = 0;
    std::function<void()> on_reclaim_;  // Of a loan that may not be reclaimed yet.
  };
  struct LeaseDeleter {
    TaskArena* arena;
    void operator()(Allocation* allocation) const {
      arena->release_allocation(std::unique_ptr<Allocation>(allocation));
    }
  };
  // Must not outlive the arena.
  using Lease = std::unique_ptr<Allocation, LeaseDeleter>;

  // Requires: `size_bytes` is a positive multiple of kPageBytes.
  static Result<std::unique_ptr<TaskArena>> create(size_t size_bytes);

  size_t get_size() const { return buffer_.size(); }

  // Waits for free memory. A low-priority caller gets only what no high-priority caller waits for.
  // Returns kCancelled once `stop_token` is signalled, and kInvalidArgument if `size_bytes` exceeds
  // the arena.
  Result<Lease> acquire_memory(size_t size_bytes, Priority priority,
                               const std::stop_token& stop_token);

  // Returns null instead of waiting, and whenever a high-priority caller waits.
  Result<Lease> try_acquire_memory(size_t size_bytes);

  // Leases task.output_buffer_bytes at low priority. Waits until the task.memory_bytes of all
  // holders of output buffers fit too, so that each of them can continue. Errors are as above.
  Result<Lease> acquire_output_buffer(const TaskMemory& task, const std::stop_token& stop_token);

  // Returns whether a high-priority caller cannot continue until a lease of task memory ends.
  bool is_high_priority_blocked() const;

  // Returns how much memory the caller may use in place of the arena's: up to `max_bytes` once no
  // lease has existed for `idle_duration`, and otherwise 0. `on_reclaim` must free that memory. It
  // is called, without a lock and possibly by several threads, before any later lease is returned.
  size_t lend_idle_memory(size_t max_bytes, std::chrono::nanoseconds idle_duration,
                          std::function<void()> on_reclaim);

 private:
  enum class End { kBottom, kTop };
  using Range = boost::icl::right_open_interval<size_t>;  // Of offsets in buffer_.

  explicit TaskArena(AlignedBuffer buffer);

  Status check_size(size_t size_bytes) const;
  size_t get_claimed_bytes() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Lease allocate_pages(size_t size_bytes, End end) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static Result<Lease> prepare_lease(Lease lease, size_t size_bytes);
  void release_allocation(std::unique_ptr<Allocation> allocation);

  const AlignedBuffer buffer_;
  mutable Mutex mutex_;
  std::condition_variable_any state_changed_;
  boost::icl::interval_set<size_t, std::less, Range> free_ranges_ ABSL_GUARDED_BY(mutex_);
  size_t free_bytes_ ABSL_GUARDED_BY(mutex_);
  // Of the holders of output buffers: those buffers alone, and together with their task memory.
  size_t output_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t admitted_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::multiset<size_t> high_priority_sizes_ ABSL_GUARDED_BY(mutex_);  // Of the waiting callers.
  std::chrono::steady_clock::time_point release_time_ ABSL_GUARDED_BY(mutex_);
  // Set from the start of a loan until a lease ends, whose holder has called it by then.
  std::function<void()> on_reclaim_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::worker
