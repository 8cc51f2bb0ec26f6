// One scenario for each rule of WorkerHealth. Unless a test says otherwise, 20 workers hold two
// runs each, so that the budget for optional work is two runs.

#include <gmock/gmock.h>

#include <span>

#include "scheduler/cluster/serving_monitor.h"
#include "scheduler/test_scenario.h"

namespace rangesort::scheduler {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void stall_disk(ScenarioWorker& worker) {
  worker.busy_fraction = 1;
  worker.serving_rate = 0;
}

void cut_off_holder(Scenario& scenario, size_t holder) {
  for (size_t index = 0; index < scenario.workers.size(); ++index) {
    if (index != holder) scenario.workers[index].unreachable_holders.insert(holder);
  }
}

TEST(SilenceTest, ClosedSessionLosesRunsAtOnce) {
  Scenario scenario(20, 10);
  scenario.kill_worker(0);
  scenario.run_for(50ms);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
}

TEST(SilenceTest, SuspectWorkerGetsRerunsWithinBudgetAndThenLosesItsWork) {
  Scenario scenario(4, 10);  // The budget is 2 of 40 runs.
  scenario.workers[0].is_silent = true;
  scenario.run_for(1500ms);
  EXPECT_EQ(scenario.get_worker_status(0).state(), "alive");
  scenario.run_for(4s);
  EXPECT_EQ(scenario.get_worker_status(0).state(), "suspect");
  EXPECT_EQ(scenario.count_map_reruns(), 2);
  scenario.run_for(4s);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
  EXPECT_EQ(scenario.get_worker_status(0).state(), "suspect");
  scenario.run_for(11s);
  EXPECT_EQ(scenario.get_worker_status(0).state(), "lost");
  EXPECT_EQ(scenario.count_map_reruns(), 10);
}

TEST(SilenceTest, ShortSilenceIsALossUnderChurnUntilASuspectWorkerReturns) {
  Scenario scenario(20, 20, 1000, SIZE_MAX, proto::REDUCE, /*run_storage_url=*/"/runs");
  for (size_t index = 10; index < 20; ++index) {
    scenario.kill_worker(index);
    scenario.run_for(500ms);
  }
  scenario.run_for(1min);
  ASSERT_EQ(scenario.count_events("runs_uploaded"), 1);
  const auto count_reruns_of_pause = [&](size_t index) {
    const uint64_t previous_count = scenario.count_map_reruns();
    scenario.workers[index].is_silent = true;
    scenario.run_for(1400ms);
    scenario.workers[index].is_silent = false;
    scenario.run_for(10s);
    return scenario.count_map_reruns() - previous_count;
  };
  EXPECT_GT(count_reruns_of_pause(0), 0);
  EXPECT_EQ(count_reruns_of_pause(1), 0);
  scenario.run_for(kPolicy.gap_lifetime);
  EXPECT_GT(count_reruns_of_pause(2), 0);
}

// Returns the reruns that a pause of 1.4 s causes, after 4 of 20 workers were lost in the middle of
// a job: two at first, and two `loss_interval` later.
uint64_t count_reruns_of_pause_after_losses(Duration loss_interval,
                                            const std::string& run_storage_url) {
  Scenario scenario(20, 2, 100, SIZE_MAX, proto::REDUCE, run_storage_url);
  scenario.run_for(28s);
  for (const size_t index : {16, 17}) scenario.kill_worker(index);
  scenario.run_for(loss_interval);
  for (const size_t index : {18, 19}) scenario.kill_worker(index);
  scenario.run_for(3s);
  EXPECT_EQ(scenario.count_events("runs_uploaded"), 0);
  const uint64_t previous_count = scenario.count_map_reruns();
  scenario.workers[0].is_silent = true;
  scenario.run_for(1400ms);
  return scenario.count_map_reruns() - previous_count;
}

TEST(SilenceTest, ShortSilenceIsALossAtARateThatTakesHalfOfAllWorkersButNeedsNoUploads) {
  EXPECT_GT(count_reruns_of_pause_after_losses(2s, "/runs"), 0);
  EXPECT_EQ(count_reruns_of_pause_after_losses(2s, ""), 0);
  EXPECT_EQ(count_reruns_of_pause_after_losses(0s, "/runs"), 0);
  EXPECT_EQ(count_reruns_of_pause_after_losses(30s, "/runs"), 0);
}

TEST(SilenceTest, HolderServesItsStoredRunsAgainAfterALateHeartbeat) {
  Scenario scenario(20, 2, 1000, SIZE_MAX, proto::REDUCE, /*run_storage_url=*/"/runs");
  scenario.answers_run_storage_requests = true;
  for (size_t index = 10; index < 20; ++index) {
    scenario.kill_worker(index);
    scenario.run_for(500ms);
  }
  scenario.run_for(10s);
  ASSERT_EQ(scenario.first_holders.at(0), 0);
  scenario.workers[0].is_silent = true;
  for (int count = 0; count < 20 && scenario.first_holders.at(0) == 0; ++count)
    scenario.run_for(50ms);
  ASSERT_NE(scenario.first_holders.at(0), 0);
  scenario.workers[0].is_silent = false;
  scenario.run_for(1s);
  EXPECT_EQ(scenario.first_holders.at(0), 0);
}

TEST(SilenceTest, OneMessageEveryFewSecondsDoesNotEndASilence) {
  Scenario scenario(4, 10);
  scenario.workers[0].heartbeat_interval = 5s;
  scenario.workers[0].reduce_duration = Scenario::kNever;
  scenario.run_for(9s);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
  scenario.run_for(1min);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
  EXPECT_EQ(scenario.count_events("worker_suspected"), 1);
}

TEST(SilenceTest, PauseOfAllWorkersRerunsNothingEvenIfTheyResumeInTurn) {
  Scenario scenario(20);
  for (ScenarioWorker& worker : scenario.workers) worker.is_silent = true;
  scenario.run_for(15s);
  EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("heartbeats"));
  EXPECT_FALSE(scenario.get_status().has_estimated_finish_unix_ms());
  for (ScenarioWorker& worker : scenario.workers) {
    worker.is_silent = false;
    scenario.run_for(100ms);
  }
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  EXPECT_FALSE(scenario.get_status().has_blocked_reason());
}

