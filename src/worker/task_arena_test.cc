#include "worker/task_arena.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <algorithm>
#include <future>
#include <latch>
#include <random>
#include <thread>

namespace rangesort::worker {
namespace {

using namespace std::chrono_literals;
using Lease = TaskArena::Lease;
using Priority = TaskArena::Priority;

constexpr size_t kPageCount = 12;

class TaskArenaTest : public testing::Test {
 protected:
  Lease acquire_memory(size_t page_count, Priority priority = Priority::kLow) {
    return arena_->acquire_memory(page_count * kPageBytes, priority, {}).value();
  }

  Lease acquire_output_buffer(size_t page_count, size_t memory_page_count) {
    return arena_
        ->acquire_output_buffer({memory_page_count * kPageBytes, page_count * kPageBytes}, {})
        .value();
  }

  // Returns kPageCount for a separate mapping.
  size_t get_page_index(const Lease& lease) const {
    const uintptr_t offset =
        reinterpret_cast<uintptr_t>(lease->get_span().data()) - reinterpret_cast<uintptr_t>(start_);
    return std::min(offset / kPageBytes, kPageCount);
  }

  void wait_until_blocked() const {
    while (!arena_->is_high_priority_blocked()) std::this_thread::yield();
  }

  const std::unique_ptr<TaskArena> arena_ = TaskArena::create(kPageCount * kPageBytes).value();
  std::byte* const start_ = acquire_memory(1)->get_span().data();
};

TEST_F(TaskArenaTest, LendsMemoryOnlyWhileIdleAndReclaimsItBeforeTheNextLease) {
  int reclaim_count = 0;
  const auto lend_pages = [&](size_t page_count, std::chrono::hours idle_duration = 0h) {
    return arena_->lend_idle_memory(page_count * kPageBytes, idle_duration, [&] {
      ++reclaim_count;
    }) / kPageBytes;
  };
  Lease lease = acquire_memory(1);
  lease->get_span()[0] = std::byte{1};
  EXPECT_EQ(lend_pages(2), 0U);
  lease.reset();
  EXPECT_EQ(lend_pages(2, 1h), 0U);
  EXPECT_EQ(lend_pages(2 * kPageCount), kPageCount);
  EXPECT_EQ(reclaim_count, 0);
  lease = acquire_memory(1);
  EXPECT_EQ(reclaim_count, 1);
  EXPECT_EQ(lease->get_span()[0], std::byte{0}) << "the loan did not discard the page";
}

TEST_F(TaskArenaTest, ReturnsNoLeaseWhileAnotherThreadHasYetToReclaimTheLoan) {
  std::latch reclaim_started(1);
  std::latch second_lease_returned(1);
  std::atomic<bool> is_reclaimed = false;
  const auto reclaim_memory = [&, test_thread_id = std::this_thread::get_id()] {
    if (std::this_thread::get_id() != test_thread_id) {
      reclaim_started.count_down();
      second_lease_returned.wait();
    }
    is_reclaimed = true;
  };
  ASSERT_EQ(arena_->lend_idle_memory(kPageBytes, 0h, reclaim_memory), kPageBytes);
  const std::jthread first_task([&] { acquire_memory(1); });
  reclaim_started.wait();
  const Lease second_lease = acquire_memory(1);
  EXPECT_TRUE(is_reclaimed);
  second_lease_returned.count_down();
}

TEST_F(TaskArenaTest, LeasesMemoryFromTheBottomAndOutputBuffersFromTheTop) {
  Lease first = acquire_memory(3);
  const Lease output = acquire_output_buffer(2, 3);
  const Lease second = acquire_memory(4, Priority::kHigh);
  EXPECT_EQ(get_page_index(first), 0U);
  EXPECT_EQ(get_page_index(second), 3U);
  EXPECT_EQ(get_page_index(output), 10U);
  first.reset();
  EXPECT_EQ(get_page_index(acquire_memory(2)), 0U);
  EXPECT_EQ(get_page_index(acquire_output_buffer(1, 1)), 9U);
}

TEST_F(TaskArenaTest, TasksOfOneSizeNeverFragmentIt) {
  std::mt19937 random(1);
  std::array<std::pair<Lease, Lease>, 3> tasks;
  for (int step = 0; step < 1000; ++step) {
    auto& [output, memory] = tasks[random() % tasks.size()];
    const bool is_output = random() % 2 == 0;
    Lease& lease = is_output ? output : memory;
    lease = lease ? Lease() : is_output ? acquire_output_buffer(1, 3) : acquire_memory(3);
    ASSERT_TRUE(!lease || get_page_index(lease) < kPageCount);
  }
  tasks = {};
  EXPECT_EQ(get_page_index(acquire_memory(kPageCount)), 0U);
}

TEST_F(TaskArenaTest, MapFitsAroundAnOutputBufferWithoutRaisingTheResidentSize) {
  std::ranges::fill(acquire_memory(kPageCount)->get_span(), std::byte{1});
  Lease finished_output = acquire_output_buffer(2, 2);
  const Lease output = acquire_output_buffer(2, 2);
  finished_output.reset();
  Lease map_memory = acquire_memory(10, Priority::kHigh);
  EXPECT_EQ(map_memory->get_span().size(), 10 * kPageBytes);
  std::ranges::fill(map_memory->get_span(), std::byte{2});
  std::array<unsigned char, kPageCount> residency{};
  ASSERT_EQ(::mincore(start_, kPageCount * kPageBytes, residency.data()), 0);
  EXPECT_EQ(std::ranges::count_if(residency, [](int flags) { return (flags & 1) != 0; }), 2);
  EXPECT_THAT(output->get_span(), testing::Each(std::byte{1}));
  map_memory.reset();
  EXPECT_EQ(get_page_index(acquire_memory(8)), 0U);
}

TEST_F(TaskArenaTest, GivesYieldedMemoryToHighPriorityWaiter) {
  for (int iteration = 0; iteration < 100; ++iteration) {
    Lease reducer_memory = acquire_memory(5);
    bool has_map_run = false;
    const std::jthread map_thread([&] {
      const Lease lease = acquire_memory(10, Priority::kHigh);
      has_map_run = true;
    });
    wait_until_blocked();
    reducer_memory.reset();
    const Lease next_memory = acquire_memory(5);
    EXPECT_TRUE(has_map_run);
  }
}

TEST_F(TaskArenaTest, OutputBuffersLeaveMemoryForTheirHolders) {
  Lease first = acquire_output_buffer(4, 8);
  auto second = std::async(std::launch::async, [&] { return acquire_output_buffer(4, 8); });
  EXPECT_EQ(second.wait_for(50ms), std::future_status::timeout);
  EXPECT_EQ(get_page_index(acquire_memory(8)), 0U);
  first.reset();
  EXPECT_EQ(get_page_index(second.get()), 8U);
}

TEST_F(TaskArenaTest, ReducerFinishesBeforeAMapThatNeedsItsOutputBuffer) {
  Lease output = acquire_output_buffer(4, 8);
  auto map = std::async(std::launch::async, [&] { return acquire_memory(10, Priority::kHigh); });
  EXPECT_EQ(map.wait_for(50ms), std::future_status::timeout);
  EXPECT_FALSE(arena_->is_high_priority_blocked());
  EXPECT_EQ(get_page_index(acquire_memory(8)), 0U);
  output.reset();
  EXPECT_EQ(get_page_index(map.get()), 0U);
}

TEST_F(TaskArenaTest, RefusesTaskThatCanNeverFit) {
  EXPECT_THAT(
      get_message(arena_->acquire_memory(49153, Priority::kHigh, {}).status()),
      testing::HasSubstr("size_bytes=49153 of memory, but the worker has arena_bytes=49152"));
  EXPECT_TRUE(absl::IsInvalidArgument(arena_->acquire_output_buffer({49152, 1}, {}).status()));
}

TEST_F(TaskArenaTest, CancelsWaiters) {
  Lease lease = acquire_memory(kPageCount);
  const std::stop_source stop_source;
  const std::stop_token token = stop_source.get_token();
  const auto wait_for_memory = [&](Priority priority) {
    return arena_->acquire_memory(1, priority, token).status();
  };
  auto low = std::async(std::launch::async, wait_for_memory, Priority::kLow);
  auto high = std::async(std::launch::async, wait_for_memory, Priority::kHigh);
  auto output = std::async(std::launch::async, [&] {
    return arena_->acquire_output_buffer({1, 1}, token).status();
  });
  wait_until_blocked();
  stop_source.request_stop();
  for (auto* status : {&low, &high, &output}) EXPECT_TRUE(absl::IsCancelled(status->get()));
  EXPECT_FALSE(arena_->is_high_priority_blocked());
  lease.reset();
  EXPECT_EQ(get_page_index(acquire_memory(kPageCount)), 0U);
}

TEST_F(TaskArenaTest, ConcurrentTasksOfMixedSizesFinishAndNeverOverlap) {
  const auto run_tasks = [&](uint8_t seed) {
    std::mt19937 random(seed);
    const auto use_lease = [&](const Lease& lease) {
      std::ranges::fill(lease->get_span(), std::byte{seed});
      std::this_thread::yield();
      EXPECT_EQ(std::ranges::count(lease->get_span(), std::byte{seed}),
                std::ssize(lease->get_span()));
    };
    for (int count = 0; count < 100; ++count) {
      use_lease(acquire_memory(1 + random() % kPageCount, Priority::kHigh));
      const size_t window_page_count = 1 + random() % 8;
      const Lease output = acquire_output_buffer(1 + random() % 4, window_page_count);
      use_lease(acquire_memory(window_page_count));
      use_lease(output);
    }
  };
  {
    std::vector<std::jthread> threads;
    for (uint8_t seed = 1; seed <= 6; ++seed) threads.emplace_back(run_tasks, seed);
  }
  EXPECT_EQ(get_page_index(acquire_memory(kPageCount)), 0U);
}

TEST(MemoryLayoutTest, ArenaGrowsWithMemoryAndIsIndependentOfThreads) {
  uint64_t previous_bytes = 0;
  for (uint64_t memory_bytes = kMinWorkerMemoryBytes; memory_bytes < 4 * kGiB;
       memory_bytes += kMiB) {
    const uint64_t arena_bytes = compute_memory_layout(memory_bytes, 1).arena_bytes;
    ASSERT_GT(arena_bytes, std::exchange(previous_bytes, arena_bytes));
    const MemoryLayout layout = compute_memory_layout(memory_bytes, 7);
    ASSERT_EQ(layout.arena_bytes, arena_bytes);
    ASSERT_LE(layout.slot_count * (layout.slot_bytes + layout.output_buffer_bytes), arena_bytes);
    ASSERT_LE(arena_bytes + layout.serving_bytes + layout.index_cache_bytes, memory_bytes);
  }
}

}  // namespace
}  // namespace rangesort::worker
