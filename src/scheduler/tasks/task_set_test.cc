// One scenario for each rule about backups, stalls, failures and placement.

#include <gmock/gmock.h>

#include "scheduler/tasks/slot_allocator.h"
#include "scheduler/test_scenario.h"

namespace rangesort::scheduler {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Failure = proto::TaskFailure;

// Returns a job of four waves of reduces, in the third.
Scenario create_short_job(size_t worker_count) { return Scenario(worker_count, 2, 8); }

void set_all_workers(Scenario& scenario, auto member, auto value) {
  for (ScenarioWorker& worker : scenario.workers) worker.*member = value;
}

bool has_map(const ScenarioWorker& worker) {
  return std::ranges::any_of(worker.tasks, [](const auto& entry) {
    return entry.second.identity.kind() == proto::MAP_TASK;
  });
}

TEST(BackupTest, OverdueAttemptGetsOneBackupOnceNoTaskIsQueued) {
  Scenario scenario(20, 2, 20);
  scenario.workers[0].reduce_duration = 60s;
  scenario.run_for(12s);
  EXPECT_EQ(scenario.count_backups(), 0);
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_backups(), 2);
  EXPECT_EQ(scenario.get_status().phase(), proto::COMMIT);
}

TEST(BackupTest, EarlierProgressDoesNotHideASlowdown) {
  Scenario scenario = create_short_job(20);
  scenario.workers[0].reduce_duration = Scenario::kNever;
  for (auto& [attempt_id, task] : scenario.workers[0].tasks) task.progress = 0.99;
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_backups(), 2);
}

TEST(BackupTest, NoBackupStartsThatWouldFinishLater) {
  Scenario scenario = create_short_job(20);
  scenario.workers[0].reduce_duration = 4500ms;  // Overdue at 3 s, with 1.5 s left of a backup's 2.
  scenario.run_for(20s);
  EXPECT_EQ(scenario.get_status().phase(), proto::COMMIT);
  EXPECT_EQ(scenario.count_backups(), 0);
}

TEST(BackupTest, SlowdownOfMostWorkersStartsNoBackup) {
  Scenario scenario = create_short_job(20);
  scenario.run_for(2s);
  for (size_t index = 0; index < 15; ++index) scenario.workers[index].reduce_duration = 60s;
  scenario.run_for(15s);
  EXPECT_EQ(scenario.count_backups(), 0);
}

TEST(BackupTest, BudgetBoundsBackupsOfManyStragglers) {
  Scenario scenario = create_short_job(20);
  for (size_t index = 0; index < 9; ++index) scenario.workers[index].reduce_duration = 200s;
  scenario.run_for(25s);
  EXPECT_EQ(scenario.count_backups(), 160 * 5 / 100);
}

TEST(BackupTest, OutrunWorkerIsAvoided) {
  Scenario scenario = create_short_job(20);
  scenario.workers[0].reduce_duration = 600s;
  scenario.run_for(10s);
  EXPECT_THAT(scenario.get_worker_status(0).problem(), HasSubstr("slower"));
}

TEST(BackupTest, AttemptsThatAreLateOnManyHostsCountAgainstNoWorker) {
  const auto count_avoidances = [](size_t late_count) {
    Scenario scenario(100, 2, 8, /*workers_per_host=*/2);
    for (size_t index = 0; index < late_count; ++index)
      scenario.workers[2 * index].reduce_duration = 600s;
    scenario.run_for(15s);
    EXPECT_EQ(scenario.count_backups(), 2 * late_count);
    return scenario.count_events("worker_avoided");
  };
  EXPECT_EQ(count_avoidances(2), 2);
  EXPECT_EQ(count_avoidances(10), 0);
}

TEST(BackupTest, ReducersThatWaitForARunGetNoBackup) {
  Scenario scenario = create_short_job(20);
  set_all_workers(scenario, &ScenarioWorker::map_duration, 50s);
  scenario.kill_worker(19);
  scenario.workers[0].reduce_duration = Scenario::kNever;
  scenario.run_for(45s);
  EXPECT_EQ(scenario.count_backups(), 0);
  scenario.run_for(15s);
  EXPECT_EQ(scenario.count_backups(), 2);
}

TEST(BackupTest, BackupRunsOnTheWorkerThatHasCompletedMostWork) {
  Scenario scenario(4, 2, 20);
  scenario.workers[3].reduce_duration = 1s;
  while (scenario.get_status().reduces().attempts() < 80) scenario.run_for(50ms);
  ASSERT_FALSE(scenario.workers[0].tasks.empty());
  scenario.workers[0].reduce_duration = 600s;
  while (scenario.count_backups() == 0) scenario.run_for(50ms);
  EXPECT_FALSE(scenario.workers[3].tasks.empty());
}

