#include "sync/compaction.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace rangesort::sync {
namespace {

TEST(CountMergeableOutputsTest, TakesOnlySmallLastOutputs) {
  using Counts = std::vector<uint64_t>;
  constexpr uint64_t kLarge = 20'000'000;
  EXPECT_EQ(count_mergeable_outputs(Counts()), 0);
  EXPECT_EQ(count_mergeable_outputs(Counts(8, 1)), 0);
  EXPECT_EQ(count_mergeable_outputs(Counts(9, 0)), 8);
  EXPECT_EQ(count_mergeable_outputs(Counts{1, 8, 1, 1, 1, 1, 1, 1, 1}), 0);
  EXPECT_EQ(count_mergeable_outputs(Counts{1, 8, 1, 1, 1, 1, 1, 1, 1, 1}), 9);
  EXPECT_EQ(count_mergeable_outputs(Counts(20, kLarge)), 0);
  Counts counts(9, kLarge);
  counts[0] = 100 * kLarge;
  EXPECT_EQ(count_mergeable_outputs(counts), 8);
}

TEST(CountMergeableOutputsTest, BoundsOutputCountAndRepeatedMerges) {
  constexpr uint64_t kLateCount = 4000;
  std::vector<uint64_t> counts = {50'000};
  uint64_t merged_count = 0;
  for (uint64_t index = 0; index < kLateCount; ++index) {
    counts.push_back(1);
    if (const auto count = static_cast<ptrdiff_t>(count_mergeable_outputs(counts))) {
      const uint64_t sum = std::reduce(counts.end() - count, counts.end());
      counts.erase(counts.end() - count, counts.end());
      counts.push_back(sum);
      merged_count += sum;
    }
    ASSERT_LE(counts.size(), 17);
  }
  EXPECT_LE(merged_count, 7 * kLateCount);
}

}  // namespace
}  // namespace rangesort::sync