TEST(SilenceTest, SilentMajorityIsLostOnlyWithItsSessions) {
  Scenario scenario(20);
  for (size_t index = 0; index < 15; ++index) scenario.workers[index].is_silent = true;
  scenario.run_for(19s);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  scenario.run_for(10s);
  EXPECT_EQ(scenario.get_status().workers().lost(), 15);
  EXPECT_EQ(scenario.count_map_reruns(), 30);
}

TEST(SilenceTest, LateHeartbeatsOfOthersRaiseTheSuspicionTimeout) {
  Scenario scenario(20);
  scenario.workers[1].heartbeat_interval = 1800ms;
  scenario.workers[1].reduce_duration = Scenario::kNever;  // A result would end its silence.
  scenario.run_for(5s);
  scenario.workers[0].is_silent = true;
  scenario.run_for(3s);
  EXPECT_EQ(scenario.get_worker_status(0).state(), "alive");
  scenario.run_for(1s);
  EXPECT_EQ(scenario.get_worker_status(0).state(), "suspect");
}

TEST(SilenceTest, SlightlyLateHeartbeatsOfMostWorkersGiveTheLongestSuspicionTimeout) {
  Scenario scenario(20);
  for (ScenarioWorker& worker : scenario.workers) {
    worker.heartbeat_interval = 800ms;
    worker.reduce_duration = Scenario::kNever;
  }
  scenario.workers[0].is_silent = true;
  scenario.run_for(5s);
  EXPECT_EQ(scenario.get_worker_status(0).state(), "alive");
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  scenario.run_for(2s);
  EXPECT_EQ(scenario.get_worker_status(0).state(), "suspect");
}

TEST(SilenceTest, PauseOfCoordinatorCountsAgainstNobody) {
  Scenario scenario(20);
  scenario.pause_coordinator(10min);
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_events("worker_suspected"), 0);
  EXPECT_EQ(scenario.count_backups(), 0);
}

TEST(SilenceTest, PauseOfCoordinatorDoesNotLoseASuspectWorkersRuns) {
  Scenario scenario(4, 10);
  scenario.workers[0].is_silent = true;
  scenario.run_for(4s);
  scenario.pause_coordinator(4s);
  scenario.run_for(1s);
  EXPECT_EQ(scenario.get_worker_status(0).state(), "suspect");
  EXPECT_EQ(scenario.count_map_reruns(), 2);
}

