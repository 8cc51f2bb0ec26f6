#include "sort/checksum.h"

#include <gtest/gtest.h>

#include <string_view>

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

}  // namespace
}  // namespace rangesort::sort
