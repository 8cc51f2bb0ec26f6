// Tasks on real files, without a coordinator.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <random>

#include "base/random_id.h"
#include "sort/cut_message.h"
#include "storage/extents.h"
#include "worker/task_executor.h"

namespace rangesort::worker {
namespace {

namespace fs = std::filesystem;
using Failure = proto::TaskFailure;
using testing::HasSubstr;

constexpr uint32_t kRecordSize = 100;
constexpr uint64_t kPlanHash = 7;
constexpr MemoryLayout kLayout = compute_memory_layout(32 * kMiB, 4);

enum class Content { kZeros, kRandom };

class TaskTest : public testing::Test {
 protected:
  ~TaskTest() override { fs::remove_all(root_); }

  void start_worker(std::optional<uint64_t> scratch_limit_bytes = {}) {
    scratch_ = ScratchSpace::open({root_ / "scratch"}, scratch_limit_bytes).value();
    runs_ = std::make_unique<RunStore>(
        *scratch_, RunStore::Options{kMiB, 16, [](uint64_t, uint32_t, const Status&) {}});
    runs_->activate_plan(job_->plan);
    sweep_ = std::make_unique<fetch::DiskSweep>(*runs_, 0, 1);
    client_ = fetch::FetchClient::create({"worker", kLayout.serving_bytes, 1, [](const auto&) {}},
                                         *net::ClusterSecret::create("0123456789abcdef"), *sweep_);
    const WorkerResources resources{
        *scratch_, *runs_, *arena_, {kLayout.slot_bytes, kLayout.output_buffer_bytes}, *client_};
    executor_ = std::make_unique<TaskExecutor>(resources, [this](const proto::TaskResult& result) {
      promises_.at(result.attempt().attempt_id()).set_value(result);
    });
  }

  proto::Extent write_input(size_t record_count, Content content) {
    std::string bytes(record_count * kRecordSize, '\0');
    if (content == Content::kRandom) std::ranges::generate(bytes, std::mt19937(1));
    const fs::path path = root_ / generate_random_id();
    std::ofstream(path) << bytes;
    return storage::make_extent(storage::pin_file(path).value(), 0, bytes.size());
  }

  static proto::Task make_map(const proto::Extent& extent) {
    proto::Task task;
    task.mutable_attempt()->set_attempt_id("map");
    *task.mutable_map()->add_extents() = extent;
    return task;
  }

  proto::Task make_reduce(uint64_t record_count, const std::string& name) const {
    proto::Task task;
    task.mutable_attempt()->set_attempt_id("reduce");
    task.mutable_reduce()->mutable_range()->add_windows()->set_record_count(record_count);
    task.mutable_reduce()->set_output_url(root_ / name);
    task.mutable_reduce()->set_range_count(1);
    return task;
  }

  void announce_run() {
    proto::RunLocations update;
    update.set_plan_hash(kPlanHash);
    update.add_holders()->set_worker_id("worker");
    update.mutable_holders(0)->set_address("127.0.0.1:1");
    update.add_locations()->add_holder_indexes(0);
    ASSERT_EQ(job_->locations->apply_update(update), Status());
  }

  std::future<proto::TaskResult> start_task(const proto::Task& task) {
    auto result = (promises_.at(task.attempt().attempt_id()) = {}).get_future();
    executor_->start_task(task, job_);
    return result;
  }

  proto::TaskResult run_task(const proto::Task& task) { return start_task(task).get(); }

