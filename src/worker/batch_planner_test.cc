#include "worker/batch_planner.h"

#include <gmock/gmock.h>

#include "base/sizes.h"

namespace rangesort::worker {
namespace {

using testing::ElementsAre;

constexpr uint64_t kMegabyte = 1'000'000;

std::vector<size_t> plan_equal_windows(size_t window_count, uint64_t window_bytes,
                                       double stored_fraction) {
  return plan_batches(std::vector(window_count, window_bytes),
                      {170 * kMegabyte, 3400, 16, stored_fraction});
}

TEST(BatchPlannerTest, CompressionDeterminesTheNumberOfEqualBatches) {
  EXPECT_THAT(plan_equal_windows(4, 64 * kMegabyte, 0.15), ElementsAre(4));
  EXPECT_THAT(plan_equal_windows(4, 64 * kMegabyte, 1), ElementsAre(2, 2));
  EXPECT_THAT(plan_equal_windows(10, 64 * kMegabyte, 0.15), ElementsAre(5, 5));  // 9 would fit.
}

TEST(BatchPlannerTest, WindowOfTheFullCapacityIsABatchOfItsOwn) {
  const std::vector<uint64_t> sizes_bytes = {kMegabyte, kMegabyte, 170 * kMegabyte, kMegabyte};
  EXPECT_THAT(plan_batches(sizes_bytes, {170 * kMegabyte, 10, 16, 0.001}), ElementsAre(2, 1, 1));
}

TEST(BatchPlannerTest, OnlyStoredBlocksLimitTheNumberOfWindows) {
  EXPECT_THAT(plan_equal_windows(100, kMegabyte, 1), ElementsAre(100));
  EXPECT_THAT(plan_equal_windows(32, 64 * kMegabyte, 0.001), ElementsAre(16, 16));
}

TEST(BatchPlannerTest, BatchFitsOneFileSegment) {
  EXPECT_THAT(plan_batches(std::vector(6, kGiB), {8 * kGiB, 10, 16, 0.1}), ElementsAre(3, 3));
}

}  // namespace
}  // namespace rangesort::worker