// Returns the worker that runs the job's first map, after the loss of one run.
ScenarioWorker& start_sole_map(Scenario& scenario) {
  scenario.lose_run(0);
  scenario.run_for(200ms);
  return *std::ranges::find_if(scenario.workers, has_map);
}

TEST(TrialTest, FasterTrialReplacesTheFirstAttemptOfAStage) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::map_duration, 50s);
  start_sole_map(scenario).map_duration = 1000s;
  scenario.run_for(29s);
  EXPECT_EQ(scenario.count_backups(), 0);
  scenario.run_for(53s);
  EXPECT_EQ(scenario.count_backups(), 1);
  EXPECT_EQ(std::ranges::count_if(scenario.workers, has_map), 0);
}

TEST(TrialTest, TrialThatIsHardlyFasterIsAbortedAndNotRepeated) {
  Scenario scenario(4, 40);
  set_all_workers(scenario, &ScenarioWorker::map_duration, 300s);
  ScenarioWorker& mapper = start_sole_map(scenario);
  mapper.map_duration = 400s;
  scenario.run_for(39s);
  EXPECT_EQ(std::ranges::count_if(scenario.workers, has_map), 2);
  scenario.run_for(2s);
  EXPECT_EQ(std::ranges::count_if(scenario.workers, has_map), 1);
  EXPECT_TRUE(has_map(mapper));
  scenario.run_for(360s);
  EXPECT_EQ(scenario.count_backups(), 1);
}

TEST(TrialTest, AttemptThatEndsSoonGetsNoTrial) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::map_duration, 55s);
  start_sole_map(scenario);
  scenario.run_for(1min);
  EXPECT_EQ(scenario.count_backups(), 0);
}

TEST(TrialTest, AttemptsOnSeveralWorkersGetNoTrial) {
  Scenario scenario(20);
  set_all_workers(scenario, &ScenarioWorker::map_duration, 400s);
  scenario.kill_worker(0);
  scenario.run_for(1min);
  EXPECT_EQ(std::ranges::count_if(scenario.workers, has_map), 2);
  EXPECT_EQ(scenario.count_backups(), 0);
}

TEST(TrialTest, TaskKeepsItsBackupAfterATrial) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::map_duration, 400s);
  ScenarioWorker& mapper = start_sole_map(scenario);
  scenario.run_for(1min);
  ASSERT_EQ(scenario.count_backups(), 1);
  // Another map gives a median, by which the first is overdue.
  set_all_workers(scenario, &ScenarioWorker::map_duration, 1s);
  mapper.map_duration = 400s;
  scenario.lose_run(1);
  scenario.run_for(5s);
  EXPECT_EQ(scenario.count_backups(), 2);
}

TEST(TrialTest, TrialLeavesHalfOfTheBudget) {
  Scenario scenario(4, 1);
  set_all_workers(scenario, &ScenarioWorker::map_duration, 400s);
  scenario.workers[1].is_silent = true;
  scenario.run_for(3s);
  scenario.workers[1].is_silent = false;
  scenario.run_for(2s);
  ASSERT_EQ(scenario.count_map_reruns(), 1);  // Optional, and half of the budget.
  const int64_t backup_count = scenario.count_backups();
  start_sole_map(scenario);
  scenario.run_for(1min);
  EXPECT_EQ(scenario.count_backups(), backup_count);
}

TEST(StallTest, StalledAttemptsAreReplacedBeyondTheBudget) {
  Scenario scenario = create_short_job(20);
  for (size_t index = 0; index < 9; ++index) {
    scenario.workers[index].reduce_duration = Scenario::kNever;
  }
  scenario.run_for(40s);
  EXPECT_EQ(scenario.count_backups(), 18);
  EXPECT_EQ(scenario.get_status().phase(), proto::COMMIT);
}

TEST(StallTest, OnlyAttemptsOfAStageAreNoMajorityBesideIdleWorkers) {
  for (const auto& [worker_count, run_count] : {std::pair(4, 1), std::pair(8, 2)}) {
    Scenario scenario(worker_count, run_count);
    scenario.kill_worker(worker_count - 1);
    scenario.run_for(500ms);
    for (ScenarioWorker& worker : scenario.workers) {
      if (has_map(worker)) worker.map_duration = Scenario::kNever;
    }
    scenario.run_for(31s);
    EXPECT_EQ(scenario.count_map_reruns(), 2 * run_count);
  }
}

