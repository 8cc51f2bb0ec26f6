#include "partition/key_sample.h"

#include <gtest/gtest.h>

#include "partition/test_partitioning.h"
#include "sort/cut_message.h"

namespace rangesort::test_partitioning {
namespace {

constexpr uint32_t kRangeCount = 8;

// Returns the true ranks of the cuts, which must be by key only.
std::vector<uint64_t> rank_cuts(const ModelJob& job) {
  const proto::Partitioning partitioning = job.choose_partitioning(SampleKind::kReal);
  std::vector<uint64_t> ranks;
  for (int index = 0; index < partitioning.cuts_size(); ++index) {
    const proto::Cut& cut = partitioning.cuts(index);
    EXPECT_EQ(sort::read_cut_message(cut), sort::Cut{cut.key()});
    EXPECT_TRUE(index == 0 || partitioning.cuts(index - 1).key() < cut.key());
    ranks.push_back(job.get_sorted_input().count_keys_below(decode_key(cut.key())));
  }
  return ranks;
}

TEST(KeySampleTest, CutsAtBothEndsOfOneKeyOfMoreThan32BitRecords) {
  constexpr uint64_t kRecordCount = kRangeCount * 5'000'000'000;
  KeySequence input;
  input.append_key(make_key(3, 3), kRecordCount);
  const std::vector<uint64_t> ranks =
      rank_cuts({std::move(input), kRangeCount, {3, {512 * kGiB, 1}}});
  EXPECT_EQ(ranks, (std::vector<uint64_t>{0, 0, kRecordCount, kRecordCount}));
}

TEST(KeySampleTest, PredictsBoundariesBetweenValuesOfUpToAQuarterRange) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    KeySequence input;
    for (int index = 0; index < 800'000; ++index) {
      // The hot value is at the median, where an even boundary would divide it.
      input.append_key(make_key(index % 32 == 0 ? 50'000 : random() % 100'000, random()));
    }
    const ModelJob job(std::move(input), kRangeCount, {4, {16 * kMiB, 1}});
    const KeySequence& sorted = job.get_sorted_input();
    // A boundary at any cut between two values must be able to end a balanced range.
    uint64_t start = 0;
    uint32_t range_count = 1;
    uint64_t last_boundary = 0;
    const uint64_t limit = partition::get_balance_limit(sorted.get_size(), kRangeCount);
    std::vector<uint64_t> ranks = rank_cuts(job);
    ranks.push_back(sorted.get_size());
    for (const uint64_t rank : ranks) {
      if (rank < sorted.get_size() &&
          sorted.get_key(rank - 1) >> 32 == sorted.get_key(rank) >> 32) {
        continue;
      }
      if (rank - start > limit) {
        start = last_boundary;
        ++range_count;
      }
      EXPECT_LE(rank - start, limit);
      last_boundary = rank;
    }
    EXPECT_EQ(range_count, kRangeCount);
  }
}

TEST(KeySampleTest, MarksTheCutsBetweenTheWindowsOfARange) {
  proto::JobRecord job = make_job({100'000});
  ASSERT_TRUE(add_plan(job, {{16 * kMiB, 1}}).ok());
  job.mutable_plan()->set_range_count(2);
  job.mutable_plan()->set_partitions_per_range(3);
  partition::KeySample sample(job, make_layout(), 1);
  for (char value = 0; value < 120; ++value) sample.add_keys(std::string(kKeySize, value));
  const proto::Partitioning partitioning = sample.choose_partitioning();
  EXPECT_EQ(partitioning.cuts_size(), 5);
  EXPECT_TRUE(
      std::ranges::equal(partitioning.is_inner_cut(), std::array{true, true, false, true, true}));
}

TEST(KeySampleTest, IgnoresKeysOfTheWrongSize) {
  proto::JobRecord job = make_job({100'000});
  const sort::RecordLayout layout = make_layout();
  ASSERT_TRUE(add_plan(job, {{16 * kMiB, 1}}).ok());
  partition::KeySample sample(job, layout, 1);
  const std::string without_keys = sample.choose_partitioning().SerializeAsString();
  const std::string keys(100 * kKeySize, 'k');
  sample.add_keys(keys + "k");
  EXPECT_EQ(sample.choose_partitioning().SerializeAsString(), without_keys);
  sample.add_keys(keys);
  EXPECT_NE(sample.choose_partitioning().SerializeAsString(), without_keys);
}

}  // namespace
}  // namespace rangesort::test_partitioning
