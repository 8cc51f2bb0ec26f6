#include "partition/split_placement.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <vector>

#include "base/sizes.h"

namespace rangesort::partition {
namespace {

using testing::ElementsAre;

TEST(SplitPlacementTest, SplitsEndWithFilesOfAboutTheirSize) {
  const std::vector<uint64_t> file_ends = {128, 256, 384, 512, 640, 768, 896};
  EXPECT_THAT(place_splits_at_files(file_ends, 6, 150), testing::ElementsAreArray(file_ends));
  EXPECT_THAT(place_splits_at_files(file_ends, 3, 300), ElementsAre(256, 512, 768, 896));
}

TEST(SplitPlacementTest, LargeFileIsDividedEvenly) {
  EXPECT_THAT(place_splits_at_files(std::vector<uint64_t>{210, 300}, 3, 100),
              ElementsAre(70, 140, 210, 300));
}

TEST(SplitPlacementTest, RandomFilesGiveSplitsWithinAllLimits) {
  constexpr uint64_t kMaxFileCount = 5;
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<uint64_t> file_ends = {1 + random() % 10};
    const uint64_t max_file_size = uint64_t{2} << random() % 12;
    while (random() % 50 != 0) file_ends.push_back(file_ends.back() + random() % max_file_size);
    const uint64_t split_count = 1 + random() % std::min<uint64_t>(file_ends.back(), 40);
    const uint64_t capacity = divide_rounding_up(file_ends.back(), split_count) + random() % 100;
    std::set<uint64_t> split_ends = place_splits_at_files(file_ends, split_count, capacity);
    ASSERT_LE(split_ends.size(), 2 * split_count);
    limit_files_per_split(file_ends, kMaxFileCount, split_ends);
    ASSERT_EQ(*split_ends.rbegin(), file_ends.back());
    const std::set<uint64_t> distinct_ends(file_ends.begin(), file_ends.end());
    uint64_t start = 0;
    for (const uint64_t end : split_ends) {
      ASSERT_LE(end - start, capacity);
      ASSERT_LT(std::distance(distinct_ends.upper_bound(start), distinct_ends.lower_bound(end)),
                kMaxFileCount);
      start = end;
    }
  }
}

}  // namespace
}  // namespace rangesort::partition
