#include "output/unmatched_records.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace rangesort::output {
namespace {

TEST(UnmatchedRecordsTest, ChangesDoNotDependOnTheMemory) {
  for (const size_t max_memory_bytes : {size_t{1}, size_t{64 * kKiB}, size_t{128 * kMiB}}) {
    SCOPED_TRACE(max_memory_bytes);
    UnmatchedRecords records(max_memory_bytes);
    std::mt19937 generator(1);
    for (int key_index = 0; key_index < 2; ++key_index) {
      std::map<std::string, int64_t> expected_counts;
      for (int index = 0; index < 20'000; ++index) {
        const std::string record = std::to_string(generator() % 8000) + std::string(1000, 'x');
        const int64_t count = generator() % 2 == 0 ? 1 : -1;
        expected_counts[record] += count;
        ASSERT_TRUE(records.add_record(record, count).ok());
      }
      std::erase_if(expected_counts, [](const auto& entry) { return entry.second == 0; });
      std::map<std::string, int64_t> counts;
      bool has_insertion = false;
      const auto count_change = [&](ChangeKind kind, std::string_view record) {
        has_insertion |= kind == ChangeKind::kInsert;
        EXPECT_EQ(has_insertion, kind == ChangeKind::kInsert);
        counts[std::string(record)] += has_insertion ? 1 : -1;
        return Status();
      };
      ASSERT_TRUE(records.flush_records(count_change).ok());
      EXPECT_TRUE(counts == expected_counts);
    }
  }
}

}  // namespace
}  // namespace rangesort::output
