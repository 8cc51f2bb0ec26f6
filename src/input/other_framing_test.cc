#include "input/other_framing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

namespace rangesort::input {
namespace {

// The first `constant_bytes` of the records are equal, and the others random.
std::vector<std::string> make_records(uint32_t record_size, size_t constant_bytes) {
  std::mt19937 random(record_size);
  std::vector<std::string> records(65'536 / record_size, std::string(record_size, '\0'));
  for (std::string& record : records) {
    for (size_t offset = 0; offset < record_size; ++offset) {
      record[offset] = static_cast<char>(offset < constant_bytes ? 'A' + offset : random());
    }
  }
  return records;
}

std::string join_records(const std::vector<std::string>& records) {
  std::string head;
  for (const std::string& record : records) head += record;
  return head;
}

TEST(OtherFramingTest, AcceptsRandomConstantAndSortedRecords) {
  for (const uint32_t record_size : {1, 2, 3, 8, 10, 37, 100, 256, 4096}) {
    for (const size_t constant_bytes : {0U, 1U, record_size / 2, record_size}) {
      std::vector<std::string> records = make_records(record_size, constant_bytes);
      EXPECT_FALSE(find_other_framing(join_records(records), record_size)) << record_size;
      std::ranges::sort(records);
      EXPECT_FALSE(find_other_framing(join_records(records), record_size)) << record_size;
    }
  }
}

TEST(OtherFramingTest, AcceptsACycleOfRecordTypes) {
  std::vector<std::string> records = make_records(100, 0);
  for (size_t index = 0; index < records.size(); ++index) {
    const bool is_header = index % 3 == 0;
    records[index].replace(is_header ? 20 : 0, 80, 80, is_header ? ' ' : '0');
  }
  EXPECT_FALSE(find_other_framing(join_records(records), 100));
  EXPECT_TRUE(find_other_framing(join_records(records), 128));
}

// A quarter of the columns are constant at the wrong size too, so the peak must be high.
TEST(OtherFramingTest, FindsAHighPeakAfterAnUnstructuredHeader) {
  std::mt19937 random(1);
  std::string head(32'000, '\0');
  for (size_t offset = 0; offset < head.size(); ++offset) {
    const size_t value = offset % 4 == 0 ? offset % 20 : 20 + offset % 220;
    head[offset] = static_cast<char>(offset < 1024 ? random() : value);
  }
  EXPECT_EQ(find_other_framing(head, 100).value_or(OtherFraming()).period_bytes, 220);
}

TEST(OtherFramingTest, NamesADivisorWhoseRecordsHaveOneLayout) {
  for (const uint32_t period_bytes : {10, 20, 25, 50}) {
    for (const size_t constant_bytes : {1U, period_bytes / 2}) {
      const std::string head = join_records(make_records(period_bytes, constant_bytes));
      EXPECT_EQ(find_other_framing(head, 100).value_or(OtherFraming()).period_bytes, period_bytes);
    }
  }
}

TEST(OtherFramingTest, AcceptsRecordsWhosePartsAreOnlySimilar) {
  EXPECT_FALSE(find_other_framing(join_records(make_records(4, 2)), 100)) << "an array";
  std::vector<std::string> halves = make_records(50, 20);
  for (size_t index = 0; index + 1 < halves.size(); index += 2) halves[index + 1] = halves[index];
  EXPECT_FALSE(find_other_framing(join_records(halves), 100)) << "a repeated value";
  halves = make_records(50, 20);
  for (size_t index = 0; index < halves.size(); index += 2) halves[index][0] = '#';
  EXPECT_FALSE(find_other_framing(join_records(halves), 100)) << "one column differs";
}

TEST(OtherFramingTest, NamesThePeriodOfAnyConstantByte) {
  for (const uint32_t period_bytes : {24, 96, 99, 101, 108}) {
    const std::string head = join_records(make_records(period_bytes, 1));
    EXPECT_EQ(find_other_framing(head, 100).value_or(OtherFraming()).period_bytes, period_bytes);
  }
}

}  // namespace
}  // namespace rangesort::input