TEST(SilenceTest, WorkerThatKeepsRestartingCostsOnlyItsRuns) {
  Scenario scenario(20);
  for (int count = 0; count < 10; ++count) {
    scenario.kill_worker(0);
    scenario.run_for(500ms);
    scenario.connect_worker(0);
    scenario.run_for(2500ms);
  }
  EXPECT_EQ(scenario.count_events("worker_lost"), 10);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
}

TEST(SilenceTest, RerunsOutlastTheSingleMessagesOfALostWorker) {
  Scenario scenario(4);
  for (ScenarioWorker& worker : scenario.workers) worker.map_duration = 20s;
  scenario.workers[0].heartbeat_interval = 5s;
  scenario.workers[0].reduce_duration = Scenario::kNever;
  scenario.run_for(15s);
  const uint64_t rerun_count = scenario.count_map_reruns();
  EXPECT_GE(rerun_count, 2);
  scenario.run_for(1min);
  EXPECT_EQ(scenario.count_map_reruns(), rerun_count);
}

TEST(LinkTest, OneReducersReportsMoveItsRangesAndRerunNoMap) {
  for (const size_t holder_count : {1, 99}) {
    Scenario scenario(100, 2, 100);
    for (size_t holder = 1; holder <= holder_count; ++holder) {
      scenario.workers[0].unreachable_holders.insert(holder);
    }
    scenario.run_for(30s);
    EXPECT_EQ(scenario.count_events("worker_isolated"), 1);
    EXPECT_EQ(scenario.get_worker_status(0).running_task_count(), 0);
    EXPECT_EQ(scenario.count_map_reruns(), 0);
  }
}

TEST(LinkTest, OnlyReducerThatIsCutOffLosesRangesBeyondTheBudget) {
  for (const auto& [holder_count, expected_task_count] : {std::pair(1, 2), std::pair(10, 0)}) {
    Scenario scenario(20);
    scenario.workers[19].is_silent = true;  // The reruns of its two runs take the budget.
    scenario.run_for(3s);
    scenario.workers[19].is_silent = false;
    ASSERT_EQ(scenario.count_map_reruns(), 2);
    for (int holder = 1; holder <= holder_count; ++holder) {
      scenario.workers[0].unreachable_holders.insert(holder);
    }
    scenario.run_for(10s);
    EXPECT_EQ(scenario.count_events("worker_isolated"), 1);
    EXPECT_EQ(scenario.get_worker_status(0).running_task_count(), expected_task_count);
  }
}

TEST(LinkTest, ReportsAboutASilentHolderIsolateNoReducer) {
  Scenario scenario(20);
  scenario.workers[2].heartbeat_interval = 3s;  // Raises the suspicion timeout to 6 s.
  scenario.workers[2].reduce_duration = Scenario::kNever;
  scenario.run_for(8s);
  scenario.workers[1].is_silent = true;
  scenario.run_for(2s);
  scenario.workers[0].unreachable_holders = {1};
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_events("worker_isolated"), 0);
}

TEST(LinkTest, IsolatedReducerIsTriedAgainLater) {
  Scenario scenario(20);
  scenario.workers[0].unreachable_holders = {1, 2, 3};
  scenario.run_for(10s);
  scenario.workers[0].unreachable_holders = {};
  EXPECT_EQ(scenario.get_worker_status(0).running_task_count(), 0);
  scenario.run_for(60s);
  EXPECT_EQ(scenario.get_worker_status(0).running_task_count(), 2);
}

TEST(LinkTest, ReportsDoNotAddUpAgainstAHolderThatWasReachedBetweenThem) {
  Scenario scenario(20);
  scenario.workers[1].unreachable_holders = {0};
  scenario.run_for(20s);
  scenario.workers[2].unreachable_holders = {0};
  scenario.run_for(20s);
  EXPECT_EQ(scenario.count_events("worker_isolated"), 2);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
}

TEST(LinkTest, BrokenLinkAmongThreeWorkersCostsRunsOnlyWithoutTheThird) {
  Scenario scenario(3, 10);
  scenario.workers[0].unreachable_holders = {1};
  scenario.workers[1].unreachable_holders = {0};
  scenario.run_for(25s);
  EXPECT_EQ(scenario.count_events("worker_isolated"), 2);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  scenario.kill_worker(2);
  scenario.run_for(30s);
  EXPECT_GT(scenario.count_events("holder_degraded"), 0);
}

