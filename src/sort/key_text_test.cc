#include "sort/key_text.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "sort/test_records.h"

namespace rangesort::test_records {
namespace {

sort::RecordLayout make_layout() {
  return sort::RecordLayout::parse("0:4,4:2:int-le,6:1:uint-be:desc", 7).value();
}

TEST(KeyTextTest, FormatsTextHexAndIntegers) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"61620000feffff", "ab,-2,255"},
      {"612c6263008000", "0x612c6263,-32768,0"},
      {"30783431ff7f01", "0x30783431,32767,1"},
      {"00000000000000", "0x00000000,0,0"},
  };
  const sort::RecordLayout layout = make_layout();
  for (const auto& [record_hex, expected] : test_cases) {
    const std::string record = absl::HexStringToBytes(record_hex);
    const std::string key =
        layout.get_normalized_key(reinterpret_cast<const std::byte*>(record.data()));
    EXPECT_EQ(sort::format_key(layout, key), expected);
  }
}

TEST(KeyTextTest, ParsesPrefixes) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"", ""},
      {"ab", "6162"},
      {"0x0aFF", "0aff"},
      {"0X", "3058"},
      {"0X12", "30583132"},
      {"ab,0XFFFF", "616200007fff"},
      {"ab,-1", "616200007fff"},
      {"ab,0xffff", "616200007fff"},
      {"abcd, 1, 1", "616263648001fe"},
  };
  for (const auto& [text, expected_hex] : test_cases) {
    EXPECT_EQ(absl::BytesToHexString(sort::parse_key_prefix(make_layout(), text).value()),
              expected_hex);
  }
}

TEST(KeyTextTest, RefusesInvalidValuesWithCause) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"abcde", "size_bytes=5"},       {"0x123", "hex digits"},
      {"0xzz", "hex digits"},          {"a,32768", "-32768 to 32767"},
      {"a,-32769", "-32768 to 32767"}, {"a,0x10000", "-32768 to 32767"},
      {"a,", "expected an integer"},   {"a,1.5", "expected an integer"},
      {"a,0x", "expected an integer"}, {"a,0,-1", "0 to 255"},
      {"a,0,256", "0 to 255"},         {"0x", "hex digits"},
      {"a,0,0,0", "value_count=4"},
  };
  for (const auto& [text, expected_message] : test_cases) {
    const Status status = sort::parse_key_prefix(make_layout(), text).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << text;
    EXPECT_PRED_FORMAT2(testing::IsSubstring, expected_message, get_message(status));
  }
}

TEST(KeyTextTest, FormattedKeysParseToSameKey) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const sort::RecordLayout layout = make_random_layout(random);
    Bytes record = make_random_records(layout, 1, random);
    if (seed % 2 == 0) {
      for (const sort::KeyByte key_byte : layout.get_key_bytes()) {
        record[key_byte.record_offset] =
            std::byte{choose_value<uint8_t>(random, {0, '0', 'x', 'a', ' ', ','})};
      }
    }
    const std::string key = layout.get_normalized_key(record.data());
    std::string parsed_key = sort::parse_key_prefix(layout, sort::format_key(layout, key)).value();
    parsed_key.resize(key.size(), layout.get_fields().back().descending ? '\xff' : '\0');
    ASSERT_EQ(parsed_key, key);
    const sort::KeyField& field = layout.get_fields().back();
    const std::string stored(reinterpret_cast<const char*>(&record[field.offset]), field.length);
    std::string text(sort::kMaxDecimalBytes + 2 * stored.size(), '\0');
    if (field.is_integer()) {
      text.resize(sort::write_decimal(field, stored, text.data()) - text.data());
    } else if (sort::find_plain_text(stored).empty()) {
      text.resize(sort::write_hex_digits(stored, text.data()) - text.data());
      text.insert(0, "0x");
    } else {
      text = sort::find_plain_text(stored);
    }
    EXPECT_EQ(sort::format_key_fields(layout, key).back(), text);
  }
}

}  // namespace
}  // namespace rangesort::test_records
