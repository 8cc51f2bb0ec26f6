#include "worker/buffer_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace rangesort::worker {
namespace {

using Priority = BufferPool::Priority;

void wait_until_blocked(const BufferPool& pool) {
  while (!pool.is_high_priority_blocked()) std::this_thread::yield();
}

TEST(BufferPoolTest, LeasesDistinctBuffersAndReusesTheLastReturned) {
  const auto pool = BufferPool::create(3, 4096).value();
  BufferPool::Lease first = pool->acquire_buffer(Priority::kLow, {}).value();
  const BufferPool::Lease second = pool->acquire_buffer(Priority::kHigh, {}).value();
  const std::byte* const first_address = first->data();
  EXPECT_NE(second->data(), first_address);
  EXPECT_FALSE(pool->is_high_priority_blocked());
  first.reset();
  EXPECT_EQ(pool->acquire_buffer(Priority::kLow, {}).value()->data(), first_address);
}

TEST(BufferPoolTest, GivesYieldedBufferToHighPriorityWaiter) {
  const auto pool = BufferPool::create(1, 4096).value();
  for (int iteration = 0; iteration < 100; ++iteration) {
    BufferPool::Lease reducer_lease = pool->acquire_buffer(Priority::kLow, {}).value();
    bool has_map_run = false;
    const std::jthread map_thread([&] {
      const auto lease = pool->acquire_buffer(Priority::kHigh, {});
      has_map_run = lease.ok();
    });
    wait_until_blocked(*pool);
    reducer_lease.reset();
    const auto next_lease = pool->acquire_buffer(Priority::kLow, {});
    EXPECT_TRUE(has_map_run);
  }
}

TEST(BufferPoolTest, CancelsWaiters) {
  const auto pool = BufferPool::create(1, 4096).value();
  BufferPool::Lease lease = pool->acquire_buffer(Priority::kLow, {}).value();
  const std::stop_source stop_source;
  const auto acquire_buffer = [&](Priority priority) {
    return pool->acquire_buffer(priority, stop_source.get_token()).status();
  };
  auto low_status = std::async(std::launch::async, acquire_buffer, Priority::kLow);
  auto high_status = std::async(std::launch::async, acquire_buffer, Priority::kHigh);
  wait_until_blocked(*pool);
  stop_source.request_stop();
  EXPECT_TRUE(absl::IsCancelled(low_status.get()));
  EXPECT_TRUE(absl::IsCancelled(high_status.get()));
  EXPECT_FALSE(pool->is_high_priority_blocked());
  lease.reset();
  EXPECT_TRUE(pool->acquire_buffer(Priority::kLow, {}).ok());
}

}  // namespace
}  // namespace rangesort::worker
