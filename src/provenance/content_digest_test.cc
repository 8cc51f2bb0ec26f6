#include "provenance/content_digest.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <set>

#include "provenance/overlap.h"
#include "provenance/test_sources.h"
#include "sort/checksum.h"

namespace rangesort::provenance {
namespace {

using testing::ElementsAreArray;

constexpr uint32_t kRecordSize = sizeof(uint64_t);

uint32_t hash_record(uint64_t record) { return XXH3_64bits(&record, kRecordSize); }

// Adds the records from `begin_index` to `end_index` in blocks of random sizes.
proto::ContentDigest compute_extent_digest(const Records& records, size_t begin_index,
                                           size_t end_index, double sketch_fraction,
                                           std::mt19937& random) {
  proto::ContentDigest digest;
  set_sample_rates(digest, make_sketch_rates(sketch_fraction));
  for (size_t index = begin_index; index < end_index;) {
    const size_t count = std::min<size_t>(random() % 40, end_index - index);
    const auto block = std::as_bytes(std::span(records).subspan(index, count));
    EXPECT_EQ(add_to_digest(digest, block, kRecordSize, index),
              sort::compute_record_checksum(block, kRecordSize));
    index += count;
  }
  return digest;
}

// Each extent is converted with a probability of `legacy_percent`. Sets `has_legacy_part`. Only the
// last extent has a sketch fraction as small as `sketch_fraction`.
proto::ContentDigest compute_divided_digest(const Records& records, uint32_t legacy_percent,
                                            double sketch_fraction, std::mt19937& random,
                                            bool& has_legacy_part) {
  proto::ContentDigest total;
  for (size_t index = 0; index < records.size();) {
    const size_t end_index = std::min(records.size(), index + 1 + random() % (2 * index + 20));
    const double fraction = sketch_fraction * (end_index == records.size() ? 1 : 1 + random() % 3);
    proto::ContentDigest digest =
        compute_extent_digest(records, index, end_index, fraction, random);
    if (random() % 100 < legacy_percent) {
      digest = convert_to_legacy_digest(digest);
      has_legacy_part = true;
    }
    index == 0 ? total.Swap(&digest) : append_digest(total, digest);
    index = end_index;
  }
  finish_digest(total);
  return total;
}

TEST(ContentDigestTest, IsIndependentOfTheDivisionIntoExtentsAndBlocks) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    Records records(1 + random() % (40 * round + 1));
    const double sketch_fraction = round % 3 == 0 ? 0 : std::ldexp(1, -(round % 7));
    const uint64_t value_count = uint64_t{1} << random() % 16;
    for (uint64_t& record : records) record = random() % value_count;
    bool has_legacy_part = false;
    const proto::ContentDigest digest =
        compute_divided_digest(records, round % 2 * 20, sketch_fraction, random, has_legacy_part);
    const proto::SourceFile whole = make_source(records, 0, make_sketch_rates(sketch_fraction));
    ASSERT_EQ(digest.DebugString(),
              (has_legacy_part ? convert_to_legacy_source(whole) : whole).digest().DebugString())
        << "round=" << round;
  }
}

TEST(ContentDigestTest, SegmentsHaveTheSmallestHashesOfTheirRecords) {
  std::vector<uint64_t> ends = make_records(1, 17);
  ends.insert(ends.end(), {20, 22, 24, 26, 28, 30, 32, 33, 40, 44, 48, 52, 56, 60, 64, 65, 70});
  std::vector<uint32_t> expected_hashes;
  uint64_t record = 0;
  for (const uint64_t end : ends) {
    uint32_t& hash = expected_hashes.emplace_back(UINT32_MAX);
    for (; record < end; ++record) hash = std::min(hash, hash_record(record));
  }
  EXPECT_THAT(make_source(make_records(0, 70), 0).digest().segment_hashes(),
              ElementsAreArray(expected_hashes));
}

TEST(ContentDigestTest, SketchIsThatOfTheRecordsWithTheSmallestHashes) {
  const Records records = join_records({make_records(0, 100'000), make_records(0, 50'000)});
  Records smallest = make_records(0, 100'000);
  std::ranges::sort(smallest, {}, hash_record);
  std::vector<uint32_t> expected_sketch;
  for (const uint64_t record : std::span(smallest).first(kSketchSize)) {
    proto::ContentDigest single;
    add_to_digest(single, std::as_bytes(std::span(&record, 1)), kRecordSize, 0);
    expected_sketch.push_back(single.sketch(0) | (record < 50'000 ? kRepeatedRecordFlag : 0));
  }
  EXPECT_THAT(make_source(records, 0).digest().sketch(), ElementsAreArray(expected_sketch));
}

TEST(ContentDigestTest, SketchGrowsToItsFractionWithinBounds) {
  const Records records = make_records(0, 100'000);
  const auto make_sketch = [&](double fraction) {
    return make_source(records, 0, make_sketch_rates(fraction)).digest().sketch();
  };
  EXPECT_EQ(make_sketch(0.0001).size(), kSketchSize);
  EXPECT_NEAR(make_sketch(0.01).size(), 1000, 100);
  const auto largest = make_sketch(2);
  ASSERT_EQ(largest.size(), kMaxSketchSize);
  for (const double fraction : {0.0, 0.01}) {
    const auto sketch = make_sketch(fraction);
    EXPECT_THAT(sketch, ElementsAreArray(largest.data(), sketch.size()));
    EXPECT_EQ(compare_sources(make_source(records, 0, make_sketch_rates(fraction)),
                              make_source(records, 1, make_sketch_rates(2))),
              Relation::kEqual);
  }
}

TEST(ContentDigestTest, LegacyDigestHasTheHashesThatRelease13Recorded) {
  const auto digest = convert_to_legacy_digest(make_source(make_records(0, 5000), 0).digest());
  const auto hash_records = [](Records records) {
    std::ranges::transform(records, records.begin(), hash_record);
    return records;
  };
  EXPECT_THAT(digest.head_hashes(), ElementsAreArray(hash_records(make_records(1, 15))));
  EXPECT_THAT(digest.body_hashes(),
              ElementsAreArray(hash_records({16, 32, 64, 128, 256, 512, 1024, 2048})));
}

// Weights that are linear in the index would give abba and baab one checksum.
TEST(ContentDigestTest, EveryOrderOfRepeatedRecordsHasItsOwnChecksum) {
  Records records = {0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2};
  std::set<uint64_t> checksums;
  size_t order_count = 0;
  do {
    checksums.insert(make_source(records, 0).digest().ordered_checksum());
    ++order_count;
  } while (std::ranges::next_permutation(records).found);
  EXPECT_EQ(checksums.size(), order_count);
}

}  // namespace
}  // namespace rangesort::provenance
