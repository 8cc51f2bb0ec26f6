#include "input/text_lines.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

namespace rangesort::input {
namespace {

TEST(TextLinesTest, RandomRecordsAreNeverLines) {
  std::mt19937 random(1);
  for (int index = 0; index < 300'000; ++index) {
    const uint32_t record_size = 1 + random() % 40;
    std::string records(size_t{record_size} * (1 + random() % 3), '\0');
    for (char& byte : records) byte = static_cast<char>(random());
    records.back() = '\n';
    ASSERT_FALSE(is_text_with_lines(records, record_size)) << index;
  }
}

TEST(TextLinesTest, RecordsWithABinaryFieldAreNoLines) {
  std::string records;
  for (char second = 0; second <= '~'; ++second) {
    records += fmt::format("{:20}k\nA{}{:76}", "1Z999", second, "delivered");
  }
  EXPECT_FALSE(is_text_with_lines(records, 100));
  EXPECT_FALSE(
      is_text_with_lines("first line\nsecond line\nthird line\n" + std::string(66, '\0'), 100));
}

TEST(TextLinesTest, TextMayHaveAStrayControlCharacter) {
  std::string text = std::string(30'000, 'x') + '\n';
  text[9000] = '\x1b';
  EXPECT_TRUE(is_text_with_lines(text, 100));
  text[20'000] = '\0';
  EXPECT_FALSE(is_text_with_lines(text, 100));
}

TEST(TextLinesTest, FindsTheFirstMisframedRecord) {
  const auto find_offset = [](std::string_view records, proto::RecordTerminator terminator) {
    return find_misframed_record(records, 4, terminator);
  };
  EXPECT_EQ(find_offset("abc\nab\r\n", proto::TERMINATOR_AUTO), std::nullopt);
  EXPECT_EQ(find_offset("abc\na\nc\n", proto::TERMINATOR_AUTO), 4);
  EXPECT_EQ(find_offset("abc\na\nc\n", proto::TERMINATOR_LF), std::nullopt);
  EXPECT_EQ(find_offset("abc\nabcd", proto::TERMINATOR_LF), 4);
  EXPECT_EQ(find_offset("ab\r\nabc\n", proto::TERMINATOR_CRLF), 4);
}

}  // namespace
}  // namespace rangesort::input
