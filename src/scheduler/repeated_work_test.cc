// Surviving work is repeated only as docs/fault-tolerance.md says, and slow work gets its backup.

#include <gmock/gmock.h>

#include "scheduler/cluster/serving_monitor.h"
#include "scheduler/jobs/map_stage.h"
#include "scheduler/jobs/test_commit_fixture.h"
#include "scheduler/test_scenario.h"

namespace rangesort::scheduler {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr int64_t kStartUnixMs = 1'800'000'000'000;
constexpr uint32_t kRecordSize = 100;

// Three holders, of which the first is the busy one.
class SlowVerdictTest : public testing::Test {
 protected:
  struct Load {
    int64_t busy_ms;  // For each tick.
    uint64_t served_bytes;
  };
  static constexpr Load kIdle{};
  static constexpr Load kNormal{5, 1'000'000};
  static constexpr Load kSlow{50, 500'000};

  // Returns the time until the first holder is slow, or else `duration`.
  Duration run_for(Duration duration, Load first, Load others, bool is_job_stopped = false) {
    const std::vector<WorkerIndex> indexes{0, 1, 2};
    for (Duration time{}; time < duration; time += kPolicy.tick_interval) {
      context_.set_time(convert_to_unix_ms(context_.get_now() + kPolicy.tick_interval));
      for (const WorkerIndex index : indexes) {
        const Load load = index == 0 ? first : others;
        proto::Heartbeat& heartbeat = heartbeats_[index];
        heartbeat.set_fetching_reduce_count(1);
        heartbeat.set_serving_busy_ms(heartbeat.serving_busy_ms() + load.busy_ms);
        heartbeat.set_served_bytes(heartbeat.served_bytes() + load.served_bytes);
        monitor_.add_heartbeat(index, heartbeat);
      }
      monitor_.update_health_states(indexes, is_job_stopped ? std::vector<WorkerIndex>() : indexes);
      if (is_slow()) return time;
    }
    return duration;
  }
  bool is_slow() const { return monitor_.get_slowness(0).has_value(); }

  Context context_{{}, {}, kStartUnixMs};
  ServingMonitor monitor_{context_};
  std::array<proto::Heartbeat, 3> heartbeats_;
};

TEST_F(SlowVerdictTest, BriefStopOfTheJobDoesNotHastenIt) {
  run_for(5s, kNormal, kNormal);
  const Duration stop_duration = run_for(1900ms, kSlow, kNormal, /*is_job_stopped=*/true);
  const Duration duration = run_for(10s, kSlow, kNormal);
  ASSERT_TRUE(is_slow());
  EXPECT_GE(stop_duration + duration, 4500ms);
}

TEST_F(SlowVerdictTest, EarlierRatesOfIdleHoldersAreNoEvidence) {
  run_for(5s, kNormal, kNormal);
  run_for(3s, kNormal, kIdle);
  run_for(1min, kSlow, kIdle);
  ASSERT_FALSE(is_slow());
  run_for(1s, kSlow, {10, kSlow.served_bytes / 5});  // Their disks are as slow.
  run_for(1min, kSlow, kIdle);
  ASSERT_FALSE(is_slow());
  EXPECT_LT(run_for(10s, kSlow, kNormal), 5s);
}

TEST_F(SlowVerdictTest, HoldersThatHaveServedSinceTheSlowdownAreEvidenceWhileTheyWait) {
  run_for(5s, kNormal, kNormal);
  run_for(500ms, kSlow, kNormal);
  EXPECT_LT(run_for(10s, kSlow, kIdle), 5s);
}

TEST_F(SlowVerdictTest, LateProbeIsEvidenceBesideIdleHolders) {
  run_for(5s, kNormal, kNormal);
  run_for(3s, kNormal, kIdle);
  run_for(2s, {50, 0}, kIdle);
  heartbeats_[0].set_is_scratch_probe_late(true);
  EXPECT_LT(run_for(10s, {50, 0}, kIdle), 3500ms);
}

TEST_F(SlowVerdictTest, EndsWithTheSlowness) {
  run_for(5s, kNormal, kNormal);
  run_for(10s, kSlow, kNormal);
  ASSERT_TRUE(is_slow());
  for (Duration time{}; time < 1s; time += kPolicy.tick_interval)
    run_for(kPolicy.tick_interval, kIdle, kNormal);
  EXPECT_FALSE(is_slow());
}

// A job of compressed files, none of which has a result, and the stages of one execution.
class StreamJob {
 public:
  static proto::PersistentState create_state(const std::vector<uint64_t>& estimated_counts) {
    proto::PersistentState state;
    proto::JobRecord& job = *state.add_jobs();
    job.set_job_id("job");
    job.mutable_request()->set_key("0:10");
    job.mutable_request()->set_record_size(kRecordSize);
    job.mutable_plan()->set_slot_bytes(kMiB);
    job.set_phase(proto::MAP);
    std::vector<proto::InputFile> files;
    for (const uint64_t record_count : estimated_counts) {
      proto::Split& split = *job.add_splits();
      split.set_id(files.size());
      split.set_first_file_index(files.size());
      split.set_file_count(1);
      split.set_run_record_count(1);
      proto::InputFile& file = files.emplace_back();
      file.set_url(fmt::format("/input/{:04}.zst", split.id()));
      file.set_compression(proto::COMPRESSION_ZSTD);
      file.set_size_bytes(record_count * kRecordSize);
    }
    proto::set_pinned_inputs(job, files);
    return state;
  }

