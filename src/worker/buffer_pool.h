#pragma once

#include <condition_variable>
#include <cstddef>
#include <memory>
#include <mutex>
#include <span>
#include <stop_token>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/status.h"

namespace rangesort::worker {

// Equal buffers that are mapped once and leased to tasks: a worker's slots, or its output buffers.
// The most recently returned buffer is leased first, because its pages are resident. Thread-safe.
class BufferPool {
 public:
  enum class Priority { kLow, kHigh };

  struct LeaseDeleter {
    BufferPool* pool;
    void operator()(const AlignedBuffer* buffer) const { pool->return_buffer(buffer); }
  };
  // Must not outlive the pool.
  using Lease = std::unique_ptr<const AlignedBuffer, LeaseDeleter>;

  static Result<std::unique_ptr<BufferPool>> create(size_t buffer_count, size_t buffer_bytes);

  // Waits for a free buffer. A low-priority caller gets only one that no high-priority caller
  // waits for. Returns kCancelled once `stop_token` is signalled.
  Result<Lease> acquire_buffer(Priority priority, const std::stop_token& stop_token);

  // Returns whether a high-priority caller cannot continue until another lease ends.
  bool is_high_priority_blocked() const;

 private:
  BufferPool() = default;
  void return_buffer(const AlignedBuffer* buffer);

  std::vector<AlignedBuffer> buffers_;
  mutable std::mutex mutex_;
  std::condition_variable_any state_changed_;
  std::vector<const AlignedBuffer*> free_buffers_;
  size_t high_priority_waiter_count_ = 0;
};

}  // namespace rangesort::worker
