// A job fails only after every usable worker has tried, and never waits for one that cannot take
// its task.

#include <gmock/gmock.h>

#include "scheduler/test_scenario.h"

namespace rangesort::scheduler {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Failure = proto::TaskFailure;

// Worker 0 gets the reruns of worker 1's runs, which then keep both of its slots.
void block_first_worker(Scenario& scenario) {
  scenario.workers[0].has_hung_maps = true;
  scenario.lose_run(2);
  scenario.lose_run(3);
  scenario.run_for(3min);
  ASSERT_EQ(scenario.count_map_reruns(), 4);
}

void restart_with_arena(Scenario& scenario, size_t index, uint64_t arena_bytes) {
  scenario.kill_worker(index);
  scenario.workers[index].hello.set_arena_bytes(arena_bytes);
  scenario.reconnect_worker(index);
}

void set_map_failure(Scenario& scenario, std::optional<Failure::Cause> cause) {
  for (ScenarioWorker& worker : scenario.workers) worker.map_failure = cause;
}

// Worker 0 is full, and is the only one that can rerun the maps of worker 1.
void run_to_scratch_shortage(Scenario& scenario) {
  scenario.workers[0].heartbeat.set_scratch_free_bytes(1000);
  scenario.workers[0].map_failure = Failure::SCRATCH_FULL;
  scenario.run_for(1s);
  scenario.kill_worker(1);
  scenario.run_for(25s);
  ASSERT_THAT(scenario.get_status().blocked_reason(), HasSubstr("SCRATCH_FULL"));
  ASSERT_EQ(scenario.count_map_reruns(), 1);
}

TEST(FullWorkerTest, RunsOnlyTheMapsThatFitTogether) {
  constexpr uint64_t kRunBytes = Scenario::kRecordsPerRun * 100;
  for (const uint64_t fitting_count : {1, 2}) {
    Scenario scenario(2);
    scenario.workers[0].heartbeat.set_scratch_free_bytes(fitting_count * kRunBytes + kRunBytes / 2);
    scenario.workers[0].map_duration = 1min;
    scenario.run_for(1s);
    scenario.kill_worker(1);
    scenario.run_for(10s);
    EXPECT_EQ(scenario.count_map_reruns(), fitting_count);
  }
}

TEST(FullWorkerTest, TriesAgainBeforeTheJobFails) {
  Scenario scenario(2);
  run_to_scratch_shortage(scenario);
  scenario.run_for(7s);
  EXPECT_EQ(scenario.get_status().error().code(), "scratch_exhausted");
  EXPECT_EQ(scenario.count_map_reruns(), 3);
}

TEST(FullWorkerTest, GetsMapsAsSoonAsItHasMoreSpace) {
  Scenario scenario(2);
  run_to_scratch_shortage(scenario);
  scenario.workers[0].heartbeat.set_scratch_free_bytes(2000);
  scenario.workers[0].map_failure.reset();
  scenario.run_for(4s);
  EXPECT_EQ(scenario.get_worker_status(0).run_count(), 4);
}

TEST(FullWorkerTest, JobContinuesIfTheLastTrySucceeds) {
  Scenario scenario(2);
  run_to_scratch_shortage(scenario);
  scenario.workers[0].map_failure.reset();
  scenario.run_for(10s);
  EXPECT_EQ(scenario.get_worker_status(0).run_count(), 4);
  EXPECT_FALSE(scenario.get_status().has_blocked_reason());
}

TEST(HungWorkerTest, TaskDoesNotWaitForItsSlots) {
  Scenario scenario(2);
  block_first_worker(scenario);
  EXPECT_THAT(scenario.get_worker_status(0).problem(), HasSubstr("task_count=2 neither progress"));
  scenario.lose_run(2);
  scenario.run_for(2s);
  EXPECT_EQ(scenario.count_map_reruns(), 5);
}

TEST(HungWorkerTest, GetsTasksAgainOnceItsAttemptsEnd) {
  Scenario scenario(2);
  block_first_worker(scenario);
  scenario.workers[0].has_hung_maps = false;
  scenario.run_for(5s);
  EXPECT_EQ(scenario.get_worker_status(0).problem(), "");
  scenario.kill_worker(1);
  scenario.run_for(5s);
  EXPECT_EQ(scenario.count_map_reruns(), 4);  // Its late results have stored both runs.
  scenario.lose_run(0);
  scenario.run_for(2s);
  EXPECT_EQ(scenario.count_map_reruns(), 5);
}

TEST(HungWorkerTest, PostponesTheFailureOfATaskThatFailsOnAllOthersByFiveMinutes) {
  Scenario scenario(2);
  block_first_worker(scenario);
  scenario.workers[1].map_failure = Failure::SCRATCH_FULL;
  scenario.lose_run(2);
  scenario.run_for(2min);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
  scenario.run_for(40s);
  EXPECT_EQ(scenario.get_status().error().code(), "scratch_exhausted");
}

TEST(HungWorkerTest, HungAttemptCountsAsItsWorkersTry) {
  Scenario scenario(2);
  scenario.workers[0].has_hung_maps = true;
  scenario.workers[1].map_failure = Failure::SCRATCH_FAILED;
  scenario.lose_run(2);
  scenario.run_for(295s);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
  scenario.run_for(15s);
  EXPECT_EQ(scenario.get_status().error().code(), "scratch_failed");
}

TEST(HungWorkerTest, JobWithoutAnotherWorkerNamesIt) {
  for (const uint32_t lost_run_count : {1, 2}) {
    Scenario scenario(1);
    scenario.workers[0].has_hung_maps = true;
    scenario.workers[0].reduce_duration = Scenario::kNever;
    for (uint32_t run_id = 0; run_id < lost_run_count; ++run_id) scenario.lose_run(run_id);
    scenario.run_for(25s);
    EXPECT_FALSE(scenario.get_status().has_blocked_reason());
    scenario.run_for(10s);
    EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("worker_id=0"));
    scenario.workers[0].has_hung_maps = false;
    scenario.run_for(2s);
    EXPECT_FALSE(scenario.get_status().has_blocked_reason());
  }
}

