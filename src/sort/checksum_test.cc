#include "sort/checksum.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <string_view>

#include "base/avx2.h"
#include "sort/test_records.h"
#include "sort/vector_hash.h"

namespace rangesort::sort {
namespace {

// The expected values come from Python's xxhash and zlib modules.
TEST(ChecksumTest, MatchesReferenceValues) {
  constexpr std::string_view kText = "123456789abcdefghi123456789";
  const auto records = std::as_bytes(std::span(kText));
  EXPECT_EQ(compute_record_checksum(records, 9), 0xc6974812e6888c9e);
  EXPECT_EQ(format_crc_sum(compute_crc_sum(records, 9)), "22591fafb");
  EXPECT_EQ(format_crc_sum(CrcSum{1} << 64), "10000000000000000");
}

TEST(ChecksumTest, HashesMatchTheLibraryAtEverySize) {
  test_records::Random random(1);
  for (uint32_t record_size = 1; record_size <= 140; ++record_size) {
    std::vector<uint64_t> hashes(kHashBatchCount + random() % 20);
    test_records::Bytes records(hashes.size() * record_size);
    for (std::byte& byte : records) byte = static_cast<std::byte>(random());
    hash_records(records, record_size, hashes);
    uint64_t expected_sum = 0;
    for (size_t index = 0; index < hashes.size(); ++index) {
      const uint64_t expected_hash = XXH3_64bits(&records[index * record_size], record_size);
      ASSERT_EQ(hashes[index], expected_hash) << "record_size=" << record_size;
      expected_sum += expected_hash;
    }
    EXPECT_EQ(compute_record_checksum(records, record_size), expected_sum);
    if (!has_avx2() || !has_vector_hash(record_size)) continue;
    std::vector<uint64_t> avx2_hashes(kHashBatchCount);
    hash_records_with_avx2(records.data(), record_size, avx2_hashes.size(), avx2_hashes.data());
    EXPECT_TRUE(std::ranges::equal(avx2_hashes, std::span(hashes).first(kHashBatchCount)));
  }
}

TEST(OrderCheckerTest, StopsAtTheFirstInversion) {
  using namespace test_records;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    const RecordLayout layout = make_random_layout(random);
    SCOPED_TRACE(fmt::format("seed={} key={}", seed, layout.format_specification()));
    const size_t record_size = layout.get_record_size();
    const size_t record_count = 1 + choose_record_count(layout, 300, random);
    Bytes records =
        sort_with_stable_sort(layout, make_random_records(layout, record_count, random));
    const size_t index = random() % record_count;
    const size_t earlier_index = index - std::min<size_t>(index, random() % 4);
    std::memmove(&records[index * record_size], &records[earlier_index * record_size], record_size);
    const bool is_inverted = index > 0 && compare_records(layout, &records[index * record_size],
                                                          &records[(index - 1) * record_size]) < 0;
    const auto expected =
        std::span(records).first((is_inverted ? index : record_count) * record_size);
    const OrderedChecksum ordered = OrderChecker(layout).compute_checksum(records);
    EXPECT_EQ(ordered.size_bytes, expected.size());
    EXPECT_EQ(ordered.checksum, compute_record_checksum(expected, record_size));
  }
}

}  // namespace
}  // namespace rangesort::sort