TEST(LinkTest, HolderThatManyCannotReachLosesItsRuns) {
  Scenario scenario(4, 10);
  cut_off_holder(scenario, 0);
  scenario.run_for(6s);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
  scenario.run_for(6s);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
  EXPECT_EQ(scenario.count_events("worker_isolated"), 0);
}

TEST(LinkTest, LastReporterOfAHolderIsIsolatedOnlyIfItKeepsFailingAlone) {
  for (const auto& [extra_duration, expected_count] : {std::pair(1s, 0), std::pair(5s, 1)}) {
    Scenario scenario(20);
    cut_off_holder(scenario, 0);
    scenario.run_for(10s);
    for (size_t index = 2; index < 20; ++index) scenario.workers[index].unreachable_holders = {};
    scenario.run_for(extra_duration);
    scenario.workers[1].unreachable_holders = {};
    scenario.run_for(5s);
    EXPECT_EQ(scenario.count_events("holder_degraded"), 1);
    EXPECT_EQ(scenario.count_events("worker_isolated"), expected_count);
  }
}

TEST(LinkTest, BriefCutCostsOnlyOptionalReruns) {
  Scenario scenario(4, 10);
  cut_off_holder(scenario, 0);
  scenario.run_for(5s);
  for (ScenarioWorker& worker : scenario.workers) worker.unreachable_holders = {};
  scenario.run_for(30s);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
  EXPECT_EQ(scenario.get_worker_status(0).problem(), "");
}

// As when all reducers connect at once, at the start of the reduce phase.
TEST(LinkTest, ReportsForTwoSecondsCostNoRerun) {
  Scenario scenario(20);
  scenario.workers[0].busy_fraction = 0;
  cut_off_holder(scenario, 0);
  scenario.run_for(3s);
  for (ScenarioWorker& worker : scenario.workers) worker.unreachable_holders = {};
  scenario.run_for(30s);
  EXPECT_EQ(scenario.count_events("holder_degraded"), 0);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
}

// Makes `reporter_count` reducers at a time fail to reach worker 0, each for 5 s.
void rotate_failed_connections(Scenario& scenario, size_t reporter_count) {
  for (size_t first = 1; first + reporter_count <= scenario.workers.size();
       first += reporter_count) {
    const auto reporters = std::span(scenario.workers).subspan(first, reporter_count);
    for (ScenarioWorker& worker : reporters) worker.unreachable_holders = {0};
    scenario.run_for(5s);
    for (ScenarioWorker& worker : reporters) worker.unreachable_holders = {};
  }
}

TEST(LinkTest, BriefFailuresToReachAHolderThatDeliversCountAgainstNobody) {
  for (const size_t reporter_count : {1, 3}) {
    Scenario scenario(20);
    rotate_failed_connections(scenario, reporter_count);
    EXPECT_EQ(scenario.count_events("holder_degraded"), 0);
    EXPECT_EQ(scenario.count_events("worker_isolated"), 0);
    EXPECT_EQ(scenario.count_map_reruns(), 0);
  }
}

// It may deliver only to the reducers of its own host.
TEST(LinkTest, WorkersWithoutReducesAreNoEvidenceThatAHolderDelivers) {
  Scenario scenario(20);
  for (size_t index = 1; index < 20; ++index) {
    if (index < 8) {
      scenario.workers[index].unreachable_holders = {0};
    } else {
      scenario.workers[index].heartbeat.set_fetching_reduce_count(0);
    }
  }
  scenario.run_for(6s);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
}

TEST(LinkTest, BriefFailuresOfChangingReducersLoseNoRuns) {
  Scenario scenario(20, 10);  // The budget is 10 of 200 runs.
  scenario.workers[0].busy_fraction = 0;
  scenario.workers[19].is_silent = true;  // The reruns of its runs take the budget.
  scenario.run_for(3s);
  scenario.workers[19].is_silent = false;
  ASSERT_EQ(scenario.count_map_reruns(), 10);
  rotate_failed_connections(scenario, 3);
  EXPECT_GT(scenario.count_events("holder_degraded"), 0);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
}

