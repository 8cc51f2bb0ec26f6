#include "scheduler/tasks/host_balancer.h"

#include <gmock/gmock.h>

#include <deque>

namespace rangesort::scheduler {
namespace {

using testing::ElementsAre;

// Has one worker on each host.
class HostBalancerTest : public testing::Test {
 protected:
  void add_host(uint32_t thread_count, int completed_count, int running_count = 0) {
    const size_t index = cluster_.workers.get_host_count();
    proto::Hello hello;
    hello.set_worker_id(std::to_string(index));
    hello.set_host(std::to_string(index));
    hello.set_thread_count(thread_count);
    cluster_.health.handle_connected(cluster_.workers.connect_worker(index + 1, hello));
    const Attempt attempt = {.worker_index = static_cast<WorkerIndex>(index)};
    for (int count = 0; count < completed_count; ++count) balancer_.record_success(attempt);
    for (int count = 0; count < running_count; ++count) {
      group_[attempts_.size()] = {&attempts_.emplace_back(attempt)};
    }
  }

  // Returns how many more tasks each host may start.
  std::vector<int> count_allowed_starts(size_t queued_count) {
    balancer_.update_shares(group_, queued_count);
    std::vector<int> counts;
    for (const Worker& worker : cluster_.workers.get_workers()) {
      for (counts.push_back(0); balancer_.has_room(worker); ++counts.back()) {
        balancer_.record_start(worker);
      }
    }
    return counts;
  }

  Context context_{{}, {}, 1'000'000};
  Cluster cluster_{context_};
  HostBalancer balancer_{cluster_};
  std::deque<Attempt> attempts_;
  AttemptTable::Group group_;
};

TEST_F(HostBalancerTest, OneHostGetsEveryTask) {
  add_host(4, 7, 3);
  EXPECT_THAT(count_allowed_starts(5), ElementsAre(5));
}

TEST_F(HostBalancerTest, ThreadCountsDecideBeforeAnyProgress) {
  add_host(16, 0);
  add_host(2, 0);
  EXPECT_THAT(count_allowed_starts(18), ElementsAre(16, 2));
}

TEST_F(HostBalancerTest, FasterHostGetsMoreOfTheLastTasks) {
  add_host(4, 29);
  add_host(4, 9);
  EXPECT_THAT(count_allowed_starts(8), ElementsAre(6, 2));
}

TEST_F(HostBalancerTest, RunningTasksCountAgainstTheShare) {
  add_host(4, 20, 3);
  add_host(4, 20, 1);
  EXPECT_THAT(count_allowed_starts(2), ElementsAre(0, 2));
}

TEST_F(HostBalancerTest, IdleHostAlwaysGetsATask) {
  add_host(4, 100, 4);
  add_host(4, 0);
  EXPECT_THAT(count_allowed_starts(1), ElementsAre(1, 1));
}

TEST_F(HostBalancerTest, DrainingHostLeavesItsShareToTheOthers) {
  add_host(4, 20, 4);
  add_host(4, 20);
  cluster_.workers.get_worker(0).draining = true;
  EXPECT_EQ(count_allowed_starts(4)[1], 4);
}

}  // namespace
}  // namespace rangesort::scheduler