TEST(StallTest, LongMapThatProgressesIsNeverReplaced) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::map_duration, 400s);
  scenario.kill_worker(0);
  scenario.run_for(410s);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
  EXPECT_EQ(scenario.count_backups(), 0);
}

TEST(StallTest, MostAdvancedAttemptIsNeverAborted) {
  Scenario scenario(8, 1);
  scenario.kill_worker(7);
  scenario.run_for(500ms);
  set_all_workers(scenario, &ScenarioWorker::map_duration, Scenario::kNever);
  set_all_workers(scenario, &ScenarioWorker::reduce_duration, Scenario::kNever);
  const auto first_mapper = std::ranges::find_if(scenario.workers, has_map);
  scenario.run_for(25min);
  EXPECT_GT(scenario.count_map_reruns(), 3);
  EXPECT_EQ(std::ranges::count_if(scenario.workers, has_map), 3);
  EXPECT_TRUE(has_map(*first_mapper));
}

TEST(FailureTest, FailedOptionalRerunIsNotRepeatedAndFailsNoJob) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::map_failure, Failure::SCRATCH_FULL);
  scenario.run_for(1min);
  scenario.workers[0].is_silent = true;
  scenario.run_for(5s);
  scenario.workers[0].is_silent = false;
  scenario.run_for(1min);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
}

TEST(FailureTest, FailedBackupFailsNoJobEvenWithAFinalCause) {
  Scenario scenario = create_short_job(20);
  scenario.workers[0].reduce_duration = 20s;
  // Once every range has started, an idle worker can only get a backup.
  while (scenario.get_status().reduces().attempts() < 160) scenario.run_for(50ms);
  for (int count = 0; count < 200; ++count) {
    for (ScenarioWorker& worker : scenario.workers) {
      if (worker.tasks.empty()) worker.reduce_failure = Failure::INPUT_MALFORMED;
    }
    scenario.run_for(50ms);
  }
  EXPECT_EQ(scenario.count_backups(), 2);
  EXPECT_EQ(scenario.count_events("task_failed"), 2);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
}

TEST(FailureTest, JobWaitsForAPausedHolderWhoseRunsFitNowhereElse) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::map_failure, Failure::SCRATCH_FULL);
  scenario.run_for(1min);
  scenario.workers[0].is_silent = true;
  scenario.run_for(15s);
  EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("waiting for the holder"));
  scenario.workers[0].is_silent = false;
  scenario.run_for(5s);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
  EXPECT_FALSE(scenario.get_status().has_blocked_reason());
}

TEST(FailureTest, FullScratchBlocksTheJobUntilNoWorkerIsToBeExpected) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::map_failure, Failure::SCRATCH_FULL);
  scenario.run_for(1min);
  scenario.kill_worker(0);
  scenario.run_for(29s);
  EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("SCRATCH_FULL"));
  scenario.run_for(5s);
  EXPECT_EQ(scenario.get_status().error().code(), "scratch_exhausted");
}

TEST(FailureTest, FailedScratchOnTheOtherWorkersWaitsForOneThatRestarts) {
  for (const bool does_return : {true, false}) {
    Scenario scenario(2);
    scenario.workers[0].map_failure = Failure::SCRATCH_FAILED;
    scenario.kill_worker(1);
    scenario.run_for(25s);
    EXPECT_GT(scenario.count_events("task_failed"), 6);
    if (does_return) scenario.connect_worker(1);
    scenario.run_for(15s);
    EXPECT_EQ(scenario.get_status().error().code(), does_return ? "" : "scratch_failed");
  }
}

TEST(FailureTest, WorkerThatFailedOnlyDuringAnOutageStillGetsTheTasksOfAFailedDisk) {
  for (const bool does_outage_end : {true, false}) {
    Scenario scenario(2, 8);
    scenario.workers[0].map_failure = Failure::SCRATCH_FAILED;
    scenario.workers[1].map_failure = Failure::STORAGE_UNAVAILABLE;
    for (uint32_t run_id = 0; run_id < 16; ++run_id) scenario.lose_run(run_id);
    scenario.run_for(5s);
    if (does_outage_end) {
      scenario.workers[1].map_failure.reset();
      scenario.workers[1].map_duration = 40s;
    }
    scenario.run_for(does_outage_end ? 5min : 20min);
    EXPECT_EQ(scenario.get_status().error().code(), does_outage_end ? "" : "storage_unavailable");
  }
}

