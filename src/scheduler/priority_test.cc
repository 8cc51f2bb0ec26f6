// A job that yields to one with a higher priority loses little work, and reports what it loses.

#include <gmock/gmock.h>

#include "scheduler/test_scenario.h"

namespace rangesort::scheduler {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kWorkerCount = 4;
constexpr uint64_t kSlotCount = 2 * kWorkerCount;

void set_reduce_duration(Scenario& scenario, Duration duration) {
  for (ScenarioWorker& worker : scenario.workers) worker.reduce_duration = duration;
}

uint64_t count_discarded_reduces(const proto::JobStatus& status) {
  return status.reduces().attempts() - status.reduces().completed();
}

TEST(PriorityTest, OutrankedJobFinishesItsRunningTasksAndStartsNoOther) {
  Scenario scenario(kWorkerCount);
  const proto::JobStatus initial_status = scenario.get_status();
  ASSERT_EQ(count_discarded_reduces(initial_status), kSlotCount);
  scenario.submit_urgent_job();
  scenario.run_for(2100ms);
  const proto::JobStatus status = scenario.get_status();
  EXPECT_EQ(status.state(), proto::QUEUED);
  EXPECT_EQ(status.reduces().completed(), initial_status.reduces().attempts());
  EXPECT_EQ(count_discarded_reduces(status), 0);
  EXPECT_EQ(status.reexecuted_bytes(), 0);
}

TEST(PriorityTest, OutrankedJobFinishesItsRunningMaps) {
  Scenario scenario(kWorkerCount, /*runs_per_worker=*/100, 1, SIZE_MAX, proto::MAP);
  const proto::TaskCounters maps = scenario.get_status().maps();
  ASSERT_EQ(maps.attempts(), maps.completed() + kSlotCount);
  scenario.submit_urgent_job();
  scenario.run_for(1100ms);
  EXPECT_EQ(scenario.get_status().state(), proto::QUEUED);
  EXPECT_EQ(scenario.get_status().maps().completed(), maps.attempts());
}

TEST(PriorityTest, HungTasksDelayTheSuspensionByAtMostTheTimeoutAndCountAsRepeated) {
  Scenario scenario(kWorkerCount);
  scenario.workers[0].reduce_duration = Scenario::kNever;
  scenario.submit_urgent_job();
  scenario.run_for(10100ms);
  const proto::JobStatus status = scenario.get_status();
  EXPECT_EQ(status.state(), proto::QUEUED);
  EXPECT_EQ(count_discarded_reduces(status), 2);
  EXPECT_EQ(status.reexecuted_bytes(), 2 * status.input_bytes() / status.reduces().total());
}

TEST(PriorityTest, LongTasksDelayTheSuspensionOnlyNearTheirEnd) {
  for (const bool is_near_end : {false, true}) {
    Scenario scenario(kWorkerCount);
    set_reduce_duration(scenario, 100s);
    const uint64_t attempt_count = scenario.get_status().reduces().attempts();
    while (scenario.get_status().reduces().attempts() == attempt_count) scenario.run_for(1s);
    scenario.run_for(is_near_end ? 95s : 20s);
    scenario.submit_urgent_job();
    scenario.run_for(100ms);
    EXPECT_EQ(scenario.get_status().state(), is_near_end ? proto::RUNNING : proto::QUEUED);
    scenario.run_for(10s);
    EXPECT_EQ(count_discarded_reduces(scenario.get_status()), is_near_end ? 0 : kSlotCount);
  }
}

TEST(PriorityTest, ReducesThatWaitForALostRunDoNotDelayTheSuspension) {
  Scenario scenario(kWorkerCount);
  set_reduce_duration(scenario, Scenario::kNever);
  scenario.submit_urgent_job();
  scenario.run_for(100ms);
  ASSERT_EQ(scenario.get_status().state(), proto::RUNNING);
  scenario.kill_worker(0);
  scenario.run_for(100ms);
  EXPECT_EQ(scenario.get_status().state(), proto::QUEUED);
}

TEST(PriorityTest, JobContinuesIfTheUrgentOneIsCancelledFirst) {
  Scenario scenario(kWorkerCount);
  scenario.workers[0].reduce_duration = Scenario::kNever;
  scenario.submit_urgent_job();
  scenario.run_for(3s);
  const uint64_t attempt_count = scenario.get_status().reduces().attempts();
  scenario.cancel_job("urgent");
  scenario.run_for(20s);
  EXPECT_GT(scenario.get_status().reduces().attempts(), attempt_count + kSlotCount);
  EXPECT_EQ(scenario.count_events("job_suspended"), 0);
}

}  // namespace
}  // namespace rangesort::scheduler