TEST(LinkTest, PacketLossOnAllLinksCountsAgainstNobodyWhileItLasts) {
  constexpr size_t kWorkerCount = 6;
  Scenario scenario(kWorkerCount, 5);
  for (size_t index = 0; index < kWorkerCount; ++index) {
    scenario.workers[index].unreachable_holders = {(index + 1) % kWorkerCount};
    scenario.run_for(2s);
    scenario.workers[index].unreachable_holders.clear();
  }
  scenario.run_for(3s);
  scenario.workers[1].unreachable_holders = scenario.workers[2].unreachable_holders = {0};
  scenario.workers[3].unreachable_holders = {4};
  scenario.run_for(15s);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  EXPECT_EQ(scenario.count_events("worker_isolated"), 0);
  scenario.run_for(kPolicy.gap_lifetime);
  EXPECT_EQ(scenario.count_map_reruns(), 5);
}

TEST(LinkTest, SecondReporterMovesTheFaultFromTheFirstToTheHolder) {
  Scenario scenario(20);
  scenario.workers[1].unreachable_holders = {0};
  scenario.run_for(10s);
  EXPECT_THAT(scenario.get_worker_status(1).problem(), HasSubstr("it cannot reach"));
  scenario.workers[2].unreachable_holders = {0};
  scenario.run_for(2s);
  EXPECT_EQ(scenario.get_worker_status(1).problem(), "");
  EXPECT_THAT(scenario.get_worker_status(0).problem(), HasSubstr("other workers cannot reach"));
}

TEST(LinkTest, ReducersThatReachNoHolderAreNoEvidenceAgainstOne) {
  Scenario scenario(20);
  // A finished reduce would clear the reports of the first three.
  for (ScenarioWorker& worker : scenario.workers) worker.reduce_duration = Scenario::kNever;
  for (size_t holder = 4; holder < 20; ++holder) {
    for (const size_t reducer : {0, 1, 2})
      scenario.workers[reducer].unreachable_holders.insert(holder);
  }
  scenario.workers[3].unreachable_holders = {4, 5, 6};  // It has the slices of the others.
  scenario.run_for(20s);
  EXPECT_EQ(scenario.count_events("worker_isolated"), 4);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
}

TEST(LinkTest, EvenPartitionKeepsOneSide) {
  Scenario scenario(8);
  for (size_t index = 0; index < 8; ++index) {
    scenario.workers[index].unreachable_holders =
        index < 4 ? std::set<size_t>{4, 5, 6, 7} : std::set<size_t>{0, 1, 2, 3};
  }
  scenario.run_for(20s);
  EXPECT_EQ(scenario.count_map_reruns(), 8);
  for (size_t index = 0; index < 8; ++index) {
    EXPECT_EQ(scenario.get_worker_status(index).run_count() > 2, index < 4);
  }
}

TEST(LinkTest, FailureOfAllLinksBlocksTheJobBeforeOneWorkerTakesOver) {
  Scenario scenario(8);
  for (size_t holder = 0; holder < 8; ++holder) cut_off_holder(scenario, holder);
  scenario.run_for(4min);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("cannot reach each other"));
  scenario.run_for(90s);
  EXPECT_EQ(scenario.get_worker_status(0).run_count(), 16);
  EXPECT_EQ(scenario.count_map_reruns(), 14);
}

TEST(LinkTest, LoopbackAddressGetsNoMapsOnceAnotherHostJoins) {
  Scenario scenario(3, 10);
  scenario.workers[0].hello.set_address("127.0.0.1:7401");
  scenario.workers[1].hello.set_host("other");
  scenario.connect_worker(0);
  EXPECT_EQ(scenario.get_worker_status(0).problem(), "");
  scenario.connect_worker(1);
  scenario.run_for(20s);
  EXPECT_THAT(scenario.get_worker_status(0).problem(), HasSubstr("loopback"));
  EXPECT_EQ(scenario.count_map_reruns(), 20);
  EXPECT_EQ(scenario.get_worker_status(0).run_count(), 0);
}