  StreamJob(const proto::PersistentState& state, size_t worker_count, int64_t now_ms = kStartUnixMs)
      : context({.epoch_id = "epoch"}, state, now_ms) {
    for (size_t index = 0; index < worker_count; ++index) connect_worker(index);
    restart_execution();
  }

  void connect_worker(size_t index, const std::string& incarnation = "first",
                      proto::Hello hello = {}) {
    hello.set_worker_id(std::to_string(index));
    hello.set_incarnation(incarnation);
    hello.set_host(fmt::format("host{}", index / 2));
    hello.set_host_cpu_count(2);
    hello.set_thread_count(1);
    hello.set_memory_bytes(kMinWorkerMemoryBytes);
    hello.set_arena_bytes(kMinWorkerMemoryBytes);
    hello.set_max_task_count(1);
    hello.set_scratch_free_bytes(kGiB);
    cluster.health.handle_connected(cluster.workers.connect_worker(index + 1, hello));
  }

  void disconnect_worker(WorkerIndex index) {
    cluster.workers.disconnect_worker(get_worker(index), /*is_reconnecting=*/false);
    cluster.health.handle_disconnected(get_worker(index));
  }

  void restart_execution() {
    maps.reset();
    execution.emplace(context, cluster, context.get_state().jobs(0), details);
    maps.emplace(*execution, MapStage::FailuresByTaskHash());
  }

  Worker& get_worker(WorkerIndex index) { return cluster.workers.get_worker(index); }

  // Each attempt progresses by `fraction_per_second`, times its worker's entry in `speed_factors`.
  void run_for(Duration duration, double fraction_per_second = 0.001) {
    for (; duration.count() > 0; duration -= kPolicy.tick_interval) {
      context.set_time(convert_to_unix_ms(context.get_now() + kPolicy.tick_interval));
      context.handle_log_durable(context.get_last_sequence());
      for (const Worker& worker : cluster.workers.get_workers()) {
        proto::WorkerMessage message;
        *message.mutable_heartbeat() = worker.heartbeat;
        for (const Attempt* attempt : cluster.attempts.get_attempts_on(worker.index)) {
          auto& progress = *message.mutable_heartbeat()->add_progress();
          progress.set_attempt_id(attempt->identity.attempt_id());
          const std::chrono::duration<double> age = context.get_now() - attempt->start_time;
          const auto factor = speed_factors.find(worker.index);
          progress.set_fraction(age.count() * fraction_per_second *
                                (factor == speed_factors.end() ? 1 : factor->second));
        }
        cluster.health.handle_message(worker, message);
        cluster.attempts.store_progress(worker, message.heartbeat());
      }
      cluster.health.update_states([](WorkerIndex) { return true; });
      ++cluster.capacity_version;
      execution->budget.handle_tick();
      maps->update_needs();
      maps->get_tasks().handle_tick();
      maps->get_tasks().assign_tasks();
    }
  }

