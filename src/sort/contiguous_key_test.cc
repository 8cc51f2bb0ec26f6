#include "sort/contiguous_key.h"

#include <gtest/gtest.h>

#include "sort/checksum.h"
#include "sort/test_records.h"

namespace rangesort::test_records {
namespace {

TEST(ContiguousKeyTest, RefusesOtherLayouts) {
  for (const auto& [key, record_size] :
       {std::pair("0:33", 100), {"0:8", 31}, {"0:4,5:4", 100}, {"0:4:uint-le", 100}}) {
    EXPECT_FALSE(sort::ContiguousKey::create(sort::RecordLayout::parse(key, record_size).value()))
        << key;
  }
}

TEST(ContiguousKeyTest, ComparesAsTheFieldsDo) {
  constexpr size_t kRecordSize = 50;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const std::string specification = choose_value(
        random,
        {"0:1", "49:1:desc", "0:32", "18:32", "30:14", "3:20,23:8:int-be", "9:7:desc,16:8"});
    SCOPED_TRACE(fmt::format("seed={} key={}", seed, specification));
    const sort::RecordLayout layout = sort::RecordLayout::parse(specification, kRecordSize).value();
    const std::optional<sort::ContiguousKey> key = sort::ContiguousKey::create(layout);
    ASSERT_TRUE(key);
    const Bytes records = make_random_records(layout, 300, random);
    size_t ordered_bytes = records.size();
    for (size_t offset = kRecordSize; offset < records.size(); offset += kRecordSize) {
      const std::byte* record = &records[offset];
      const bool is_smaller = compare_records(layout, record, record - kRecordSize) < 0;
      ASSERT_EQ(key->has_smaller_key(record, record - kRecordSize), is_smaller);
      if (is_smaller) ordered_bytes = std::min(ordered_bytes, offset);
    }
    EXPECT_EQ(sort::OrderChecker(layout).compute_checksum(records).size_bytes, ordered_bytes);
  }
}

}  // namespace
}  // namespace rangesort::test_records