TEST(ServingTest, EquallySlowOrStalledHoldersAreNotSlow) {
  for (const double rate : {0.0, 1e3}) {
    Scenario scenario(20);
    for (ScenarioWorker& worker : scenario.workers) {
      worker.busy_fraction = 1;
      worker.serving_rate = rate;
      worker.reduce_duration = Scenario::kNever;
    }
    scenario.run_for(4min);
    EXPECT_EQ(scenario.count_map_reruns(), 0);
    EXPECT_EQ(scenario.count_backups(), 0);
  }
}

TEST(ServingTest, SaturatedHolderIsSlowOnlyIfFarBelowTheMedianRate) {
  for (const auto& [slowdown, expected_rerun_count] : {std::pair(3, 0), std::pair(20, 2)}) {
    Scenario scenario(20);
    scenario.workers[0].busy_fraction = 1;
    scenario.workers[0].serving_rate /= slowdown;
    scenario.run_for(20s);
    EXPECT_EQ(scenario.count_map_reruns(), expected_rerun_count);
  }
}

TEST(ServingTest, HoldersThatReadRunStorageAreComparedOnlyWithEachOther) {
  constexpr uint32_t kRunsPerWorker = 5;
  Scenario scenario(20, kRunsPerWorker, 1000, SIZE_MAX, proto::REDUCE, /*run_storage_url=*/"/runs");
  scenario.answers_run_storage_requests = true;
  scenario.drain_worker(0);
  scenario.run_for(5s);
  for (uint32_t run_id = 0; run_id < kRunsPerWorker; ++run_id) {
    ASSERT_NE(scenario.first_holders.at(run_id), 0);
    ScenarioWorker& holder = scenario.workers[scenario.first_holders.at(run_id)];
    holder.busy_fraction = 1;
    holder.serving_rate /= 20;
  }
  scenario.run_for(30s);
  EXPECT_EQ(scenario.count_events("worker_avoided"), 0);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  scenario.workers[scenario.first_holders.at(0)].serving_rate /= 20;
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_events("worker_avoided"), 1);
}

TEST(ServingTest, LowRateWithoutSaturationIsNotSlow) {
  Scenario scenario(20);
  scenario.workers[0].serving_rate /= 100;
  scenario.run_for(20s);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
}

TEST(ServingTest, SaturatedHolderIsNotSlowWhileMostReducesMerge) {
  Scenario scenario(20);
  for (ScenarioWorker& worker : scenario.workers) worker.heartbeat.set_merging_reduce_count(3);
  scenario.workers[0].busy_fraction = 1;
  scenario.workers[0].serving_rate /= 20;
  scenario.run_for(1min);
  EXPECT_EQ(scenario.count_events("worker_avoided"), 0);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
}

TEST(ServingTest, HolderThatRecoversFromHarmlessSlownessKeepsItsRuns) {
  Scenario scenario(20);
  for (ScenarioWorker& worker : scenario.workers) worker.map_duration = 60s;
  scenario.kill_worker(19);  // Its two reruns show how long a map takes.
  scenario.run_for(70s);
  scenario.workers[0].busy_fraction = 1;
  scenario.workers[0].serving_rate = 10e6;
  scenario.run_for(10s);
  ASSERT_EQ(scenario.count_events("worker_avoided"), 1);
  scenario.workers[0].busy_fraction = 0.1;
  scenario.run_for(2min);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
}

TEST(ServingTest, RerunStartsOnlyOnceTheSlowHolderWouldFinishLater) {
  Scenario scenario(20);
  for (ScenarioWorker& worker : scenario.workers) worker.map_duration = 60s;
  scenario.kill_worker(19);  // Its two reruns show how long a map takes.
  scenario.run_for(70s);
  const uint64_t run_count = scenario.get_worker_status(0).run_count();
  scenario.workers[0].busy_fraction = 1;
  scenario.workers[0].serving_rate = 10e6;  // Its 200 MB take 20 s.
  scenario.run_for(20s);
  EXPECT_THAT(scenario.get_worker_status(0).problem(), HasSubstr("slower"));
  EXPECT_EQ(scenario.count_map_reruns(), 2);
  scenario.workers[0].serving_rate = 1e3;
  scenario.run_for(2min);
  EXPECT_EQ(scenario.count_map_reruns(), 2 + run_count);
}