TEST(HungWorkerTest, WorkerWhoseDiskProbeHangsGetsNoMap) {
  Scenario scenario(3);
  scenario.workers[0].heartbeat.set_is_scratch_probe_late(true);
  scenario.workers[0].has_hung_maps = true;
  scenario.run_for(35s);
  scenario.kill_worker(1);
  scenario.run_for(1500ms);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
  for (const auto& [attempt_id, task] : scenario.workers[0].tasks) {
    EXPECT_NE(task.identity.kind(), proto::MAP_TASK);
  }
}

TEST(HungWorkerTest, HolderStaysStalledUntilItsDiskAnswers) {
  Scenario scenario(4);
  scenario.workers[0].heartbeat.set_is_scratch_probe_late(true);
  scenario.workers[0].busy_fraction = 1;
  scenario.workers[0].serving_rate = 0;
  scenario.run_for(40s);
  scenario.workers[0].busy_fraction = 0;
  scenario.run_for(3min);
  EXPECT_THAT(scenario.get_worker_status(0).problem(), HasSubstr("delivers no runs"));
  scenario.workers[0].heartbeat.set_is_scratch_probe_late(false);
  scenario.run_for(25s);
  EXPECT_EQ(scenario.get_worker_status(0).problem(), "");
}

TEST(HungWorkerTest, UnreadableFileWaitsFiveMinutesForAHostOnWhichItsMapHangs) {
  Scenario scenario(2, 2, 1000, /*workers_per_host=*/1);
  scenario.workers[0].has_hung_maps = true;
  scenario.workers[1].map_failure = Failure::INPUT_UNREADABLE;
  scenario.lose_run(2);
  scenario.run_for(295s);
  EXPECT_EQ(scenario.count_events("job_unsealed"), 0);
  scenario.run_for(15s);
  EXPECT_GT(scenario.count_events("job_unsealed"), 0);
}

TEST(HungWorkerTest, JobWaitsFiveMinutesForTheHolderOfRunsWithUnreadableInput) {
  Scenario scenario(4);
  set_map_failure(scenario, Failure::INPUT_UNREADABLE);
  scenario.workers[0].heartbeat.set_is_scratch_probe_late(true);
  scenario.workers[0].busy_fraction = 1;
  scenario.workers[0].serving_rate = 0;
  scenario.run_for(295s);
  EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("waiting for the holder"));
  EXPECT_EQ(scenario.count_events("job_unsealed"), 0);
  scenario.run_for(15s);
  EXPECT_GT(scenario.count_events("job_unsealed"), 0);
}

