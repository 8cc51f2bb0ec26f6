#include "sort/record_layout.h"

#include <gtest/gtest.h>

#include "sort/test_records.h"

namespace rangesort::test_records {
namespace {

TEST(RecordLayoutTest, FormatsTypedSpecificationsCanonically) {
  const std::pair<std::string_view, std::string_view> test_cases[] = {
      {"parcel_id=0:20,scan_time=20:8:int-be", "parcel_id=0:20,scan_time=20:8:int-be"},
      {" Id = 0 : 20 : BYTES, 20:8:Int-LE:DESC\r\n", "Id=0:20,20:8:int-le:desc"},
      {"010:08:desc", "10:8:desc"},
      {"744:256", "744:256"},
  };
  for (const auto& [specification, expected] : test_cases) {
    EXPECT_EQ(sort::RecordLayout::parse(specification, 1000).value().format_specification(),
              expected);
  }
}

TEST(RecordLayoutTest, RefusesInvalidSpecificationsWithCause) {
  struct TestCase {
    std::string specification;
    uint32_t record_size;
    std::string expected_message;
  };
  const TestCase test_cases[] = {
      {"0:1", 0, "record_size=0"},
      {"0:1", 65537, "record_size=65537"},
      {"", 100, "OFFSET:LENGTH"},
      {"desc", 100, "OFFSET:LENGTH"},
      {"0:1,", 100, "OFFSET:LENGTH"},
      {"-1:2", 100, "OFFSET:LENGTH"},
      {"4294967296:1", 100, "OFFSET:LENGTH"},
      {"a=b=0:1", 100, "OFFSET:LENGTH"},
      {"0:4:desc:int-be", 100, "OFFSET:LENGTH"},
      {"=0:1", 100, "NAME must be"},
      {"0:0", 100, "length=0"},
      {"0:4:float", 100, "type=\"float\""},
      {"0:3:uint-be", 100, "length=3"},
      {"0:16:int-le", 100, "length=16"},
      {"99:2", 100, "exceeds record_size=100"},
      {"4294967295:2", 100, "exceeds record_size=100"},
      {"a=0:1,a=1:1", 100, "two fields"},
      {"0:256,0:1", 300, "key_size=257"},
      {std::string(16, ','), 100, "field_count=17"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.specification);
    const Status status =
        sort::RecordLayout::parse(test_case.specification, test_case.record_size).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_PRED_FORMAT2(testing::IsSubstring, test_case.expected_message, get_message(status));
  }
}

// Manifests store normalized keys, so these bytes are part of the output format.
TEST(RecordLayoutTest, NormalizesEveryType) {
  const std::array record = {std::byte{0x01}, std::byte{0xf2}};
  const std::pair<std::string, std::string> test_cases[] = {
      {"bytes", "\x01\xf2"},       {"uint-be", "\x01\xf2"}, {"uint-le", "\xf2\x01"},
      {"int-be", "\x81\xf2"},      {"int-le", "\x72\x01"},  {"desc", "\xfe\x0d"},
      {"int-le:desc", "\x8d\xfe"},
  };
  for (const auto& [type, expected] : test_cases) {
    EXPECT_EQ(sort::RecordLayout::parse("0:2:" + type, 2).value().get_normalized_key(record.data()),
              expected)
        << type;
  }
}

TEST(RecordLayoutTest, NormalizedKeysCompareAsFieldValues) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const sort::RecordLayout layout = make_random_layout(random);
    const Bytes records = make_random_records(layout, 20, random);
    const std::string first_key = layout.get_normalized_key(records.data());
    for (size_t offset = 0; offset < records.size(); offset += layout.get_record_size()) {
      const auto expected = compare_records(layout, &records[offset], records.data()) <=> 0;
      EXPECT_EQ(layout.get_normalized_key(&records[offset]) <=> first_key, expected);
      EXPECT_EQ(layout.compare_key(&records[offset], first_key) <=> 0, expected);
    }
  }
}

}  // namespace
}  // namespace rangesort::test_records