TEST(FailureTest, UnreadableInputIsNotRetriedWhileADepartedWorkerMayReturn) {
  Scenario scenario(2);
  scenario.workers[0].map_failure = Failure::INPUT_UNREADABLE;
  scenario.kill_worker(1);
  scenario.run_for(25s);
  const auto failure_count = scenario.count_events("task_failed");
  EXPECT_GT(failure_count, 0);
  EXPECT_LE(failure_count, kPolicy.max_task_failures * scenario.get_status().maps().total());
  scenario.connect_worker(1);
  scenario.run_for(15s);
  EXPECT_EQ(scenario.get_status().error().code(), "");
}

TEST(FailureTest, FailingWorkerRetriesWithBackoffAndIsThenAvoided) {
  Scenario scenario(4);
  scenario.workers[0].reduce_failure = Failure::OUTPUT_UNWRITABLE;
  scenario.run_for(25s);
  EXPECT_EQ(scenario.count_events("task_failed"), 4);  // Two slots, twice.
  EXPECT_EQ(scenario.get_worker_status(0).problem(), "OUTPUT_UNWRITABLE");
  scenario.workers[0].reduce_failure.reset();
  scenario.run_for(10s);
  EXPECT_EQ(scenario.get_worker_status(0).problem(), "");
}

TEST(FailureTest, TaskThatFailsOnThreeWorkingWorkersFailsTheJob) {
  Scenario scenario(20);
  scenario.kill_worker(19);
  scenario.run_for(5s);
  set_all_workers(scenario, &ScenarioWorker::reduce_failure, Failure::OUTPUT_UNWRITABLE);
  scenario.run_for(2s);
  EXPECT_EQ(scenario.get_status().error().code(), "output_unwritable");
}

TEST(FailureTest, UnexplainedFailureOnEveryWorkerFailsTheJob) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::reduce_failure, Failure::OTHER);
  scenario.run_for(1min);
  EXPECT_EQ(scenario.get_status().error().code(), "task_failed");
}

TEST(FailureTest, StorageOutageBlocksTheJobAndLaterFailsIt) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::reduce_failure, Failure::STORAGE_UNAVAILABLE);
  scenario.run_for(14min);
  EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("storage is unavailable"));
  scenario.run_for(2min);
  EXPECT_EQ(scenario.get_status().error().code(), "storage_unavailable");
}

TEST(FailureTest, TwoBriefOutagesWithoutAFinishedTaskBetweenFailNoJob) {
  Scenario scenario(4);
  set_all_workers(scenario, &ScenarioWorker::reduce_failure, Failure::STORAGE_UNAVAILABLE);
  scenario.run_for(1min);
  for (ScenarioWorker& worker : scenario.workers) {
    worker.reduce_failure.reset();
    worker.reduce_duration = 1h;
  }
  scenario.run_for(16min);
  set_all_workers(scenario, &ScenarioWorker::reduce_failure, Failure::STORAGE_UNAVAILABLE);
  scenario.run_for(1min);
  EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("storage is unavailable"));
  EXPECT_FALSE(scenario.get_status().has_error());
}

TEST(PlacementTest, WorkerRunsAsManyTasksAsItsArenaHolds) {
  Scenario scenario(4);
  scenario.workers[0].hello.set_max_task_count(8);
  scenario.workers[0].hello.set_arena_bytes(5 * kMiB);
  scenario.workers[1].hello.set_arena_bytes(kMiB - 1);
  scenario.connect_worker(0);
  scenario.connect_worker(1);
  scenario.run_for(10s);
  EXPECT_EQ(scenario.get_worker_status(0).running_task_count(), 5);
  EXPECT_EQ(scenario.get_worker_status(1).running_task_count(), 0);
  EXPECT_THAT(scenario.get_worker_status(1).problem(), HasSubstr("tasks need memory"));
}

TEST(PlacementTest, WorkerWithALateHeartbeatGetsNoRerun) {
  Scenario scenario(4);
  scenario.workers[1].is_silent = true;
  scenario.run_for(1s);
  scenario.kill_worker(0);
  scenario.run_for(200ms);
  ASSERT_EQ(scenario.count_events("worker_suspected"), 0);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
  EXPECT_FALSE(has_map(scenario.workers[1]));
}

TEST(PlacementTest, FasterHostsTakeMoreOfManyReruns) {
  constexpr size_t kWorkersPerHost = 8;
  Scenario scenario(10 * kWorkersPerHost, 10, 1000, kWorkersPerHost);
  for (size_t index = 0; index < scenario.workers.size(); ++index) {
    scenario.workers[index].hello.set_host_cpu_count(2);
    scenario.reconnect_worker(index);
  }
  scenario.run_for(10s);
  const uint64_t earlier_rerun_count = scenario.count_map_reruns();
  for (size_t index = 0; index < kWorkersPerHost; ++index) scenario.kill_worker(index);
  scenario.run_for(200ms);
  EXPECT_EQ(std::ranges::count_if(scenario.workers, has_map), 9 * 2);
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_map_reruns() - earlier_rerun_count, 10 * kWorkersPerHost);
}