TEST(ShortageTest, TimeWithoutWorkersDoesNotCount) {
  Scenario scenario(2);
  set_map_failure(scenario, Failure::SCRATCH_FULL);
  scenario.lose_run(2);
  scenario.run_for(5s);
  scenario.kill_worker(0);
  scenario.reconnect_worker(0);
  scenario.run_for(5s);
  for (const size_t index : {0, 1}) scenario.kill_worker(index);
  scenario.run_for(40s);
  scenario.reconnect_worker(0);
  scenario.run_for(15s);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
  scenario.run_for(20s);
  EXPECT_EQ(scenario.get_status().error().code(), "scratch_exhausted");
}

TEST(ShortageTest, DrainingWorkerDoesNotCountAsLargeEnoughToDecode) {
  for (const bool is_replaced : {false, true}) {
    Scenario scenario(3);
    restart_with_arena(scenario, 0, 4 * kMiB);
    scenario.kill_worker(2);
    scenario.run_for(1min);
    scenario.workers[1].map_failure = Failure::ARENA_TOO_SMALL;
    scenario.drain_worker(0);
    scenario.lose_run(2);
    scenario.run_for(25s);
    EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("ARENA_TOO_SMALL"));
    scenario.workers[2].hello.set_arena_bytes(4 * kMiB);
    if (is_replaced) scenario.connect_worker(2);
    scenario.run_for(6s);
    // The drain asks for the runs of the failed job.
    if (!is_replaced) {
      for (const size_t index : {0, 1}) scenario.send_inventory(index);
    }
    scenario.run_for(4s);
    EXPECT_EQ(scenario.get_status().error().code(), is_replaced ? "" : "plan_impossible");
    EXPECT_FALSE(scenario.get_status().has_blocked_reason());
    // No other worker can recompute those.
    EXPECT_EQ(scenario.workers[0].was_told_to_exit, is_replaced);
    scenario.drain_worker(0, /*discards_runs=*/true);
    scenario.run_for(11s);
    EXPECT_TRUE(scenario.workers[0].was_told_to_exit);
  }
}

TEST(ShortageTest, DeparturesDoNotPostponeTheFailure) {
  for (const Failure::Cause cause :
       {Failure::SCRATCH_FULL, Failure::ARENA_TOO_SMALL, Failure::SCRATCH_FAILED}) {
    SCOPED_TRACE(Failure::Cause_Name(cause));
    Scenario scenario(5);
    set_map_failure(scenario, cause);
    for (size_t index = 0; index < 4; ++index) {
      ASSERT_EQ(scenario.get_status().state(), proto::RUNNING);
      scenario.kill_worker(index);
      scenario.run_for(9s);
    }
    EXPECT_EQ(scenario.get_status().state(), proto::FAILED);
  }
}

TEST(ShortageTest, RestartingWorkerPostponesTheFailureOnce) {
  Scenario scenario(3);
  set_map_failure(scenario, Failure::SCRATCH_FULL);
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(scenario.get_status().state(), proto::RUNNING);
    scenario.kill_worker(0);
    scenario.connect_worker(0);
    scenario.run_for(20s);
  }
  EXPECT_EQ(scenario.get_status().error().code(), "scratch_exhausted");
}

TEST(ShortageTest, EachShortageOnAnUnchangedClusterGetsItsTimeout) {
  Scenario scenario(2);
  for (const uint32_t run_id : {0, 2}) {
    scenario.run_for(1min);
    set_map_failure(scenario, Failure::SCRATCH_FULL);
    scenario.lose_run(run_id);
    scenario.run_for(20s);
    EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("SCRATCH_FULL"));
    set_map_failure(scenario, std::nullopt);
    scenario.run_for(20s);
    EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
    EXPECT_FALSE(scenario.get_status().has_blocked_reason());
  }
}

void set_scratch_timeouts(ScenarioWorker& worker, bool has_timeouts) {
  worker.has_scratch_timeouts = has_timeouts;
  worker.heartbeat.set_is_scratch_probe_late(has_timeouts);
  worker.map_failure = has_timeouts ? std::optional(Failure::SCRATCH_FAILED) : std::nullopt;
}

TEST(ScratchTimeoutTest, RunsOfOneHolderMoveAfterThirtySeconds) {
  Scenario scenario(2);
  set_scratch_timeouts(scenario.workers[0], true);
  scenario.run_for(29s);
  EXPECT_EQ(scenario.count_events("run_lost"), 0);
  scenario.run_for(10s);
  EXPECT_EQ(scenario.get_worker_status(1).run_count(), 4);
}