  // Requires: the worker has one attempt.
  void finish_map(WorkerIndex index, uint64_t record_count) {
    const Attempt attempt = *cluster.attempts.remove_attempt(
        get_worker(index), std::string(get_attempts_on(index).at(0)->identity.attempt_id()));
    const proto::Split& split = maps->get_split(attempt.identity.index());
    proto::WorkerMessage message;
    proto::TaskResult& result = *message.mutable_result();
    *result.mutable_attempt() = attempt.identity;
    result.mutable_split()->set_split_id(split.id());
    result.mutable_split()->set_version_hash(partition::compute_version_hash(
        split, partition::get_split_extents(proto::PinnedInputs(execution->job), split)));
    result.mutable_split()->add_runs()->set_name(split.id());
    result.mutable_split()->mutable_runs(0)->set_record_count(record_count);
    result.add_stored_runs()->set_name(split.id());
    result.mutable_stored_runs(0)->set_split_id(split.id());
    maps->get_tasks().handle_success(attempt);
    maps->handle_success(attempt, result);
    maps->handle_worker_message(get_worker(index), message);
    maps->update_needs();
  }

  void start_map(WorkerIndex index, uint32_t task_index) {
    maps->get_tasks().start_attempt(get_worker(index), task_index);
  }

  // Worker 0 has a late probe and a late query for long enough.
  void make_first_holder_slow() {
    const Instant query_start_time = context.get_now();
    get_worker(0).heartbeat.set_is_scratch_probe_late(true);
    run_for(6s);
    cluster.health.get_serving().report_delay(0, query_start_time, /*is_stall=*/false);
    run_for(kPolicy.tick_interval);
    ASSERT_EQ(cluster.health.get_health(0).runs, Availability::kAtRisk);
  }

  void add_inventory(WorkerIndex index) {
    proto::WorkerMessage message;
    message.mutable_inventory()->add_runs()->set_name(1);
    maps->handle_worker_message(get_worker(index), message);
    maps->update_needs();
  }

  const AttemptTable::AttemptList& get_attempts_on(WorkerIndex index) const {
    return cluster.attempts.get_attempts_on(index);
  }

  proto::MapTask take_last_map() {
    return std::get<SendMessage>(context.take_effects().back()).message->task().map();
  }

  // Ends each attempt that the scheduler has aborted.
  void deliver_aborts() {
    for (const Effect& effect : context.take_effects()) {
      const auto* send = std::get_if<SendMessage>(&effect);
      if (send == nullptr || !send->message->has_abort_attempt_id()) continue;
      proto::TaskFailure failure;
      failure.set_cause(proto::TaskFailure::ABORTED);
      const auto attempt = cluster.attempts.remove_attempt(get_worker(send->session_id - 1),
                                                           send->message->abort_attempt_id());
      if (attempt) maps->get_tasks().handle_failure(*attempt, failure);
    }
  }

