#include "partition/key_sample.h"

#include <gtest/gtest.h>

#include <set>

#include "partition/test_partitioning.h"
#include "sort/cut_message.h"

namespace rangesort::test_partitioning {
namespace {

constexpr uint32_t kRangeCount = 8;

// Returns the true ranks of the predicted boundaries, and checks that their ranges are balanced.
std::vector<uint64_t> predict_boundaries(const ModelJob& job) {
  const proto::Partitioning partitioning = job.choose_partitioning(SampleKind::kReal);
  for (int index = 1; index < partitioning.cuts_size(); ++index) {
    EXPECT_LT(sort::read_cut_message(partitioning.cuts(index - 1)),
              sort::read_cut_message(partitioning.cuts(index)));
  }
  const uint64_t record_count = job.get_sorted_input().get_size();
  const uint64_t limit = partition::get_balance_limit(record_count, kRangeCount);
  std::vector<uint64_t> ranks;
  uint64_t start = 0;
  for (const uint32_t index : partitioning.boundary_cut_indexes()) {
    ranks.push_back(job.get_rank(partitioning.cuts(index)));
    EXPECT_LE(ranks.back() - std::exchange(start, ranks.back()), limit);
  }
  EXPECT_LE(record_count - start, limit);
  EXPECT_EQ(ranks.size(), kRangeCount - 1);
  return ranks;
}

TEST(KeySampleTest, DividesOneKeyOfMoreThan32BitRecordsEvenly) {
  constexpr uint64_t kRangeSize = 5'000'000'000;
  KeySequence input;
  input.append_key(make_key(3, 3), kRangeCount * kRangeSize);
  const std::vector<uint64_t> ranks =
      predict_boundaries({std::move(input), kRangeCount, {3, {512 * kGiB, 1}}});
  for (size_t index = 0; index < ranks.size(); ++index) {
    EXPECT_NEAR(ranks[index], (index + 1) * kRangeSize, 0.001 * kRangeSize);
  }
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
    for (const uint64_t rank : predict_boundaries(job)) {
      EXPECT_NE(sorted.get_key(rank - 1) >> 32, sorted.get_key(rank) >> 32);
    }
  }
}

TEST(KeySampleTest, IgnoresKeysOfTheWrongSize) {
  proto::JobRecord job = make_job({100'000});
  const sort::RecordLayout layout = make_layout();
  *job.mutable_plan() = partition::create_plan(job, layout, {{16 * kMiB, 1}}).value();
  const partition::InputIndex input(job);
  partition::KeySample sample(job, layout, input);
  const std::string without_keys = sample.choose_partitioning().SerializeAsString();
  partition::InputIndex::Extents extents;
  sample.append_task_extents(0, extents);
  std::string keys;
  for (const proto::Extent& extent : extents) {
    keys.append(extent.size_bytes() / kRecordSize * kKeySize, 'k');
  }
  sample.store_task_keys(0, keys + "k");
  EXPECT_EQ(sample.choose_partitioning().SerializeAsString(), without_keys);
  sample.store_task_keys(0, keys);
  EXPECT_NE(sample.choose_partitioning().SerializeAsString(), without_keys);
}

TEST(KeySampleTest, PlanHashCoversAllThatDeterminesARun) {
  proto::JobRecord job = make_job({1000, 1000});
  proto::Partitioning partitioning;
  std::set<uint64_t> hashes = {partition::compute_plan_hash(job, partitioning)};
  const auto is_hash_new = [&] {
    return hashes.insert(partition::compute_plan_hash(job, partitioning)).second;
  };
  (*job.mutable_repinned_versions())[1] = "2";
  EXPECT_TRUE(is_hash_new());
  job.mutable_request()->set_key("0:4");
  EXPECT_TRUE(is_hash_new());
  job.mutable_request()->set_record_size(50);
  EXPECT_TRUE(is_hash_new());
  job.mutable_plan()->add_split_ends(4000);
  EXPECT_TRUE(is_hash_new());
  partitioning.add_cuts()->set_key("abcd");
  EXPECT_TRUE(is_hash_new());
  job.set_submit_unix_ms(1);
  EXPECT_FALSE(is_hash_new());
}

}  // namespace
}  // namespace rangesort::test_partitioning
