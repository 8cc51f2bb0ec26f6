#include "compression/seek_table.h"

#include <gtest/gtest.h>

namespace rangesort::compression {
namespace {

using namespace std::string_literals;

std::span<const std::byte> to_bytes(const std::string& text) { return as_bytes(std::span(text)); }

TEST(SeekTableTest, EncodesTheLayoutOfTheSpecification) {
  const std::vector<FrameSize> frames = {{0x0102, 0x030405}};
  const std::string table = encode_seek_table(frames);
  EXPECT_EQ(table, "\x5e\x2a\x4d\x18\x11\0\0\0\2\1\0\0\5\4\3\0\1\0\0\0\0\xb1\xea\x92\x8f"s);
  EXPECT_EQ(get_seek_table_bytes(frames.size()), table.size());
  EXPECT_EQ(parse_seek_table_layout(to_bytes(table).last<kSeekTableFooterBytes>())
                .value()
                .get_table_bytes(),
            table.size());
  EXPECT_EQ(parse_seek_table(to_bytes(table)).value(), frames);
}

TEST(SeekTableTest, SkipsAChecksumColumn) {
  const std::string table =
      "\x5e\x2a\x4d\x18\x21\0\0\0\1\0\0\0\2\0\0\0zzzz\3\0\0\0\4\0\0\0zzzz\2\0\0\0\x80\xb1\xea\x92\x8f"s;
  EXPECT_EQ(parse_seek_table(to_bytes(table)).value(), (std::vector<FrameSize>{{1, 2}, {3, 4}}));
}

TEST(SeekTableTest, RefusesEveryTruncationAndEveryDamagedFramingByte) {
  const std::string table = encode_seek_table(std::vector<FrameSize>{{1, 2}, {3, 4}});
  for (size_t index = 0; index < table.size(); ++index) {
    EXPECT_FALSE(parse_seek_table(to_bytes(table).first(index)).ok()) << index;
    EXPECT_FALSE(parse_seek_table(to_bytes(table).last(index)).ok()) << index;
    std::string damaged = table;
    damaged[index] ^= 0x10;
    const bool is_entry_byte = index >= 8 && index < table.size() - kSeekTableFooterBytes;
    EXPECT_EQ(parse_seek_table(to_bytes(damaged)).ok(), is_entry_byte) << index;
  }
}

}  // namespace
}  // namespace rangesort::compression