  std::map<WorkerIndex, double> speed_factors;
  Context context;
  Cluster cluster{context};
  proto::JobDetails details;
  std::optional<ExecutionContext> execution;
  std::optional<MapStage> maps;
};

TEST(SlowHolderTest, SuccessorKnowsTheVerdictUntilItExpires) {
  StreamJob job(StreamJob::create_state({10}), 2);
  job.make_first_holder_slow();
  for (const Duration delay : {Duration(5s), kPolicy.exclusion_duration}) {
    StreamJob successor(job.context.get_state(), 2,
                        convert_to_unix_ms(job.context.get_now() + delay));
    successor.add_inventory(0);
    successor.start_map(1, 0);
    EXPECT_EQ(successor.take_last_map().skipped_run_names().empty(), delay == 5s);
  }
}

TEST(SlowHolderTest, VerdictOutlastsTheSessionButNotTheProcess) {
  StreamJob job(StreamJob::create_state({10}), 2);
  job.make_first_holder_slow();
  job.disconnect_worker(0);
  job.connect_worker(0);
  EXPECT_EQ(job.cluster.health.get_health(0).state, HealthState::kSlow);
  job.disconnect_worker(0);
  job.connect_worker(0, "second");
  EXPECT_EQ(job.cluster.health.get_health(0).state, HealthState::kHealthy);
}

TEST(SlowHolderTest, RepeatedMapNeitherUsesNorReliesOnADiskWithALateProbe) {
  for (const bool is_probe_late : {false, true}) {
    StreamJob job(StreamJob::create_state({10}), 2);
    proto::Hello hello;
    hello.set_is_scratch_probe_late(is_probe_late);
    job.disconnect_worker(0);
    job.connect_worker(0, "first", hello);
    job.get_worker(0).heartbeat.set_is_scratch_probe_late(true);  // As before any first probe.
    job.add_inventory(0);
    job.run_for(kPolicy.tick_interval);
    EXPECT_EQ(job.get_attempts_on(is_probe_late ? 1 : 0).size(), 1);
    EXPECT_EQ(job.take_last_map().skipped_run_names().empty(), is_probe_late);
  }
}

TEST(StreamBudgetTest, StreamsOfUnknownSizeGetTwoBackupsUntilTheirSizeIsKnown) {
  for (const uint64_t true_count : {10, 5000}) {
    StreamJob job(StreamJob::create_state({1000, 10, 10, 10, 10}), 12);
    for (uint32_t index = 0; index < 5; ++index) job.start_map(index, index);
    job.run_for(1s);
    job.finish_map(0, 1000);
    job.run_for(5s);  // The other four are overdue.
    ASSERT_EQ(job.cluster.attempts.get_attempt_count(), 4 + 2);
    job.finish_map(1, true_count);
    job.run_for(5s);
    const auto count_attempts = [&](uint32_t task_index) {
      return std::ranges::count_if(job.cluster.workers.get_workers(), [&](const Worker& worker) {
        const auto& attempts = job.get_attempts_on(worker.index);
        return !attempts.empty() && attempts[0]->identity.index() == task_index;
      });
    };
    EXPECT_EQ(count_attempts(3), 1);
    job.finish_map(2, true_count);
    job.run_for(5s);
    EXPECT_EQ(count_attempts(3), true_count == 10 ? 2 : 1);
  }
}

TEST(StreamBudgetTest, ManyOverdueStreamsGetTwoBackupsUnlessTheirWorkersAreSlow) {
  for (const bool are_workers_slow : {false, true}) {
    StreamJob job(StreamJob::create_state(std::vector<uint64_t>(100, 10)), 120);
    for (uint32_t index = 0; index < 100; ++index) job.start_map(index, index);
    job.run_for(1s);
    for (uint32_t index = 0; index < 95; ++index) job.finish_map(index, 10);
    for (const WorkerIndex index : {95, 96, 98}) {  // One on each host.
      if (are_workers_slow) job.cluster.health.mark_slow(index, 1min);
    }
    job.run_for(5s);
    EXPECT_EQ(job.cluster.attempts.get_attempt_count(), 5 + (are_workers_slow ? 5 : 2));
  }
}

// tests/known_bugs/test_known_repeated_work.py runs the disabled tests as expected failures.
TEST(StreamBudgetTest, DISABLED_UnderestimatedStreamsOnSlowWorkersStayWithinTheBudget) {
  StreamJob job(StreamJob::create_state(std::vector<uint64_t>(100, 10)), 120);
  for (uint32_t index = 0; index < 100; ++index) job.start_map(index, index);
  job.run_for(1s);
  for (uint32_t index = 0; index < 95; ++index) job.finish_map(index, 10);
  for (const WorkerIndex index : {95, 96, 98}) job.cluster.health.mark_slow(index, 1min);
  job.run_for(5s);
  for (uint32_t index = 95; index < 100; ++index) job.finish_map(index, 1000);
  job.run_for(5s);
  EXPECT_LE(job.execution->job.optional_bytes(), 2 * 1000 * kRecordSize) << "known bug";
}

TEST(ReservationTest, RunningJobReleasesTheUnspentRest) {
  Scenario scenario(100, 2, 100);  // The budget is 10 runs.
  scenario.workers[0].is_silent = true;
  scenario.run_for(3s);
  scenario.workers[0].is_silent = false;
  scenario.run_for(3s);
  ASSERT_EQ(scenario.count_map_reruns(), 2);
  EXPECT_EQ(scenario.logged_optional_bytes, 2 * Scenario::kRecordsPerRun * kRecordSize);
}

bool try_charge_durably(StreamJob& job, uint64_t size_bytes, bool is_trial = false) {
  if (job.execution->budget.try_charge(size_bytes, is_trial)) return true;
  job.context.handle_log_durable(job.context.get_last_sequence());
  return job.execution->budget.try_charge(size_bytes, is_trial);
}

TEST(StreamBudgetTest, SmallBackupAndAnImmediateTakeoverLeaveBudgetForATrial) {
  StreamJob job(StreamJob::create_state({1000}), 0);
  ASSERT_TRUE(try_charge_durably(job, 1));
  StreamJob successor(job.context.get_state(), 0);
  EXPECT_TRUE(try_charge_durably(successor, 1000 * kRecordSize, /*is_trial=*/true));
}

TEST(StreamBudgetTest, BackupIsChargedAtItsTrueSizeWhenRangesRaiseTheBudget) {
  StreamJob job(StreamJob::create_state({10, 10}), 3);
  for (uint32_t index = 0; index < 2; ++index) job.start_map(index, index);
  job.run_for(1s);
  job.finish_map(0, 10);
  job.run_for(5s);
  ASSERT_EQ(job.cluster.attempts.get_attempt_count(), 2);
  job.finish_map(1, 1000);
  job.execution->budget.add_task(2000 * kRecordSize);
  EXPECT_TRUE(try_charge_durably(job, 3000 * kRecordSize));
  EXPECT_FALSE(try_charge_durably(job, 1));
}

TEST(StreamBudgetTest, LaterExecutionsForfeitNothingAndRenewNothing) {
  constexpr uint64_t kExecutionCount = 10;
  StreamJob job(StreamJob::create_state({1000}), 0);
  for (uint64_t count = 0; count < kExecutionCount; ++count) {
    ASSERT_TRUE(try_charge_durably(job, 1));
    job.run_for(2s);
    job.restart_execution();
  }
  EXPECT_TRUE(try_charge_durably(job, 2 * 1000 * kRecordSize - kExecutionCount));
  EXPECT_FALSE(try_charge_durably(job, 1));
}

// Each worker maps one small file, but worker 3 does so 20 times faster. Worker 2, which shares its
// host, then maps a stream.
void start_stream_among_slow_workers(StreamJob& job, bool restarts_execution) {
  for (uint32_t index = 0; index < 6; ++index) job.start_map(index, index + 1);
  job.maps->get_tasks().set_need(0, Need::kNone);
  job.run_for(50ms);
  job.finish_map(3, 10);
  job.run_for(950ms);
  for (const WorkerIndex index : {0, 1, 2, 4, 5}) job.finish_map(index, 10);
  if (restarts_execution) job.restart_execution();
  job.maps->update_needs();
  for (uint32_t index = 1; index <= 6; ++index) job.maps->get_tasks().set_need(index, Need::kNone);
  job.maps->get_tasks().set_need(0, Need::kRequired);
  job.start_map(2, 0);
}

TEST(StreamTrialTest, OnlyFastWorkerGetsTheTrial) {
  for (const bool restarts_execution : {false, true}) {
    SCOPED_TRACE(restarts_execution);
    StreamJob job(StreamJob::create_state({10'000, 10, 10, 10, 10, 10, 10}), 6);
    start_stream_among_slow_workers(job, restarts_execution);
    job.run_for(29s);
    EXPECT_EQ(job.cluster.attempts.get_attempt_count(), 1);
    job.run_for(2s);
    EXPECT_EQ(job.cluster.attempts.get_attempt_count(), 2);
    EXPECT_EQ(job.get_attempts_on(3).size(), 1);
  }
}

// No finished map shows which of the five idle workers is the fast one.
TEST(StreamTrialTest, DISABLED_StreamReachesTheFastWorkerWithoutARecentMap) {
  std::vector<WorkerIndex> unused_indexes;
  for (WorkerIndex fast_index = 1; fast_index < 6; ++fast_index) {
    StreamJob job(StreamJob::create_state({10'000}), 6);
    job.speed_factors[fast_index] = 20;
    job.start_map(0, 0);
    for (Duration time{}; time < 10min && job.get_attempts_on(fast_index).empty(); time += 1s) {
      job.run_for(1s);
      job.deliver_aborts();
    }
    if (job.get_attempts_on(fast_index).empty()) unused_indexes.push_back(fast_index);
  }
  ASSERT_LT(unused_indexes.size(), 5) << "there was no trial";
  EXPECT_THAT(unused_indexes, IsEmpty()) << "known bug";
}

TEST(StreamTrialTest, StreamThatEndsSoonGetsNoTrial) {
  StreamJob job(StreamJob::create_state({10'000, 10, 10, 10, 10, 10, 10}), 6);
  start_stream_among_slow_workers(job, /*restarts_execution=*/false);
  job.run_for(50s, /*fraction_per_second=*/1.0 / 55);
  EXPECT_EQ(job.cluster.attempts.get_attempt_count(), 1);
}

TEST(SlowHolderTest, RunsDoNotMoveToAHolderWhoseVerdictIsPending) {
  Scenario scenario(4, 10);
  for (const size_t index : {0, 1}) {
    scenario.workers[index].busy_fraction = 1;
    scenario.workers[index].serving_rate /= 50;
    scenario.run_for(800ms);
  }
  scenario.run_for(30s);
  EXPECT_EQ(scenario.count_map_reruns(), 20);
  EXPECT_EQ(scenario.get_worker_status(1).run_count(), 10);
}

TEST(SlowHolderTest, DISABLED_MovedRunsLeaveASecondHolderThatBecomesSlow) {
  Scenario scenario(4, 10);
  const auto make_holder_slow = [&](size_t index) {
    scenario.workers[index].busy_fraction = 1;
    scenario.workers[index].serving_rate /= 50;
    scenario.run_for(1min);
  };
  make_holder_slow(0);
  ASSERT_EQ(scenario.count_map_reruns(), 10);
  const uint64_t run_count = scenario.get_worker_status(1).run_count();
  ASSERT_GT(run_count, 10);
  make_holder_slow(1);
  ASSERT_GE(scenario.count_map_reruns(), 20);
  EXPECT_EQ(scenario.count_map_reruns(), 10 + run_count) << "known bug";
}

TEST(GeneralSlowdownTest, DISABLED_SoleRerunGetsNoBackup) {
  Scenario scenario(4, 10);
  scenario.lose_run(0);
  scenario.run_for(10s);
  ASSERT_EQ(scenario.count_map_reruns(), 1);
  for (ScenarioWorker& worker : scenario.workers) {
    worker.map_duration *= 20;
    worker.reduce_duration = Scenario::kNever;  // Each reduce waits for the lost run.
  }
  scenario.lose_run(10);
  scenario.run_for(19s);
  ASSERT_GE(scenario.count_map_reruns(), 2);
  EXPECT_EQ(scenario.count_map_reruns(), 2) << "known bug";
}

// The reruns take the memory of reduces, which then stop reporting the holder.
TEST(UnreachableHolderTest, RerunsContinueWhileOneReducerStillReportsIt) {
  Scenario scenario(4, 10);  // The budget is 2 of 40 runs.
  for (ScenarioWorker& worker : scenario.workers) worker.map_duration = 20s;
  const auto set_reporters = [&](const std::set<size_t>& reporters) {
    for (size_t index = 1; index < 4; ++index) {
      scenario.workers[index].unreachable_holders.clear();
      if (reporters.contains(index)) scenario.workers[index].unreachable_holders.insert(0);
    }
  };
  set_reporters({1, 2, 3});
  scenario.run_for(4500ms);
  ASSERT_EQ(scenario.count_map_reruns(), 2);
  set_reporters({1});
  scenario.run_for(5s);
  ASSERT_EQ(scenario.get_worker_status(0).problem(), "");
  set_reporters({1, 2, 3});
  scenario.run_for(1min);
  EXPECT_EQ(scenario.count_map_reruns(), 10);
}

// Reducers ask only some holders at a time, so they find the hung ones in turn.
TEST(HungMajorityTest, DelaysTheJobOnlyOnce) {
  Scenario scenario(5);
  for (ScenarioWorker& worker : scenario.workers) worker.busy_fraction = 0;
  for (const size_t index : {0, 1, 2}) {
    scenario.workers[index].heartbeat.set_is_scratch_probe_late(true);
    scenario.workers[index].serving_rate = 0;
  }
  scenario.workers[0].busy_fraction = 1;
  scenario.run_for(290s);
  EXPECT_EQ(scenario.count_map_reruns(), 0);
  scenario.run_for(20s);
  ASSERT_EQ(scenario.count_map_reruns(), 2);
  scenario.workers[1].busy_fraction = 1;
  scenario.run_for(25s);
  EXPECT_EQ(scenario.count_map_reruns(), 2);
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_map_reruns(), 4);
}

// Otherwise a job that waits for a hung worker would have no blocked_reason.
TEST(FailingTaskTest, BriefRetriesAreNoProgress) {
  StreamJob job(StreamJob::create_state({10}), 1);
  TaskSet& tasks = job.maps->get_tasks();
  job.run_for(1s);
  const Instant progress_time = tasks.get_progress_time();
  const std::string attempt_id = job.get_attempts_on(0).at(0)->identity.attempt_id();
  proto::TaskFailure failure;
  failure.set_cause(proto::TaskFailure::INPUT_UNREADABLE);
  tasks.handle_failure(*job.cluster.attempts.remove_attempt(job.get_worker(0), attempt_id),
                       failure);
  job.run_for(1s);
  ASSERT_GT(job.get_attempts_on(0).at(0)->progress.fraction, 0);
  EXPECT_EQ(tasks.get_progress_time(), progress_time);
  job.run_for(2s);
  EXPECT_GT(tasks.get_progress_time(), progress_time);
}

// Otherwise each reconnection of a hung worker would clear the blocked_reason for 30 s.
TEST(AdoptedTaskTest, EarlierProgressIsNotNew) {
  StreamJob job(StreamJob::create_state({10}), 1);
  TaskSet& tasks = job.maps->get_tasks();
  job.run_for(1s);
  const Instant progress_time = tasks.get_progress_time();
  const proto::Attempt identity = job.get_attempts_on(0).at(0)->identity;
  job.run_for(40s, /*fraction_per_second=*/0);
  tasks.handle_loss(*job.cluster.attempts.remove_attempt(job.get_worker(0), identity.attempt_id()));
  tasks.adopt_attempt(job.cluster.attempts.add_attempt(job.get_worker(0), identity));
  const auto report_progress = [&](double fraction) {
    proto::Heartbeat heartbeat;
    heartbeat.add_progress()->set_attempt_id(identity.attempt_id());
    heartbeat.mutable_progress(0)->set_fraction(fraction);
    job.cluster.attempts.store_progress(job.get_worker(0), heartbeat);
    tasks.handle_tick();
  };
  report_progress(0.001);
  EXPECT_EQ(tasks.get_progress_time(), progress_time);
  report_progress(0.002);
  EXPECT_GT(tasks.get_progress_time(), progress_time);
}

TEST(ShortageTest, PauseOfTheCoordinatorDoesNotCount) {
  Scenario scenario(3);
  for (ScenarioWorker& worker : scenario.workers)
    worker.map_failure = proto::TaskFailure::ARENA_TOO_SMALL;
  scenario.kill_worker(2);
  scenario.run_for(10s);
  scenario.pause_coordinator(25s);
  scenario.run_for(1s);
  EXPECT_EQ(scenario.get_status().state(), proto::RUNNING);
  scenario.run_for(20s);
  EXPECT_EQ(scenario.get_status().error().code(), "plan_impossible");
}

class SurvivingWorkTest : public CommitFixture {};

// A successor would not wait for it, and would repeat its work.
TEST_F(SurvivingWorkTest, WorkerGetsNoReduceUntilItsArrivalIsDurable) {
  erase_accepted_file(1);
  set_log_blocked(true);
  start_epoch();
  answer_operation(Kind::kPrepare);
  run_for(1s);
  EXPECT_THAT(tasks, IsEmpty());
  set_log_blocked(false);
  run_for(kPolicy.tick_interval);
  take_task(proto::REDUCE_TASK);
}

// No inventory repeats the result of a map that stored no run.
TEST_F(SurvivingWorkTest, ResultThatArrivesAfterTheJobFailedIsKeptForItsResumption) {
  get_job().set_phase(proto::MAP);
  get_job().clear_ranges();
  get_job().clear_accepted_files();
  (*get_job().mutable_mapped_splits())[0].set_version_hash(1);
  (*get_job().mutable_mapped_splits())[2].set_version_hash(1);
  start_epoch();
  answer_operation(Kind::kPrepare);
  const proto::Task late_map = take_task(proto::MAP_TASK);
  ASSERT_EQ(late_map.map().skipped_run_names_size(), 1);
  fail_attempts(proto::MAP_TASK, proto::TaskFailure::OTHER);
  ASSERT_EQ(get_job().state(), proto::FAILED);

  proto::TaskResult result;
  *result.mutable_split() = create_result(late_map.map().split_id(), kRecordedDigest);
  result.mutable_split()->set_version_hash(late_map.map().version_hash());
  finish_task(late_map, result);
  ASSERT_EQ(submit_job({create_file(0, "listed"), create_file(1, "listed")}), proto::RUNNING);
  answer_operation(Kind::kPrepare);
  run_for(1s);
  EXPECT_NE(take_task(proto::MAP_TASK).map().split_id(), late_map.map().split_id());
  EXPECT_THAT(tasks, IsEmpty());
}

}  // namespace
}  // namespace rangesort::scheduler