TEST(ScratchTimeoutTest, TimeoutsOnAllWorkersLoseNoRun) {
  for (const size_t worker_count : {1, 2, 5}) {
    Scenario scenario(worker_count);
    for (ScenarioWorker& worker : scenario.workers) set_scratch_timeouts(worker, true);
    scenario.run_for(4min);
    EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("scratch that times out"));
    for (ScenarioWorker& worker : scenario.workers) {
      set_scratch_timeouts(worker, false);
      scenario.run_for(3s);
    }
    EXPECT_EQ(scenario.count_events("run_lost"), 0) << worker_count;
    scenario.run_for(5s);
    EXPECT_FALSE(scenario.get_status().has_blocked_reason());
  }
}

TEST(ScratchTimeoutTest, LateProbesOfTheOthersShowACommonCause) {
  Scenario scenario(3);
  set_scratch_timeouts(scenario.workers[0], true);
  for (ScenarioWorker& worker : scenario.workers) worker.heartbeat.set_is_scratch_probe_late(true);
  scenario.run_for(4min);
  EXPECT_EQ(scenario.count_events("run_lost"), 0);
}

TEST(ScratchTimeoutTest, RunsAreLostAfterThirtySecondsIfProbesSucceed) {
  for (const size_t worker_count : {1, 3}) {
    Scenario scenario(worker_count);
    for (ScenarioWorker& worker : scenario.workers) worker.has_scratch_timeouts = true;
    scenario.run_for(32s);
    EXPECT_GE(scenario.count_events("run_lost"), 2 * worker_count);
  }
}

TEST(ScratchTimeoutTest, PermanentTimeoutsFailTheJob) {
  Scenario scenario(2);
  for (ScenarioWorker& worker : scenario.workers) set_scratch_timeouts(worker, true);
  scenario.run_for(9min);
  EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("scratch that times out"));
  scenario.run_for(90s);
  EXPECT_EQ(scenario.get_status().error().code(), "scratch_failed");
}

TEST(ScratchTimeoutTest, FailedDiskFailsNoJobWhileAnotherOnlyTimesOut) {
  Scenario scenario(2);
  set_scratch_timeouts(scenario.workers[0], true);
  scenario.workers[1].map_failure = Failure::SCRATCH_FAILED;
  scenario.lose_run(2);
  scenario.run_for(20s);
  set_scratch_timeouts(scenario.workers[0], false);
  scenario.run_for(40s);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
  EXPECT_EQ(scenario.get_worker_status(0).run_count(), 3);
}

TEST(ShortageTest, JobWithRangesIsPlannedForSmallWorkersAfterFifteenMinutes) {
  for (const Failure::Cause cause : {Failure::SCRATCH_FAILED, Failure::SCRATCH_FULL}) {
    Scenario scenario(2);
    restart_with_arena(scenario, 1, kMiB / 2);
    ASSERT_GT(scenario.get_status().reduces().completed(), 0);
    scenario.workers[0].map_failure = cause;
    scenario.workers[0].heartbeat.set_scratch_free_bytes(0);
    scenario.lose_run(0);
    scenario.run_for(899s);
    EXPECT_EQ(scenario.count_events("plan_discarded"), 0);
    EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("at least memory="));
    for (int count = 0; count < 1500 && scenario.count_events("plan_discarded") == 0; ++count) {
      scenario.run_for(kPolicy.tick_interval);
    }
    EXPECT_EQ(scenario.count_events("plan_discarded"), 1);
  }
}

TEST(ShortageTest, DrainOfTheLargeWorkerStartsTheTimeoutForANewPlan) {
  Scenario scenario(2);
  restart_with_arena(scenario, 1, kMiB / 2);
  scenario.run_for(16min);
  ASSERT_GT(scenario.get_status().reduces().completed(), 0);
  scenario.drain_worker(0);
  scenario.run_for(899s);
  EXPECT_EQ(scenario.count_events("plan_discarded"), 0);
  EXPECT_THAT(scenario.get_status().blocked_reason(), HasSubstr("at least memory="));
  scenario.run_for(1100ms);
  EXPECT_EQ(scenario.count_events("plan_discarded"), 1);
  // A waiting command would take another tag for another command's request.
  EXPECT_EQ(scenario.get_status().request_tag(), 1);
}

}  // namespace
}  // namespace rangesort::scheduler
