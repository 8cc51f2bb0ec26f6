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

TEST(MapBudgetTest, StreamCountsWithTheSmallerOfItsEstimatedAndTrueSize) {
  constexpr uint32_t kRecordSize = 100;
  constexpr uint64_t kEstimatedCount = 1000;
  for (const uint64_t record_count : {10, 10'000}) {
    proto::PersistentState state;
    proto::JobRecord& job = *state.add_jobs();
    job.mutable_request()->set_key("0:10");
    job.mutable_request()->set_record_size(kRecordSize);
    job.mutable_plan()->set_slot_bytes(kMiB);
    job.set_phase(proto::MAP);
    job.set_job_id("job");
    proto::InputFile file;
    file.set_compression(proto::COMPRESSION_ZSTD);
    file.set_size_bytes(kEstimatedCount * kRecordSize);
    proto::set_pinned_inputs(job, {file});
    job.add_splits()->set_file_count(1);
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