TEST(PlacementTest, DrainMovesRunsDuringTheJob) {
  Scenario scenario(4, 10);
  scenario.drain_worker(0);
  scenario.run_for(1500ms);
  EXPECT_FALSE(scenario.workers[0].was_told_to_exit);
  scenario.run_for(2s);
  EXPECT_TRUE(scenario.workers[0].was_told_to_exit);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
}

TEST(PlacementTest, DrainTriesEachRunOnceWhileScratchIsFull) {
  Scenario scenario(4, 3);
  set_all_workers(scenario, &ScenarioWorker::map_failure, Failure::SCRATCH_FULL);
  scenario.drain_worker(0);
  scenario.run_for(2min);
  EXPECT_EQ(scenario.count_map_reruns(), 3);
  EXPECT_EQ(scenario.get_status().reexecuted_bytes(), scenario.get_status().input_bytes() / 4);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
  EXPECT_FALSE(scenario.workers[0].was_told_to_exit);
}

TEST(PlacementTest, DrainOfTheLastWorkerKeepsRunsOfTheRunningJobUntilTheyAreDiscarded) {
  Scenario scenario(1);
  scenario.drain_worker(0);
  scenario.run_for(1min);
  EXPECT_FALSE(scenario.workers[0].was_told_to_exit);
  EXPECT_NE(scenario.get_worker_status(0).problem().find("--discard-runs"), std::string::npos);
  scenario.drain_worker(0, /*discards_runs=*/true);
  scenario.run_for(1s);
  EXPECT_TRUE(scenario.workers[0].was_told_to_exit);
}

TEST(PlacementTest, DiscardingDrainMovesRunsThatAnotherWorkerCanRecompute) {
  Scenario scenario(4, 10);
  scenario.drain_worker(0, /*discards_runs=*/true);
  scenario.run_for(1500ms);
  EXPECT_FALSE(scenario.workers[0].was_told_to_exit);
  scenario.run_for(2s);
  EXPECT_TRUE(scenario.workers[0].was_told_to_exit);
}

TEST(PlacementTest, DrainWaitsForAnAbortedAttemptOnlyUntilItIsHung) {
  Scenario scenario(1);
  scenario.workers[0].has_hung_maps = true;
  scenario.lose_run(0);
  scenario.run_for(10s);
  ASSERT_TRUE(has_map(scenario.workers[0]));
  scenario.cancel_job("job");
  scenario.drain_worker(0);
  scenario.run_for(kPolicy.progress_timeout / 2);
  EXPECT_FALSE(scenario.workers[0].was_told_to_exit);
  scenario.run_for(kPolicy.progress_timeout);
  EXPECT_TRUE(scenario.workers[0].was_told_to_exit);
}

TEST(PlacementTest, NextWorkerOfHostReplacesUnusableOne) {
  constexpr WorkerIndex kWorkerCount = 1000;
  constexpr WorkerIndex kWorkersPerHost = 8;
  constexpr uint32_t kCpusPerHost = 2;
  Context context({}, {}, 1'000'000);
  Cluster cluster(context);
  for (WorkerIndex index = 0; index < kWorkerCount; ++index) {
    proto::Hello hello;
    hello.set_worker_id(std::to_string(index));
    hello.set_host(std::to_string(index / kWorkersPerHost));
    hello.set_host_cpu_count(kCpusPerHost);
    hello.set_thread_count(1);
    cluster.health.handle_connected(cluster.workers.connect_worker(index + 1, hello));
  }
  const std::vector<bool> is_oversubscribed = find_oversubscribed_workers(
      cluster, proto::MAP_TASK, [](const Worker& worker) { return worker.index != 0; });
  // Worker 0 is neither, and workers 1 and 2 occupy the first host's CPUs.
  EXPECT_EQ(std::ranges::count(is_oversubscribed, false),
            kWorkerCount / kWorkersPerHost * kCpusPerHost + 1);
  EXPECT_EQ(std::ranges::find(is_oversubscribed, true) - is_oversubscribed.begin(), 3);
  const std::vector<bool> skips_reduces =
      find_oversubscribed_workers(cluster, proto::REDUCE_TASK, [](const Worker&) { return true; });
  for (WorkerIndex index = 1; index < kWorkerCount; ++index) {
    EXPECT_TRUE(is_oversubscribed[index] || skips_reduces[index]) << "index=" << index;
  }
}

}  // namespace
}  // namespace rangesort::scheduler