TEST(ServingTest, SlowHoldersRunsMoveOnceEachBeyondTheBudget) {
  Scenario scenario(4, 10);  // The budget is 2 of 40 runs.
  scenario.workers[0].busy_fraction = 1;
  scenario.workers[0].serving_rate /= 50;
  scenario.run_for(4s);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  scenario.run_for(4s);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
  scenario.workers[1].busy_fraction = 1;  // Only its own runs have no other copy.
  scenario.workers[1].serving_rate /= 50;
  scenario.run_for(1min);
  EXPECT_EQ(scenario.count_map_reruns(), 20);
}

TEST(HostTest, RerunsAvoidTheHostOfASlowOrUnreachableHolderUnlessItHasMostWorkers) {
  for (const bool is_slow : {false, true}) {
    for (const size_t workers_per_host : {2, 3}) {
      Scenario scenario(4, 10, 1000, workers_per_host);
      if (is_slow) {
        stall_disk(scenario.workers[0]);
      } else {
        cut_off_holder(scenario, 0);
      }
      scenario.run_for(20s);
      EXPECT_EQ(scenario.count_map_reruns(), 10);
      EXPECT_EQ(scenario.get_worker_status(1).run_count() == 10, workers_per_host == 2);
    }
  }
}

// The commit may revoke a range, whose reduce would wait for the slow holder again.
TEST(ServingTest, RunningMovesContinueDuringTheCommitAndNoOtherStarts) {
  Scenario scenario(4, 10, /*ranges_per_worker=*/6);  // The last reduces are half done.
  for (ScenarioWorker& worker : scenario.workers)
    worker.map_duration = worker.reduce_duration = 20s;
  stall_disk(scenario.workers[0]);
  scenario.run_for(15s);
  ASSERT_EQ(scenario.get_status().phase(), proto::COMMIT);
  const uint64_t move_count = scenario.count_map_reruns();
  ASSERT_GT(move_count, 0);
  ASSERT_LT(move_count, 10);
  size_t running_count = 0;
  for (const ScenarioWorker& worker : scenario.workers) running_count += worker.tasks.size();
  EXPECT_EQ(running_count, move_count);
  scenario.run_for(1min);
  EXPECT_EQ(scenario.count_map_reruns(), move_count);
}

TEST(ServingTest, OneStalledHolderIsSlowAndThenLosesItsRunsAfterTheStallTimeout) {
  Scenario scenario(4, 10);
  stall_disk(scenario.workers[0]);
  scenario.run_for(4s);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  scenario.run_for(25s);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
  EXPECT_THAT(scenario.get_worker_status(0).problem(), HasSubstr("slower"));
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
  EXPECT_THAT(scenario.get_worker_status(0).problem(), HasSubstr("stalled"));
}

TEST(ServingTest, OnlyWorkerIsNotSlow) {
  Scenario scenario(1, 10);
  stall_disk(scenario.workers[0]);
  scenario.run_for(20s);
  EXPECT_EQ(scenario.get_worker_status(0).problem(), "");
}

TEST(ServingTest, LateProbesShowThatIdleDisksAreStalledToo) {
  Scenario scenario(20);
  for (ScenarioWorker& worker : scenario.workers) {
    worker.busy_fraction = 0;
    worker.reduce_duration = Scenario::kNever;
    worker.heartbeat.set_is_scratch_probe_late(true);
  }
  stall_disk(scenario.workers[0]);
  scenario.run_for(4min);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
}

TEST(ServingTest, LateHeartbeatsDoNotHideThatMostHoldersAreStalled) {
  Scenario scenario(20);
  for (ScenarioWorker& worker : scenario.workers) {
    stall_disk(worker);
    worker.reduce_duration = Scenario::kNever;
  }
  scenario.run_for(3s);
  for (size_t index = 5; index < 20; ++index) scenario.workers[index].heartbeat_interval = 2500ms;
  scenario.run_for(60s);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
}

TEST(ServingTest, RunsMoveOnlyOnceWhileNoHolderDelivers) {
  Scenario scenario(20, 10);
  for (ScenarioWorker& worker : scenario.workers) {
    worker.busy_fraction = 0;  // No reducer asks it, so its stall has no symptom.
    worker.reduce_duration = Scenario::kNever;
  }
  stall_disk(scenario.workers[0]);
  scenario.run_for(40s);
  ASSERT_THAT(scenario.get_worker_status(0).problem(), HasSubstr("stalled"));
  ASSERT_EQ(scenario.count_map_reruns(), 10);
  stall_disk(scenario.workers[1]);
  scenario.run_for(2min);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
  scenario.workers[2].busy_fraction = 0.1;
  scenario.run_for(5s);
  EXPECT_THAT(scenario.get_worker_status(1).problem(), HasSubstr("stalled"));
}

