#include "worker/task_arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

namespace rangesort::worker {
namespace {

Status make_abort_error(size_t size_bytes) {
  return make_error(StatusCode::kCancelled,
                    "the task was aborted while it waited for size_bytes={} of memory", size_bytes);
}

}  // namespace

void discard_pages(std::span<std::byte> memory) {
  void* start = memory.data();
  size_t size_bytes = memory.size();
  if (std::align(kPageBytes, kPageBytes, start, size_bytes) == nullptr) return;
  RS_CHECK(::madvise(start, size_bytes / kPageBytes * kPageBytes, MADV_DONTNEED) == 0);
}

Result<std::unique_ptr<TaskArena>> TaskArena::create(size_t size_bytes) {
  RS_CHECK(size_bytes > 0 && size_bytes % kPageBytes == 0);
  RS_ASSIGN_OR_RETURN(AlignedBuffer buffer, AlignedBuffer::allocate(size_bytes));
  return std::unique_ptr<TaskArena>(new TaskArena(std::move(buffer)));
}

TaskArena::TaskArena(AlignedBuffer buffer)
    : buffer_(std::move(buffer)),
      free_ranges_(Range(0, buffer_.size())),
      free_bytes_(buffer_.size()) {}

Status TaskArena::check_size(size_t size_bytes) const {
  if (size_bytes <= buffer_.size()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the task needs size_bytes={} of memory, but the worker has arena_bytes={}",
                    size_bytes, buffer_.size());
}

Result<TaskArena::Lease> TaskArena::acquire_memory(size_t size_bytes, Priority priority,
                                                   const std::stop_token& stop_token) {
  RS_RETURN_IF_ERROR(check_size(size_bytes));
  size_bytes = round_up(size_bytes, kPageBytes);
  Lease lease;
  {
    const MutexLock lock(&mutex_);
    const bool is_high = priority == Priority::kHigh;
    if (is_high) high_priority_sizes_.insert(size_bytes);
    state_changed_.wait(mutex_, stop_token, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return free_bytes_ >= size_bytes + (is_high ? 0 : get_claimed_bytes());
    });
    if (is_high) {
      high_priority_sizes_.erase(high_priority_sizes_.find(size_bytes));
      state_changed_.notify_all();
    }
    if (stop_token.stop_requested()) return make_abort_error(size_bytes);
    lease = allocate_pages(size_bytes, End::kBottom);
  }
  return prepare_lease(std::move(lease), size_bytes);
}

Result<TaskArena::Lease> TaskArena::try_acquire_memory(size_t size_bytes) {
  size_bytes = round_up(size_bytes, kPageBytes);
  Lease lease;
  {
    const MutexLock lock(&mutex_);
    if (!high_priority_sizes_.empty() || free_bytes_ < size_bytes) return lease;
    lease = allocate_pages(size_bytes, End::kBottom);
  }
  return prepare_lease(std::move(lease), size_bytes);
}

Result<TaskArena::Lease> TaskArena::acquire_output_buffer(const TaskMemory& task,
                                                          const std::stop_token& stop_token) {
  const size_t size_bytes = round_up(task.output_buffer_bytes, kPageBytes);
  const size_t task_bytes = size_bytes + round_up(task.memory_bytes, kPageBytes);
  RS_RETURN_IF_ERROR(check_size(task_bytes));
  Lease lease;
  {
    const MutexLock lock(&mutex_);
    state_changed_.wait(mutex_, stop_token, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return high_priority_sizes_.empty() && free_bytes_ >= size_bytes &&
             admitted_bytes_ + task_bytes <= buffer_.size();
    });
    if (stop_token.stop_requested()) return make_abort_error(size_bytes);
    lease = allocate_pages(size_bytes, End::kTop);
    lease->output_bytes_ = size_bytes;
    lease->admitted_bytes_ = task_bytes;
    output_bytes_ += size_bytes;
    admitted_bytes_ += task_bytes;
  }
  return prepare_lease(std::move(lease), size_bytes);
}

// A caller that needs output buffers to be released has no claim, since their holders need memory
// to finish.
size_t TaskArena::get_claimed_bytes() const {
  size_t claimed_bytes = 0;
  for (const size_t size_bytes : high_priority_sizes_) {
    if (size_bytes + output_bytes_ <= buffer_.size()) claimed_bytes += size_bytes;
  }
  return claimed_bytes;
}

bool TaskArena::is_high_priority_blocked() const {
  const MutexLock lock(&mutex_);
  return get_claimed_bytes() > free_bytes_;
}

size_t TaskArena::lend_idle_memory(size_t max_bytes, std::chrono::nanoseconds idle_duration,
                                   std::function<void()> on_reclaim) {
  const size_t size_bytes = std::min(max_bytes, buffer_.size());
  const MutexLock lock(&mutex_);
  if (free_bytes_ < buffer_.size() ||
      std::chrono::steady_clock::now() - release_time_ < idle_duration) {
    return 0;
  }
  if (!std::exchange(on_reclaim_, std::move(on_reclaim))) {
    discard_pages(buffer_.get_span().first(size_bytes));
  }
  return size_bytes;
}

// Takes one range if any is large enough, and otherwise several.
TaskArena::Lease TaskArena::allocate_pages(size_t size_bytes, End end) {
  std::vector<Range> ranges(free_ranges_.begin(), free_ranges_.end());
  if (end == End::kTop) std::ranges::reverse(ranges);
  auto range = std::ranges::find_if(
      ranges, [&](Range free_range) { return length(free_range) >= size_bytes; });
  if (range == ranges.end()) range = ranges.begin();
  Lease lease(new Allocation, {this});
  lease->on_reclaim_ = on_reclaim_;
  free_bytes_ -= size_bytes;
  for (; size_bytes > 0; ++range) {
    const size_t taken_bytes = std::min(size_bytes, length(*range));
    const size_t offset = end == End::kTop ? range->upper() - taken_bytes : range->lower();
    lease->ranges_.push_back(buffer_.get_span().subspan(offset, taken_bytes));
    free_ranges_ -= Range(offset, offset + taken_bytes);
    size_bytes -= taken_bytes;
  }
  return lease;
}

// Reclaims any loan, and maps a lease of several ranges separately.
Result<TaskArena::Lease> TaskArena::prepare_lease(Lease lease, size_t size_bytes) {
  if (lease->on_reclaim_) lease->on_reclaim_();
  if (lease->ranges_.size() == 1) return lease;
  for (const std::span<std::byte> range : lease->ranges_) {
    discard_pages(range);
  }
  RS_ASSIGN_OR_RETURN(lease->separate_mapping_, AlignedBuffer::allocate(size_bytes));
  return lease;
}

void TaskArena::release_allocation(std::unique_ptr<Allocation> allocation) {
  allocation->separate_mapping_ = AlignedBuffer();
  const MutexLock lock(&mutex_);
  for (const std::span<std::byte> range : allocation->ranges_) {
    const size_t offset = range.data() - buffer_.data();
    free_ranges_ += Range(offset, offset + range.size());
    free_bytes_ += range.size();
  }
  on_reclaim_ = nullptr;
  release_time_ = std::chrono::steady_clock::now();
  output_bytes_ -= allocation->output_bytes_;
  admitted_bytes_ -= allocation->admitted_bytes_;
  state_changed_.notify_all();
}

}  // namespace rangesort::worker
