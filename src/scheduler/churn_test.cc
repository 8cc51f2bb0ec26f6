// A job that loses workers faster than it recomputes their runs says so.

#include <gmock/gmock.h>

#include "scheduler/test_scenario.h"

namespace rangesort::scheduler {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void set_map_duration(Scenario& scenario, Duration duration) {
  for (ScenarioWorker& worker : scenario.workers) worker.map_duration = duration;
}

void replace_worker(Scenario& scenario, size_t index) {
  scenario.kill_worker(index);
  scenario.connect_worker(index);
}

TEST(ChurnTest, JobWithoutNetProgressIsBlockedUntilItAdvances) {
  Scenario scenario(4);
  set_map_duration(scenario, 20s);
  // Each reduce waits for a lost run.
  for (ScenarioWorker& worker : scenario.workers) worker.reduce_duration = Scenario::kNever;
  for (size_t round = 0; round < 12; ++round) {
    replace_worker(scenario, round % 4);
    scenario.run_for(10s);
    if (round >= 5) {
      EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("workers keep being lost"));
    }
  }
  ASSERT_GT(scenario.count_map_reruns(), 12);
  const uint64_t range_count = scenario.get_status().reduces().completed();
  for (ScenarioWorker& worker : scenario.workers) worker.reduce_duration = 2s;
  scenario.run_for(2min);
  ASSERT_GT(scenario.get_status().reduces().completed(), range_count);
  EXPECT_EQ(scenario.get_status().blocked_reason(), "");
}

TEST(ChurnTest, RareRangesBetweenLossesDoNotHideTheBlock) {
  Scenario scenario(4);
  set_map_duration(scenario, 20s);
  for (ScenarioWorker& worker : scenario.workers) worker.reduce_duration = Scenario::kNever;
  for (size_t round = 0; round < 20; ++round) {
    replace_worker(scenario, round % 4);
    if (round % 3 == 2) {
      const uint64_t range_count = scenario.get_status().reduces().completed();
      for (ScenarioWorker& worker : scenario.workers) worker.reduce_duration = 10ms;
      scenario.run_for(100ms);
      for (ScenarioWorker& worker : scenario.workers) worker.reduce_duration = Scenario::kNever;
      ASSERT_GT(scenario.get_status().reduces().completed(), range_count);
    }
    scenario.run_for(7s);
    if (round >= 4) {
      EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("workers keep being lost"));
    }
  }
}

TEST(ChurnTest, MapsWhoseRunsAreLostAreNoProgress) {
  Scenario scenario(4, /*runs_per_worker=*/100, 1, SIZE_MAX, proto::MAP);
  set_map_duration(scenario, 10s);
  scenario.run_for(10s);
  for (size_t round = 0; round < 10; ++round) {
    replace_worker(scenario, round % 4);
    scenario.run_for(7s);
    if (round >= 4) {
      EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("workers keep being lost"));
    }
  }
  EXPECT_GT(scenario.count_map_reruns(), 10);
}

// tests/known_bugs/test_known_repeated_work.py runs this as an expected failure.
TEST(ChurnTest, DISABLED_RestartsOfTheCoordinatorDoNotHideTheBlock) {
  const auto is_reported = [](bool restarts_coordinator) {
    Scenario scenario(4, /*runs_per_worker=*/100, 1, SIZE_MAX, proto::MAP);
    set_map_duration(scenario, 10s);
    for (size_t round = 0; round < 40; ++round) {
      if (restarts_coordinator && round % 2 == 1) scenario.restart_coordinator();
      replace_worker(scenario, round % 4);
      scenario.run_for(7s);
      if (!scenario.get_status().blocked_reason().empty()) return true;
    }
    return false;
  };
  ASSERT_TRUE(is_reported(/*restarts_coordinator=*/false));
  EXPECT_TRUE(is_reported(/*restarts_coordinator=*/true)) << "known bug";
}

TEST(ChurnTest, LossesBetweenWhichTheStoredRunsGrowAreNoBlock) {
  Scenario scenario(4, /*runs_per_worker=*/1000, 1, SIZE_MAX, proto::MAP);
  for (size_t round = 0; round < 10; ++round) {
    replace_worker(scenario, 0);
    scenario.run_for(7s);
    EXPECT_EQ(scenario.get_status().blocked_reason(), "");
  }
  EXPECT_GT(scenario.count_map_reruns(), 10);
}

TEST(ChurnTest, LossesBetweenWhichTheJobAdvancesAreNoBlock) {
  Scenario scenario(4);
  for (size_t round = 0; round < 12; ++round) {
    replace_worker(scenario, round % 4);
    scenario.run_for(20s);
    EXPECT_EQ(scenario.get_status().blocked_reason(), "");
  }
}

TEST(ChurnTest, LongRecoveryFromOneLossOfManyWorkersIsNoBlock) {
  Scenario scenario(8);
  set_map_duration(scenario, 3min);
  for (size_t index = 0; index < 4; ++index) replace_worker(scenario, index);
  scenario.run_for(2min);
  ASSERT_GE(scenario.count_map_reruns(), 8);
  EXPECT_EQ(scenario.get_status().blocked_reason(), "");
}

}  // namespace
}  // namespace rangesort::scheduler
