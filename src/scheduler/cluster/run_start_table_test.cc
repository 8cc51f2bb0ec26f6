#include "scheduler/cluster/run_start_table.h"

#include <gtest/gtest.h>

namespace rangesort::scheduler {
namespace {

proto::TaskResult make_result(const std::string& job_id, uint64_t split_id, uint32_t run_count) {
  proto::TaskResult result;
  result.mutable_attempt()->set_job_id(job_id);
  result.mutable_split()->set_split_id(split_id);
  for (uint32_t index = 1; index < run_count; ++index) {
    proto::RunStart& start = *result.add_run_starts();
    start.set_run_index(index);
    start.set_checkpoint(std::string(9000, 'x'));
  }
  return result;
}

TEST(RunStartTableTest, LongStreamsKeepEvenlySpacedStartsWithinTheLimit) {
  RunStartTable table(kMiB);
  table.add_result(make_result("job", 0, 400));
  for (uint64_t split_id = 1; split_id <= 500; ++split_id) {
    table.add_result(make_result("job", split_id, 3));
    ASSERT_LE(table.get_size_bytes(), kMiB);
  }
  EXPECT_EQ(table.find_starts(1), nullptr);
  uint32_t last_index = 0;
  for (const proto::RunStart& start : *table.find_starts(0)) {
    EXPECT_LE(start.run_index() - std::exchange(last_index, start.run_index()), 8);
  }
  EXPECT_GE(last_index, 392);
}

TEST(RunStartTableTest, NewResultsAndReleasedJobsFreeTheirStarts) {
  RunStartTable table;
  table.add_result(make_result("first", 1, 10));
  table.add_result(make_result("second", 2, 10));
  table.remove_job("first");
  EXPECT_EQ(table.find_starts(1), nullptr);
  EXPECT_EQ(table.find_starts(2)->size(), 9);
  table.add_result(make_result("second", 2, 1));
  EXPECT_EQ(table.find_starts(2), nullptr);
  EXPECT_EQ(table.get_size_bytes(), 0);
}

}  // namespace
}  // namespace rangesort::scheduler
