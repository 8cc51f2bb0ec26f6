#include <gtest/gtest.h>

#include "scheduler/cluster/fetch_health.h"

namespace rangesort::scheduler {
namespace {

// 1,000 single-threaded workers, 8 on each host of 2 CPUs.
class LargeClusterTest : public testing::Test {
 protected:
  LargeClusterTest() {
    for (WorkerIndex index = 0; index < 1000; ++index) {
      proto::Hello hello;
      hello.set_worker_id(std::to_string(index));
      hello.set_host(std::to_string(index / 8));
      hello.set_host_cpu_count(2);
      hello.set_memory_bytes(kMinWorkerMemoryBytes);
      hello.set_thread_count(1);
      workers_.connect_worker(index + 1, hello);
    }
  }

  // Each second, `reporter_count` workers report the last `holder_count` ones as unreachable.
  size_t count_degraded_holders(WorkerIndex reporter_count, WorkerIndex holder_count,
                                int duration_seconds) {
    proto::FetchProblem problem;
    for (WorkerIndex index = 1000 - holder_count; index < 1000; ++index) {
      problem.add_unreachable_worker_ids(std::to_string(index));
    }
    std::set<WorkerIndex> degraded;
    for (int second = 0; second < duration_seconds; ++second) {
      context_.set_time(context_.get_time() + 1000);
      for (WorkerIndex index = 0; index < reporter_count; ++index) {
        health_.add_report(workers_.get_worker(index), problem);
      }
      degraded.merge(health_.update_states());
    }
    return degraded.size();
  }

  Context context_{{}, {}, 1'000'000};
  WorkerTable workers_{context_};
  FetchHealth health_{context_, workers_};
};

TEST_F(LargeClusterTest, NextWorkerOfHostReplacesUnusableOne) {
  const std::set<WorkerIndex> surplus =
      workers_.find_surplus_workers([](const Worker& worker) { return worker.index != 0; });
  EXPECT_EQ(surplus.size(), 749);
  EXPECT_EQ(*surplus.begin(), 3);
}

TEST_F(LargeClusterTest, FewBriefReportsDegradeNoHolder) {
  EXPECT_EQ(count_degraded_holders(50, 50, 8), 0);
}

TEST_F(LargeClusterTest, PersistentReportsOfOneWorkerDegradeHolders) {
  EXPECT_EQ(count_degraded_holders(1, 50, 30), 50);
}

TEST_F(LargeClusterTest, BriefReportsOfMostWorkersDegradeBoundedNumberOfHolders) {
  EXPECT_EQ(count_degraded_holders(600, 50, 4), 5);
}

}  // namespace
}  // namespace rangesort::scheduler