TEST(ServingTest, TimeWithoutRunsDoesNotCountTowardAStall) {
  Scenario scenario(2, 10);
  scenario.kill_worker(1);
  scenario.run_for(10s);
  scenario.connect_worker(1);
  stall_disk(scenario.workers[1]);
  scenario.run_for(60s);
  scenario.kill_worker(0);
  scenario.connect_worker(0);
  scenario.run_for(2500ms);
  ASSERT_GT(scenario.get_worker_status(1).run_count(), 0);
  EXPECT_EQ(scenario.get_worker_status(1).problem(), "");
}

TEST(ServingTest, StalledMajorityIsReplacedByTheRestOnlyAfterMinutes) {
  Scenario scenario(4);
  for (size_t index = 1; index < 4; ++index) stall_disk(scenario.workers[index]);
  scenario.run_for(4min);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  scenario.run_for(2min);
  EXPECT_EQ(scenario.get_worker_status(0).run_count(), 8);
  EXPECT_EQ(scenario.count_map_reruns(), 6);
}

TEST(ServingTest, LateQueryMakesAHolderSlowOnlyAfterAsLongAStallAndBesideAnotherWorker) {
  for (const std::vector<WorkerIndex>& worker_indexes : {std::vector<WorkerIndex>{0}, {0, 1}}) {
    Context context({}, {}, /*now_ms=*/1'800'000'000'000);
    ServingMonitor serving(context);
    const Instant query_start_time = context.get_now();
    proto::Heartbeat heartbeat;
    const auto report_delay_for = [&](Duration duration) {
      for (; duration.count() > 0; duration -= kPolicy.heartbeat_interval) {
        context.set_time(convert_to_unix_ms(context.get_now() + kPolicy.heartbeat_interval));
        serving.add_heartbeat(0, heartbeat);
        serving.update_health_states(worker_indexes, {0});
        serving.report_delay(0, query_start_time, /*is_stall=*/false);
      }
    };
    report_delay_for(10s);
    heartbeat.set_is_scratch_probe_late(true);  // The disk stalled 2 s before.
    report_delay_for(2s);
    EXPECT_FALSE(serving.is_late(0));
    report_delay_for(2s);
    EXPECT_EQ(serving.is_late(0), worker_indexes.size() > 1);
  }
}

TEST(ServingTest, StallThatEndsBeforeItsConfirmationMovesNoRun) {
  for (Duration delay{}; delay < kPolicy.heartbeat_interval; delay += kPolicy.tick_interval) {
    Scenario scenario(20);
    scenario.run_for(delay);
    const ScenarioWorker healthy = scenario.workers[0];
    stall_disk(scenario.workers[0]);
    scenario.run_for(4600ms);
    scenario.workers[0].busy_fraction = healthy.busy_fraction;
    scenario.workers[0].serving_rate = healthy.serving_rate;
    scenario.run_for(5s);
    EXPECT_EQ(scenario.count_events("worker_avoided"), 0) << "delay_ms=" << delay.count();
  }
}

TEST(ServingTest, OutdatedHeartbeatDoesNotConfirmASlowHolder) {
  Scenario scenario(20);
  ScenarioWorker& holder = scenario.workers[0];
  stall_disk(holder);
  scenario.run_for(3600ms);
  holder.heartbeat_interval = 1900ms;  // Too brief for a suspicion.
  holder.busy_fraction = 0.1;
  holder.serving_rate = scenario.workers[1].serving_rate;
  scenario.run_for(20s);
  EXPECT_EQ(scenario.count_events("worker_avoided"), 0);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
}

TEST(ServingTest, HolderIsNotSlowWhileItWritesBackNewRuns) {
  Scenario scenario(20);
  ScenarioWorker& holder = scenario.workers[0];
  holder.heartbeat.set_scratch_used_bytes(10 * holder.serving_rate);  // 10 s at the median rate.
  stall_disk(holder);
  scenario.run_for(12s);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  scenario.run_for(5s);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
}

}  // namespace
}  // namespace rangesort::scheduler
