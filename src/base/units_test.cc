#include "base/units.h"

#include <gtest/gtest.h>

namespace rangesort {
namespace {

TEST(UnitsTest, ParsesSizes) {
  const std::pair<const char*, uint64_t> test_cases[] = {{"0", 0},
                                                         {"100B", 100},
                                                         {"256MiB", 256 << 20},
                                                         {" 256 mib ", 256 << 20},
                                                         {"1.5GB", 1'500'000'000},
                                                         {"2k", 2048}};
  for (const auto& [text, expected] : test_cases) EXPECT_EQ(parse_size(text).value(), expected);
  for (const char* text :
       {"", "GB", "-1", "1.5", "1,5GB", "1e3", "1XB", "99999999999999999999PB"}) {
    EXPECT_EQ(parse_size(text).status().code(), StatusCode::kInvalidArgument) << text;
  }
}

TEST(UnitsTest, ParsesDurationsAndDeadlines) {
  EXPECT_EQ(parse_duration("1h30m").value(), std::chrono::minutes(90));
  for (const char* text : {"", "90", "-1s", "inf"}) EXPECT_FALSE(parse_duration(text).ok()) << text;
  EXPECT_EQ(parse_deadline("2s", 500).value(), 2500);
  EXPECT_EQ(parse_deadline("1970-01-02 01:00+01:00", 500).value(), 86'400'000);
  EXPECT_FALSE(parse_deadline("1971-02-30T00:00:00Z", 500).ok());
}

TEST(UnitsTest, FormatsValuesAtUnitBoundaries) {
  EXPECT_EQ(format_size(999), "999 B");
  EXPECT_EQ(format_size(999'999), "1 MB");
  EXPECT_EQ(format_binary_size(1000 << 20), "1000 MiB");
  EXPECT_EQ(format_duration(59.96), "1m00s");
  EXPECT_EQ(format_duration(3600), "1h00m");
  EXPECT_EQ(format_timestamp(1500), "1970-01-01T00:00:01.500Z");
}

}  // namespace
}  // namespace rangesort
