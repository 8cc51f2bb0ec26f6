// Runs tasks on real files, without a coordinator.
#pragma once

#include <gmock/gmock.h>

#include <future>
#include <map>

#include "input/test_files.h"
#include "worker/task_executor.h"

namespace rangesort::worker {

using Failure = proto::TaskFailure;

inline constexpr uint32_t kRecordSize = input::kTestRecordSize;
inline constexpr uint64_t kRunSetId = 7;
inline constexpr MemoryLayout kLayout = compute_memory_layout(32 * kMiB, 4);

class TaskTest : public testing::Test {
 protected:
  void start_worker(std::optional<uint64_t> scratch_limit_bytes = {}) {
    scratch_ = ScratchSpace::open({root_ / "scratch"}, scratch_limit_bytes).value();
    runs_ = std::make_unique<RunStore>(
        *scratch_, RunStore::Options{kMiB, 16, [this](uint64_t, uint64_t, const Status& reason) {
                                       transient_loss_count_ += absl::IsUnavailable(reason) ? 1 : 0;
                                     }});
    runs_->activate_set({kRunSetId, plan_});
    run_set_->set_plan(plan_);
    sweep_ = std::make_unique<fetch::DiskSweep>(*runs_, 0, 1);
    client_ = std::make_unique<fetch::FetchClient>(
        fetch::FetchClientOptions{"worker", kLayout.serving_bytes, 1, [](const auto&) {}},
        *net::ClusterSecret::create("0123456789abcdef"), *sweep_);
    const WorkerResources resources{
        *scratch_, *runs_, *arena_, {kLayout.slot_bytes, kLayout.output_buffer_bytes}, *client_};
    executor_ = std::make_unique<TaskExecutor>(resources, [this](const proto::TaskResult& result) {
      promises_.at(result.attempt().attempt_id()).set_value(result);
    });
  }

  proto::Extent write_input(const std::string& bytes, const std::string& name = "input.dat") {
    return input::make_whole_extent(files_.write_file(name, bytes));
  }

  static proto::Task make_map(const std::vector<proto::Extent>& extents,
                              uint64_t run_record_count = 1'000'000) {
    proto::Task task;
    task.mutable_attempt()->set_attempt_id("map");
    task.mutable_map()->mutable_extents()->Add(extents.begin(), extents.end());
    task.mutable_map()->set_split_id(5);
    task.mutable_map()->set_run_record_count(run_record_count);
    return task;
  }

  proto::Task make_reduce(uint64_t record_count, const std::string& name) const {
    proto::Task task;
    task.mutable_attempt()->set_attempt_id("reduce");
    task.mutable_reduce()->mutable_range()->add_windows()->set_unit_count(record_count);
    task.mutable_reduce()->set_output_url(root_ / name);
    task.mutable_reduce()->set_range_count(1);
    return task;
  }

  // Makes the runs of `split` those of a new seal, and announces no holder.
  void rank_runs(const proto::MappedSplit& split) {
    RankedRuns ranks{job_ ? job_->ranks->seal_hash + 1 : 1};
    for (const proto::RunSummary& run : split.runs()) ranks.names.push_back(run.name());
    job_ = std::make_shared<ActiveJob>(
        ActiveJob{layout_, std::make_shared<RankedRuns>(ranks),
                  std::make_shared<fetch::RunLocationTable>(ranks.seal_hash, ranks.names.size())});
    runs_->activate_set({kRunSetId, plan_, job_->ranks});
  }

  void announce_runs() {
    proto::RunLocations update;
    update.set_seal_hash(job_->ranks->seal_hash);
    update.add_holders()->set_worker_id("worker");
    update.mutable_holders(0)->set_address("127.0.0.1:1");
    for (uint32_t run_id = 0; run_id < job_->ranks->names.size(); ++run_id) {
      proto::RunLocations::Location& location = *update.add_locations();
      location.set_run_id(run_id);
      location.add_holder_indexes(0);
    }
    ASSERT_EQ(job_->locations->apply_update(update), Status());
  }

  std::future<proto::TaskResult> start_task(const proto::Task& task) {
    auto result = (promises_.at(task.attempt().attempt_id()) = {}).get_future();
    executor_->start_task(task, run_set_, job_);
    return result;
  }

  proto::TaskResult run_task(const proto::Task& task) { return start_task(task).get(); }

  // Returns the split, whose runs reducers can then fetch.
  proto::MappedSplit map_and_seal(const proto::Task& task) {
    const proto::TaskResult result = run_task(task);
    EXPECT_EQ(result.failure().message(), "");
    rank_runs(result.split());
    announce_runs();
    return result.split();
  }

  std::atomic<int> transient_loss_count_ = 0;
  const input::TestFiles files_;
  const std::filesystem::path root_ = files_.get_root();
  const sort::RecordLayout layout_ = sort::RecordLayout::parse("0:2", kRecordSize).value();
  const std::shared_ptr<const run::RunPlan> plan_ =
      std::make_shared<run::RunPlan>(run::RunPlan{layout_});
  const std::shared_ptr<ActiveRunSet> run_set_ =
      std::make_shared<ActiveRunSet>(kRunSetId, layout_, false);
  std::shared_ptr<const ActiveJob> job_;
  const std::unique_ptr<TaskArena> arena_ = TaskArena::create(kLayout.arena_bytes).value();
  std::map<std::string, std::promise<proto::TaskResult>> promises_ = [] {
    std::map<std::string, std::promise<proto::TaskResult>> promises;
    for (const char* attempt_id : {"", "map", "reduce"}) promises[attempt_id];
    return promises;
  }();
  std::unique_ptr<ScratchSpace> scratch_;
  std::unique_ptr<RunStore> runs_;
  std::unique_ptr<fetch::DiskSweep> sweep_;
  std::unique_ptr<fetch::FetchClient> client_;
  std::unique_ptr<TaskExecutor> executor_;
};

}  // namespace rangesort::worker
