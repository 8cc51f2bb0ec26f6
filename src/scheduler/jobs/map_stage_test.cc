#include "scheduler/jobs/map_stage.h"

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

TEST(RunLossTest, BriefReconnectionOfASuspectHolderRestartsNoRerun) {
  constexpr uint32_t kRunCount = 10;
  Scenario scenario(4, kRunCount);
  scenario.workers[0].is_silent = true;
  scenario.run_for(4s);
  scenario.kill_worker(0);
  scenario.run_for(100ms);
  const uint64_t started_count = scenario.count_map_reruns();
  ASSERT_GT(started_count, 2);
  ASSERT_LT(started_count, kRunCount);
  scenario.reconnect_worker(0);
  scenario.run_for(10s);
  EXPECT_EQ(scenario.count_map_reruns(), kRunCount);
}

constexpr uint32_t kRecordSize = 100;

// The job has one split, without a result.
proto::PersistentState create_stream_job(uint64_t estimated_record_count) {
  proto::PersistentState state;
  proto::JobRecord& job = *state.add_jobs();
  job.set_job_id("job");
  job.mutable_request()->set_key("0:10");
  job.mutable_request()->set_record_size(kRecordSize);
  job.mutable_plan()->set_slot_bytes(kMiB);
  job.set_phase(proto::MAP);
  proto::InputFile file;
  file.set_compression(proto::COMPRESSION_ZSTD);
  file.set_size_bytes(estimated_record_count * kRecordSize);
  proto::set_pinned_inputs(job, {file});
  job.add_splits()->set_file_count(1);
  return state;
}

TEST(MapTaskTest, MapThatMustReadItsSplitSkipsNoRunOfASlowHolder) {
  for (const bool is_holder_slow : {false, true}) {
    Context context({}, create_stream_job(10), /*now_ms=*/1'800'000'000'000);
    Cluster cluster(context);
    for (const SessionId session_id : {1, 2}) {
      proto::Hello hello;
      hello.set_worker_id(std::to_string(session_id));
      cluster.health.handle_connected(cluster.workers.connect_worker(session_id, hello));
    }
    const Instant query_start_time = context.get_now();
    for (int count = 0; count < 20; ++count) {
      context.set_time(convert_to_unix_ms(context.get_now() + kPolicy.heartbeat_interval));
      for (const Worker& worker : cluster.workers.get_workers()) {
        proto::WorkerMessage message;
        message.mutable_heartbeat()->set_is_scratch_probe_late(is_holder_slow && worker.index == 0);
        cluster.health.handle_message(worker, message);
      }
      cluster.health.get_serving().report_delay(0, query_start_time, /*is_stall=*/false);
      cluster.health.update_states([](WorkerIndex) { return true; });
    }
    ASSERT_EQ(cluster.health.get_health(0).state == HealthState::kSlow, is_holder_slow);

    proto::JobDetails details;
    ExecutionContext execution(context, cluster, context.get_state().jobs(0), details);
    MapStage maps(execution, {});
    proto::WorkerMessage message;
    message.mutable_inventory()->add_runs()->set_name(1);
    maps.handle_worker_message(cluster.workers.get_worker(0), message);
    maps.update_needs();
    maps.get_tasks().start_attempt(cluster.workers.get_worker(1), 0);
    const std::vector<Effect> effects = context.take_effects();
    const proto::Task& task = std::get<SendMessage>(effects.back()).message->task();
    ASSERT_TRUE(task.has_map());
    EXPECT_EQ(task.map().skipped_run_names().empty(), is_holder_slow);
  }
}

TEST(MapTaskTest, LateRunOfAPreparedJobIsDeletedOnlyIfItsSplitWasDropped) {
  constexpr uint64_t kDroppedSplitId = 7;
  proto::PersistentState state = create_stream_job(10);
  state.mutable_jobs(0)->set_state(proto::PREPARED);
  Scheduler scheduler({.epoch_id = "epoch"}, state, /*now_ms=*/0);
  proto::WorkerMessage message;
  proto::Hello& hello = *message.mutable_hello();
  hello.set_worker_id("worker");
  hello.set_memory_bytes(kMinWorkerMemoryBytes);
  hello.set_thread_count(1);
  hello.set_max_task_count(1);
  scheduler.handle_worker_message(1, message);
  message.mutable_result()->mutable_attempt()->set_job_id("job");
  for (const uint64_t split_id : {state.jobs(0).splits(0).id(), kDroppedSplitId}) {
    proto::StoredRun& run = *message.mutable_result()->add_stored_runs();
    run.set_split_id(split_id);
    run.set_name(split_id);
  }
  scheduler.handle_worker_message(1, message);

  std::vector<uint64_t> deleted_names;
  for (auto effects = scheduler.take_effects(); !effects.empty();
       effects = scheduler.take_effects()) {
    for (const Effect& effect : effects) {
      if (const auto* append = std::get_if<AppendRecord>(&effect)) {
        scheduler.handle_log_durable(append->sequence);
      } else if (const auto* send = std::get_if<SendMessage>(&effect)) {
        std::ranges::copy(send->message->run_deletion().run_names(),
                          std::back_inserter(deleted_names));
      }
    }
  }
  EXPECT_EQ(deleted_names, std::vector{kDroppedSplitId});
}

TEST(MapBudgetTest, StreamCountsWithTheSmallerOfItsEstimatedAndTrueSize) {
  constexpr uint64_t kEstimatedCount = 1000;
  for (const uint64_t record_count : {10, 10'000}) {
    const proto::PersistentState state = create_stream_job(kEstimatedCount);
    const proto::JobRecord& job = state.jobs(0);
    Context context({}, state, /*now_ms=*/0);
    Cluster cluster(context);
    proto::JobDetails details;
    ExecutionContext execution(context, cluster, context.get_state().jobs(0), details);
    MapStage maps(execution, {});

    proto::MappedSplit result;
    result.set_version_hash(partition::compute_version_hash(
        job.splits(0), partition::get_split_extents(proto::PinnedInputs(job), job.splits(0))));
    result.add_runs()->set_record_count(record_count);
    maps.add_results({result});
    ASSERT_TRUE(maps.has_read_all_splits());

    const auto try_charge = [&](uint64_t size_bytes) {
      if (execution.budget.try_charge(size_bytes)) return true;
      context.handle_log_durable(context.get_last_sequence());  // Of the reservation.
      return execution.budget.try_charge(size_bytes);
    };
    EXPECT_TRUE(try_charge(kPolicy.min_optional_task_count *
                           std::min(record_count, kEstimatedCount) * kRecordSize));
    EXPECT_FALSE(try_charge(1));
  }
}

}  // namespace
}  // namespace rangesort::scheduler
