#include "scheduler/tasks/slot_allocator.h"

#include <gmock/gmock.h>

namespace rangesort::scheduler {
namespace {

using testing::ElementsAre;

// Has one worker with one slot on each host.
class SlotAllocatorTest : public testing::Test {
 protected:
  void add_hosts(size_t count) {
    for (; count > 0; --count) {
      const size_t index = cluster_.workers.get_host_count();
      proto::Hello hello;
      hello.set_worker_id(std::to_string(index));
      hello.set_host(std::to_string(index));
      hello.set_thread_count(1);
      hello.set_host_cpu_count(1);
      hello.set_max_task_count(1);
      cluster_.health.handle_connected(cluster_.workers.connect_worker(index + 1, hello));
    }
  }

  std::vector<WorkerIndex> list_free_indexes() {
    std::vector<WorkerIndex> indexes;
    for (const Worker* worker : slots_.list_candidates()) indexes.push_back(worker->index);
    return indexes;
  }

  void start_attempt(WorkerIndex index) {
    proto::Attempt identity;
    identity.set_attempt_id(std::to_string(index));
    cluster_.attempts.add_attempt(cluster_.workers.get_worker(index), identity);
  }

  void end_attempt(WorkerIndex index) {
    ASSERT_TRUE(cluster_.attempts.remove_attempt(cluster_.workers.get_worker(index),
                                                 std::to_string(index)));
  }

  Context context_{{}, {}, 1'000'000};
  Cluster cluster_{context_};
  SlotAllocator slots_{cluster_, proto::SAMPLE_TASK, {}};
};

TEST_F(SlotAllocatorTest, FindsSlotsThatBecomeFreeWithinAndAcrossTicks) {
  add_hosts(3);
  for (const WorkerIndex index : {0, 1, 2}) start_attempt(index);
  EXPECT_THAT(list_free_indexes(), ElementsAre());
  end_attempt(2);
  EXPECT_THAT(list_free_indexes(), ElementsAre(2));
  end_attempt(0);
  cluster_.attempts.clear_released_workers();
  EXPECT_THAT(list_free_indexes(), ElementsAre(0, 2));
  start_attempt(2);
  add_hosts(1);
  EXPECT_THAT(list_free_indexes(), ElementsAre(0, 3));
}

TEST_F(SlotAllocatorTest, MapsTakeTheFirst1024UsableHostsAndReducesTheLast) {
  add_hosts(1027);
  const auto list_spare_indexes = [&](proto::TaskKind kind) {
    const std::vector<bool> is_spare = find_oversubscribed_workers(
        cluster_, kind, [](const Worker& worker) { return worker.index != 500; });
    std::vector<size_t> indexes;
    for (size_t index = 0; index < is_spare.size(); ++index) {
      if (is_spare[index]) indexes.push_back(index);
    }
    return indexes;
  };
  EXPECT_THAT(list_spare_indexes(proto::MAP_TASK), ElementsAre(1025, 1026));
  EXPECT_THAT(list_spare_indexes(proto::REDUCE_TASK), ElementsAre(0, 1));
  EXPECT_THAT(list_spare_indexes(proto::VERIFY_TASK), ElementsAre());
}

}  // namespace
}  // namespace rangesort::scheduler
