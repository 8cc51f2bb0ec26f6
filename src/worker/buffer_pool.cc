#include "worker/buffer_pool.h"

namespace rangesort::worker {

Result<std::unique_ptr<BufferPool>> BufferPool::create(size_t buffer_count, size_t buffer_bytes) {
  std::unique_ptr<BufferPool> pool(new BufferPool);
  pool->buffers_.resize(buffer_count);
  for (AlignedBuffer& buffer : pool->buffers_) {
    RS_ASSIGN_OR_RETURN(buffer, AlignedBuffer::allocate(buffer_bytes));
    pool->free_buffers_.push_back(&buffer);
  }
  return pool;
}

Result<BufferPool::Lease> BufferPool::acquire_buffer(Priority priority,
                                                     const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (priority == Priority::kHigh) {
    ++high_priority_waiter_count_;
    state_changed_.wait(lock, stop_token, [&] { return !free_buffers_.empty(); });
    --high_priority_waiter_count_;
    state_changed_.notify_all();
  } else {
    state_changed_.wait(lock, stop_token,
                        [&] { return free_buffers_.size() > high_priority_waiter_count_; });
  }
  if (stop_token.stop_requested()) {
    return make_error(StatusCode::kCancelled, "the task was aborted while it waited for memory");
  }
  const AlignedBuffer* buffer = free_buffers_.back();
  free_buffers_.pop_back();
  return Lease(buffer, {this});
}

bool BufferPool::is_high_priority_blocked() const {
  const std::lock_guard lock(mutex_);
  return high_priority_waiter_count_ > free_buffers_.size();
}

void BufferPool::return_buffer(const AlignedBuffer* buffer) {
  const std::lock_guard lock(mutex_);
  free_buffers_.push_back(buffer);
  state_changed_.notify_all();
}

}  // namespace rangesort::worker
