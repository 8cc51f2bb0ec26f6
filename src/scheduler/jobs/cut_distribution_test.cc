#include "scheduler/jobs/cut_distribution.h"

#include <gtest/gtest.h>

#include "scheduler/jobs/run_table.h"

namespace rangesort::scheduler {
namespace {

constexpr size_t kWorkerCount = 20;

// The cuts take a little over 1 MiB, so three copies fit in a tick.
proto::PersistentState create_sampled_job() {
  proto::PersistentState state;
  proto::JobRecord& job = *state.add_jobs();
  job.mutable_request()->set_key("0:100");
  job.mutable_request()->set_record_size(100);
  for (int index = 0; index < 11'000; ++index) {
    job.mutable_partitioning()->add_cuts()->set_key(fmt::format("{:0100}", index));
  }
  return state;
}

class DistributionTest : public testing::Test {
 protected:
  DistributionTest() {
    for (SessionId session_id = 1; session_id <= kWorkerCount; ++session_id) {
      proto::Hello hello;
      hello.set_worker_id(std::to_string(session_id));
      cluster_.health.handle_connected(cluster_.workers.connect_worker(session_id, hello));
    }
  }

  // Returns the workers to which a message that `is_selected` was sent since the last call.
  std::vector<WorkerIndex> take_recipients(const auto& is_selected) {
    std::vector<WorkerIndex> indexes;
    for (const Effect& effect : context_.take_effects()) {
      const auto* const send = std::get_if<SendMessage>(&effect);
      if (send != nullptr && is_selected(*send->message)) indexes.push_back(send->session_id - 1);
    }
    return indexes;
  }

  std::vector<WorkerIndex> take_cut_recipients() {
    return take_recipients(
        [](const auto& message) { return message.job_context().has_partitioning(); });
  }

  std::vector<WorkerIndex> take_rank_recipients() {
    return take_recipients([](const auto& message) { return message.has_run_ranks(); });
  }

  CutDistribution start_distribution(bool has_new_cuts) {
    CutDistribution cuts(job_, has_new_cuts);
    for (const Worker& worker : cluster_.workers.get_workers()) cuts.handle_worker_joined(worker);
    cuts.start_distribution();
    return cuts;
  }

  Context context_{{}, create_sampled_job(), /*now_ms=*/1'800'000'000'000};
  Cluster cluster_{context_};
  proto::JobDetails details_;
  ExecutionContext job_{context_, cluster_, context_.get_state().jobs(0), details_};
};

TEST_F(DistributionTest, NewCutsReachAMapAtOnceAndEveryOtherWorkerInTheEnd) {
  proto::Task task;
  task.mutable_attempt()->set_kind(proto::MAP_TASK);
  cluster_.attempts.start_attempt(cluster_.attempts.create_group(), cluster_.workers.get_worker(19),
                                  task);
  CutDistribution cuts = start_distribution(/*has_new_cuts=*/true);
  EXPECT_EQ(take_cut_recipients(), (std::vector<WorkerIndex>{0, 1, 2, 19}));
  cuts.handle_map_start(19);
  cuts.handle_map_start(18);
  cuts.handle_worker_joined(cluster_.workers.get_worker(3));
  cuts.send_pending_cuts();
  EXPECT_EQ(take_cut_recipients(), (std::vector<WorkerIndex>{18, 3, 4, 5, 6}));
  for (size_t count = 0; count < kWorkerCount; ++count) cuts.send_pending_cuts();
  EXPECT_EQ(take_cut_recipients(),
            (std::vector<WorkerIndex>{7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17}));
}

TEST_F(DistributionTest, SuccessorTakesNoCutsFromAWorker) {
  start_distribution(/*has_new_cuts=*/false);
  EXPECT_EQ(take_cut_recipients().size(), kWorkerCount);
}

TEST_F(DistributionTest, RanksReachAHolderAtOnceAndTheOthersWithTheLocations) {
  RunTable runs(context_, cluster_);
  for (const Worker& worker : cluster_.workers.get_workers()) runs.subscribe_worker(worker.index);
  runs.add_copy(/*name=*/100, /*holder=*/5);
  runs.set_ranks({.names = {100}});
  EXPECT_EQ(take_rank_recipients(), std::vector<WorkerIndex>{5});
  runs.add_copy(/*name=*/100, /*holder=*/6);
  EXPECT_EQ(take_rank_recipients(), std::vector<WorkerIndex>{6});
  runs.send_locations();
  EXPECT_EQ(take_rank_recipients().size(), kWorkerCount - 2);
}

}  // namespace
}  // namespace rangesort::scheduler
