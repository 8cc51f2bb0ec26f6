#include "input/text_lines.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <utility>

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

TEST(TextLinesTest, FindsEachMisplacedLineFeedOfALongBlock) {
  // Every 64th byte is then a line feed, more often than one byte can count.
  constexpr uint32_t kRecordSize = 32;
  std::string records;
  for (int index = 0; index < 601; ++index) records += std::string(kRecordSize - 1, 'x') + '\n';
  EXPECT_EQ(find_misframed_record(records, kRecordSize, proto::TERMINATOR_AUTO), std::nullopt);
  for (size_t offset = 0; offset < records.size(); ++offset) {
    const char original = std::exchange(records[offset], records[offset] == 'x' ? '\n' : 'x');
    ASSERT_EQ(find_misframed_record(records, kRecordSize, proto::TERMINATOR_AUTO),
              offset / kRecordSize * kRecordSize);
    records[offset] = original;
  }
}

}  // namespace
}  // namespace rangesort::input
