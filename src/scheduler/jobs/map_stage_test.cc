#include <gtest/gtest.h>

#include "scheduler/test_scenario.h"

namespace rangesort::scheduler {
namespace {

using namespace std::chrono_literals;

const uint32_t kMaxLossCount = kPolicy.max_losses_per_run;

void lose_run_repeatedly(Scenario& scenario, uint32_t loss_count) {
  for (uint32_t count = 0; count < loss_count; ++count) {
    scenario.lose_run(0);
    scenario.run_for(10s);
  }
}

TEST(RunLossTest, RepeatedLossesFailNoJobThatKeepsAdvancing) {
  Scenario scenario(4);
  lose_run_repeatedly(scenario, 2 * kMaxLossCount);
  EXPECT_EQ(scenario.count_events("run_lost"), 2 * kMaxLossCount);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
}

TEST(RunLossTest, RepeatedLossesWithoutAnAcceptedRangeFailTheJob) {
  Scenario scenario(4);
  for (ScenarioWorker& worker : scenario.workers) worker.reduce_duration = 1h;
  lose_run_repeatedly(scenario, kMaxLossCount);
  EXPECT_EQ(scenario.get_status().error().code(), "scratch_failed");
}

}  // namespace
}  // namespace rangesort::scheduler