  const fs::path root_ = fs::canonical(testing::TempDir()) / ("tasks-" + generate_random_id());
  const std::shared_ptr<const ActiveJob> job_ = std::make_shared<ActiveJob>(
      ActiveJob{std::make_shared<run::RunPlan>(run::RunPlan{
                    sort::RecordLayout::parse("0:10", kRecordSize).value(), kPlanHash}),
                std::make_unique<fetch::RunLocationTable>(kPlanHash, 1)});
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

TEST_F(TaskTest, ReducerThatFillsTheArenaReleasesItForTheMapOfItsRun) {
  constexpr size_t kRecordCount = 150'000;
  static_assert(kRecordCount * kRecordSize > kLayout.slot_bytes);
  start_worker();
  proto::Task reduce = make_reduce(kRecordCount, "range");
  proto::Task map = make_map(write_input(kRecordCount, Content::kRandom));
  reduce.set_output_buffer_bytes(kMiB);
  for (proto::Task* task : {&reduce, &map}) task->set_memory_bytes(kLayout.arena_bytes - kMiB);
  std::future<proto::TaskResult> reduce_result = start_task(reduce);
  EXPECT_EQ(reduce_result.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  const proto::TaskResult map_result = run_task(map);
  EXPECT_FALSE(map_result.activity_seconds().contains("scratch_read")) << "sorted in chunks";
  announce_run();
  const proto::RangeFile range = reduce_result.get().range_file();
  EXPECT_EQ(range.record_count(), kRecordCount);
  EXPECT_EQ(range.checksum(), map_result.run().checksum());
}

TEST_F(TaskTest, ReducerShortensABatchThatCompressesLessThanExpected) {
  constexpr size_t kWindowRecordCount = 25'000;
  constexpr size_t kWindowCount = 6;
  static_assert(kWindowCount * kWindowRecordCount * kRecordSize > 2 * kLayout.slot_bytes);
  start_worker();
  for (const Content content : {Content::kZeros, Content::kRandom}) {
    const proto::TaskResult map_result =
        run_task(make_map(write_input(kWindowCount * kWindowRecordCount, content)));
    announce_run();
    std::vector<sort::Cut> cuts;
    std::vector<std::byte> workspace(run::kRunWorkspaceBytes);
    ASSERT_TRUE((*runs_->get_run_reader(kPlanHash, 0))
                    ->sample_records(kWindowRecordCount, kWindowCount * kWindowRecordCount,
                                     kWindowRecordCount, cuts, workspace)
                    .ok());
    proto::Task reduce = make_reduce(kWindowRecordCount, generate_random_id());
    auto& windows = *reduce.mutable_reduce()->mutable_range()->mutable_windows();
    for (const sort::Cut& cut : cuts) {
      *windows.rbegin()->mutable_interval()->mutable_upper() = sort::make_cut_message(cut);
      *windows.Add()->mutable_interval()->mutable_lower() = sort::make_cut_message(cut);
      windows.rbegin()->set_record_count(kWindowRecordCount);
    }
    reduce.mutable_reduce()->set_stored_fraction(0.02);
    testing::internal::CaptureStderr();
    const proto::RangeFile range = run_task(reduce).range_file();
    EXPECT_EQ(testing::internal::GetCapturedStderr().find("batch_overflowed") != std::string::npos,
              content == Content::kRandom);
    EXPECT_EQ(range.record_count(), kWindowCount * kWindowRecordCount);
    EXPECT_EQ(range.checksum(), map_result.run().checksum());
  }
}

TEST_F(TaskTest, ReduceThatNamesNoOutputBufferGetsTheDefaultOne) {
  start_worker();
  ASSERT_FALSE(run_task(make_map(write_input(10, Content::kRandom))).has_failure());
  announce_run();
  proto::Task reduce = make_reduce(10, "range");
  reduce.set_memory_bytes(kLayout.slot_bytes);
  EXPECT_EQ(run_task(reduce).range_file().record_count(), 10U);
}

TEST_F(TaskTest, TaskLargerThanTheArenaFailsWithBothSizes) {
  start_worker();
  proto::Task map = make_map(write_input(1, Content::kZeros));
  map.set_memory_bytes(kGiB);
  EXPECT_THAT(run_task(map).failure().message(),
              HasSubstr(fmt::format("{} of memory, but the worker has arena_bytes={}", kGiB,
                                    kLayout.arena_bytes)));
}

TEST_F(TaskTest, MapNeedsScratchOnlyForItsCompressedRun) {
  start_worker(kMiB);
  EXPECT_EQ(run_task(make_map(write_input(30'000, Content::kRandom))).failure().cause(),
            Failure::SCRATCH_FULL);
  EXPECT_EQ(scratch_->get_used_bytes(), 0U);
  const proto::TaskResult result = run_task(make_map(write_input(30'000, Content::kZeros)));
  EXPECT_EQ(result.run().record_count(), 30'000U);
  EXPECT_EQ(scratch_->get_used_bytes(), result.run().stored_bytes());
}

TEST_F(TaskTest, SampleMeasuresCompression) {
  start_worker();
  const auto measure_fraction = [&](Content content) {
    proto::Task task;
    task.mutable_sample()->set_key("0:10");
    task.mutable_sample()->set_record_size(kRecordSize);
    *task.mutable_sample()->add_extents() = write_input(1000, content);
    return run_task(task).stored_fraction();
  };
  EXPECT_NEAR(measure_fraction(Content::kRandom), 1, 0.001);
  EXPECT_THAT(measure_fraction(Content::kZeros), testing::AllOf(testing::Gt(0), testing::Lt(0.01)));
}

TEST_F(TaskTest, FailureCauseNamesWhatFailed) {
  start_worker();
  const proto::Extent extent = write_input(10, Content::kRandom);
  proto::Task query;
  query.mutable_query()->add_run_ids(0);
  EXPECT_EQ(run_task(query).failure().cause(), Failure::RUN_MISSING);
  ASSERT_FALSE(run_task(make_map(extent)).has_failure());
  announce_run();
  EXPECT_EQ(run_task(make_reduce(10, "absent/range")).failure().cause(),
            Failure::OUTPUT_UNWRITABLE);
  const proto::TaskResult wrong_count = run_task(make_reduce(11, "range"));
  EXPECT_THAT(wrong_count.failure().message(), HasSubstr("record_count=10, expected 11"));
  EXPECT_EQ(wrong_count.failure().cause(), Failure::OTHER);
  fs::resize_file(extent.file().url(), 2000);
  EXPECT_EQ(run_task(make_map(extent)).failure().cause(), Failure::INPUT_CHANGED);
}

TEST_F(TaskTest, EachSmallFileAddsProgressAndNoticesAnAbort) {
  constexpr size_t kFileCount = 1000;
  fs::create_directory(root_);
  storage::ExtentList extents;
  for (size_t count = 0; count < kFileCount; ++count)
    *extents.Add() = write_input(1, Content::kZeros);
  std::vector<std::byte> records(kFileCount * kRecordSize);
  TaskContext context({});
  context.set_remaining_bytes(records.size());
  std::set<double> fractions;
  const Status status = storage::read_extents(extents, 0, records, [&](uint64_t size_bytes) {
    fractions.insert(context.get_progress());
    if (fractions.size() == 100) context.request_stop();
    return context.add_progress(size_bytes);
  });
  EXPECT_TRUE(absl::IsCancelled(status));
  EXPECT_GE(fractions.size(), 100U);
  EXPECT_LT(fractions.size(), kFileCount / 2);
}

TEST(TaskContextTest, ProgressKeepsGrowingWhileWorkIsRepeated) {
  TaskContext context({});
  context.set_remaining_bytes(1000);
  ASSERT_EQ(context.add_progress(400), Status());
  EXPECT_NEAR(context.get_progress(), 0.4, 0.001);
  context.set_remaining_bytes(1000);
  ASSERT_EQ(context.add_progress(500), Status());
  EXPECT_NEAR(context.get_progress(), 0.7, 0.001);
}

TEST(TaskContextTest, FirstAttachedCauseStaysWhateverTheActivity) {
  const Status error = attach_failure_cause(
      attach_failure_cause(Status(StatusCode::kResourceExhausted, "full"), ErrorSource::kScratch),
      ErrorSource::kOutput);
  TaskContext context({});
  context.set_activity(Activity::kInputRead);
  proto::TaskResult result;
  context.finish_result(error, result);
  EXPECT_EQ(result.failure().cause(), Failure::SCRATCH_FULL);
  const Status abort = attach_failure_cause(absl::CancelledError(), ErrorSource::kInput);
  EXPECT_EQ(make_task_failure(abort).cause(), Failure::ABORTED);
}

}  // namespace
}  // namespace rangesort::worker
