#include "partition/planner.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/memory_layout.h"
#include "partition/test_partitioning.h"
#include "proto/pinned_inputs.h"

namespace rangesort::test_partitioning {
namespace {

using testing::HasSubstr;

proto::Plan create_plan(const proto::JobRecord& job, const sort::RecordLayout& layout,
                        const std::vector<partition::WorkerCapacity>& workers) {
  return partition::plan_job(job, layout, workers).value().plan();
}

void check_plan_fits(const proto::JobRecord& job, uint64_t record_count,
                     const sort::RecordLayout& layout, uint64_t slot_bytes) {
  const proto::Plan& plan = job.plan();
  const uint32_t record_size = layout.get_record_size();
  ASSERT_LE(plan.merge_fan_in(), get_max_merge_fan_in(slot_bytes));
  const proto::PinnedInputs inputs(job);
  uint64_t start = 0;
  for (const proto::Split& split : job.splits()) {
    const proto::Extent extent = partition::get_split_extents(inputs, split)[0];
    const uint64_t count = extent.size_bytes() / record_size;
    ASSERT_EQ(extent.offset_bytes(), start * record_size);
    ASSERT_GT(count, 0);
    ASSERT_LE(count, split.run_record_count());
    ASSERT_LE(count, plan.merge_fan_in() * get_chunk_capacity(slot_bytes, record_size));
    start += count;
  }
  ASSERT_EQ(start, record_count);
  ASSERT_LE(plan.window_capacity() * record_size + get_staging_bytes(slot_bytes) +
                job.splits_size() * (kMergeBytesPerRun + layout.get_key_size()),
            slot_bytes);
  ASSERT_LE(plan.range_count(), record_count);
  const uint64_t partition_count = uint64_t{plan.range_count()} * plan.partitions_per_range();
  ASSERT_GE(partition_count * plan.window_capacity(), record_count);
  ASSERT_EQ(partition::KeySample(job, layout, 1).get_task_count() == 0, partition_count == 1);
}

TEST(PlannerTest, EveryTaskFitsInASlot) {
  constexpr uint32_t kRecordSizes[] = {1, 8, 100, 4096, 65536};
  constexpr uint64_t kMemorySizes[] = {16 * kMiB, 256 * kMiB, 24 * kGiB};
  int three_pass_count = 0;
  int above_32_bit_count = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    const uint32_t record_size = kRecordSizes[random() % std::size(kRecordSizes)];
    const std::string key = fmt::format("0:{}", 1 + random() % std::min(record_size, 256U));
    const sort::RecordLayout layout = sort::RecordLayout::parse(key, record_size).value();
    const partition::WorkerCapacity worker = {kMemorySizes[random() % std::size(kMemorySizes)],
                                              1U << random() % 5};
    const auto record_count = static_cast<uint64_t>(std::pow(
        1000.0 * worker.memory_bytes / record_size, std::uniform_real_distribution()(random)));
    proto::JobRecord job = make_job({record_count}, record_size);
    const size_t worker_count = size_t{1} << random() % 11;
    const Status status = add_plan(job, {worker_count, worker}, layout);
    ASSERT_TRUE(status.ok()) << status;
    const proto::Plan* const plan = &job.plan();
    const MemoryLayout memory = compute_memory_layout(worker.memory_bytes, worker.thread_count);
    const bool may_have_larger_slots =
        record_count * record_size >
        std::min<size_t>(20'000, 256 * worker_count) * memory.slot_bytes;
    ASSERT_LE(plan->slot_bytes(), may_have_larger_slots
                                      ? memory.arena_bytes - plan->output_buffer_bytes()
                                      : memory.slot_bytes);
    ASSERT_NO_FATAL_FAILURE(check_plan_fits(job, record_count, layout, plan->slot_bytes()));
    three_pass_count += plan->merge_fan_in() > 1 ? 1 : 0;
    above_32_bit_count += record_count > UINT32_MAX ? 1 : 0;
  }
  EXPECT_GT(three_pass_count, 20);
  EXPECT_GT(above_32_bit_count, 20);
}

TEST(PlannerTest, AddsAThirdPassOnlyForSmallSlices) {
  struct TestCase {
    uint64_t record_count;
    size_t worker_count;
    partition::WorkerCapacity worker;
    bool expects_third_pass;
  };
  const TestCase test_cases[] = {
      {200'000'000, 32, {256 * kMiB, 1}, false},
      {5'000'000'000, 1000, {256 * kMiB, 1}, false},
      {400'000'000'000, 250, {24 * kGiB, 16}, false},
      {500 * (16 * kMiB) / kRecordSize, 1, {16 * kMiB, 1}, true},
  };
  for (const TestCase& test_case : test_cases) {
    const proto::Plan plan = create_plan(make_job({test_case.record_count}), make_layout(),
                                         {test_case.worker_count, test_case.worker});
    EXPECT_EQ(plan.merge_fan_in() > 1, test_case.expects_third_pass) << test_case.record_count;
  }
}

TEST(PlannerTest, DefaultRangesOfLargeRecordsAreSubjectToTheBalanceLimit) {
  const proto::Plan plan =
      create_plan(make_job({500'000}, 4096), sort::RecordLayout::parse("0:8", 4096).value(),
                  {8, {16 * kMiB, 1}});
  EXPECT_GE(500'000 / plan.range_count(), partition::kMinBalancedRecordCount);
  EXPECT_GE(plan.range_count(), 16);
}

TEST(PlannerTest, ManyHoldersGiveFewerSlots) {
  constexpr partition::WorkerCapacity kWorker = {24 * kGiB, 16};
  const uint64_t arena_bytes = compute_memory_layout(kWorker.memory_bytes, 16).arena_bytes;
  for (const auto& [worker_count, expected_slot_count] :
       {std::pair<size_t, uint64_t>(250, 11), {1000, 6}}) {
    const proto::Plan plan =
        create_plan(make_job({400'000'000'000}), make_layout(), {worker_count, kWorker});
    EXPECT_EQ(arena_bytes / (plan.slot_bytes() + plan.output_buffer_bytes()), expected_slot_count);
  }
}

TEST(PlannerTest, LeavesOutAMuchSmallerWorker) {
  const proto::Plan plan = create_plan(make_job({10'000'000}), make_layout(),
                                       {{16 * kMiB, 1}, {200 * kMiB, 1}, {256 * kMiB, 1}});
  EXPECT_EQ(plan.slot_bytes(), compute_memory_layout(200 * kMiB, 1).slot_bytes);
}

TEST(PlannerTest, HostsWithSpareWorkersGetWholeArenasAndRangesOfSeveralWindows) {
  constexpr uint64_t kMemoryBytes = 256 * kMiB;
  std::vector<partition::WorkerCapacity> workers;
  workers.reserve(1000);
  for (int index = 0; index < 1000; ++index) {
    workers.push_back({kMemoryBytes, 1, index % 8 < 2, index % 8 < 4});
  }
  const proto::Plan plan = create_plan(make_job({5'000'000'000}), make_layout(), workers);
  EXPECT_EQ(plan.slot_bytes() + plan.output_buffer_bytes(),
            compute_memory_layout(kMemoryBytes, 1).arena_bytes);
  EXPECT_EQ(plan.range_count(), 4 * 500);
  EXPECT_EQ(plan.partitions_per_range(), 4);
  EXPECT_LE(2 * plan.window_capacity() * 100, plan.slot_bytes());
  EXPECT_EQ(plan.merge_fan_in(), 1);
}

TEST(PlannerTest, LargeSlotsGiveRangesOfOneBatchAndOneHintAtEveryInputSize) {
  uint64_t previous_slot_bytes = 0;
  for (uint64_t record_count = 6'250'000'000; record_count < 2'000'000'000'000; record_count *= 2) {
    SCOPED_TRACE(fmt::format("record_count={}", record_count));
    const proto::Plan plan =
        create_plan(make_job({record_count}), make_layout(), {250, {24 * kGiB, 16}});
    EXPECT_LE(partition::get_balance_limit(record_count, plan.range_count()),
              plan.window_capacity());
    EXPECT_EQ(plan.partitions_per_range(), 1);
    EXPECT_GE(plan.slot_bytes(), previous_slot_bytes);
    previous_slot_bytes = plan.slot_bytes();
    EXPECT_TRUE(plan.range_count() < 25'000 || plan.slot_bytes() == 4 * kGiB);
  }
  EXPECT_EQ(previous_slot_bytes, 4 * kGiB);
}

TEST(PlannerTest, FewWorkersGetLargerSlots) {
  const proto::JobRecord job = make_job({400'000'000'000});
  EXPECT_LT(create_plan(job, make_layout(), {250, {24 * kGiB, 16}}).slot_bytes(), 3 * kGiB);
  EXPECT_EQ(create_plan(job, make_layout(), {32, {24 * kGiB, 16}}).slot_bytes(), 4 * kGiB);
}

TEST(PlannerTest, RefusesJobsBeyondALimit) {
  const auto get_refusal = [](proto::JobRecord job, uint32_t range_count) {
    job.mutable_request()->set_range_count(range_count);
    const Status status = add_plan(job, {{16 * kMiB, 1}});
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    return std::string(status.message());
  };
  EXPECT_THAT(get_refusal(make_job({400'000'000'000}), 0), HasSubstr("raise --memory"));
  EXPECT_THAT(get_refusal(make_job({2'000'000}), 1'000'001), HasSubstr("ranges=1000001"));
}

TEST(PlannerTest, RunsFitInTheScratchOfOneWorker) {
  proto::JobRecord job = make_job({4'000'000});
  ASSERT_TRUE(
      add_plan(job,
               {70, {.memory_bytes = 256 * kMiB, .thread_count = 1, .scratch_bytes = 10'000'000}})
          .ok());
  for (const proto::Split& split : job.splits()) EXPECT_LE(split.size_bytes(), 2'500'000);
}

TEST(PlannerTest, SeveralRunsFitInAScratchOfTwoMegabytes) {
  proto::JobRecord job = make_job({40'000});
  ASSERT_TRUE(
      add_plan(job, {4, {.memory_bytes = 32 * kMiB, .thread_count = 1, .scratch_bytes = 2'000'000}})
          .ok());
  for (const proto::Split& split : job.splits()) EXPECT_LE(split.size_bytes(), 500'000);
}

TEST(PlannerTest, SealDividesDefaultRangesThatWouldNeedSeveralBatches) {
  struct TestCase {
    std::string_view name;
    uint64_t input_bytes;
    uint64_t memory_bytes;
    double stored_fraction;
    uint32_t requested_range_count;
    uint32_t expected_range_count;
  };
  constexpr uint64_t kGB = 1'000'000'000;
  const TestCase test_cases[] = {
      {"incompressible", 500 * kGB, 256 * kMiB, 1, 0, 4000},
      {"half compressible", 500 * kGB, 256 * kMiB, 0.5, 0, 4000},
      {"one batch as stored", 500 * kGB, 256 * kMiB, 0.2, 0, 2000},
      {"requested count", 500 * kGB, 256 * kMiB, 1, 2000, 2000},
      {"parts below the least size", 200 * kGB, 96 * kMiB, 1, 0, 2000},
      {"too many parts", 2000 * kGB, 256 * kMiB, 1, 0, 2000},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    std::vector<partition::WorkerCapacity> workers;
    workers.reserve(1000);
    for (int index = 0; index < 1000; ++index) {
      workers.push_back({test_case.memory_bytes, 1, index % 8 < 2, index % 8 < 4});
    }
    const uint64_t record_count = test_case.input_bytes / kRecordSize;
    proto::JobRecord job = make_job({record_count});
    job.mutable_request()->set_range_count(test_case.requested_range_count);
    ASSERT_TRUE(add_plan(job, workers).ok());
    job.set_shuffle_bytes(static_cast<uint64_t>(test_case.stored_fraction * test_case.input_bytes));
    for (int seal_count = 0; seal_count < 2; ++seal_count) {
      *job.mutable_plan() =
          partition::complete_plan(job, make_layout(), workers, record_count, job.splits_size())
              .value();
      EXPECT_EQ(job.plan().range_count(), test_case.expected_range_count);
      EXPECT_EQ(job.plan().partitions_per_range() == 1, test_case.expected_range_count == 4000);
    }
  }
}

TEST(PlannerTest, SealKeepsTheRangesUnlessTheEstimateWasFarOff) {
  const std::vector<partition::WorkerCapacity> workers(8, {256 * kMiB, 1});
  proto::JobRecord job = make_job({100'000'000});
  ASSERT_TRUE(add_plan(job, workers).ok());
  const auto count_ranges = [&](uint64_t record_count) {
    return partition::complete_plan(job, make_layout(), workers, record_count, 100)->range_count();
  };
  EXPECT_EQ(count_ranges(130'000'000), job.plan().range_count());
  EXPECT_GT(count_ranges(500'000'000), 4 * job.plan().range_count());
  EXPECT_EQ(count_ranges(1), 1);
}

}  // namespace
}  // namespace rangesort::test_partitioning
