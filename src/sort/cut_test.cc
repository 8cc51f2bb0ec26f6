#include "sort/cut.h"

#include <gtest/gtest.h>

#include "sort/test_records.h"

namespace rangesort::test_records {
namespace {

TEST(CutTest, OrdersByKeyThenRunThenOrdinal) {
  EXPECT_LT((sort::Cut{"\x7f", 9, 9}), (sort::Cut{"\x80", 0, 0}));
  EXPECT_LT((sort::Cut{"a", 1, 9}), (sort::Cut{"a", 2, 0}));
  EXPECT_LT((sort::Cut{"a", 1, 1}), (sort::Cut{"a", 1, 2}));
}

TEST(CutTest, CountMatchesBoundsOfKeyInSortedRecords) {
  constexpr uint32_t kRunId = 1;
  constexpr size_t kFirstOrdinal = 50;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const sort::RecordLayout layout = make_random_layout(random);
    const size_t record_size = layout.get_record_size();
    const size_t count = choose_record_count(layout, 200, random);
    // The extra record gives a key that may be absent.
    const Bytes all_records = make_random_records(layout, count + 1, random);
    const Bytes records =
        sort_with_stable_sort(layout, std::span(all_records).first(count * record_size));
    for (int iteration = 0; iteration < 20; ++iteration) {
      const std::byte* pivot = &all_records[random() % (count + 1) * record_size];
      size_t lower_bound = 0;
      size_t upper_bound = 0;
      for (size_t offset = 0; offset < records.size(); offset += record_size) {
        lower_bound += compare_records(layout, &records[offset], pivot) < 0 ? 1 : 0;
        upper_bound += compare_records(layout, &records[offset], pivot) <= 0 ? 1 : 0;
      }
      const uint64_t ordinal = random() % (count + 2 * kFirstOrdinal);
      const auto count_left = [&](uint32_t cut_run_id) {
        return sort::count_records_left_of_cut(
            layout, records, kRunId, kFirstOrdinal,
            {layout.get_normalized_key(pivot), cut_run_id, ordinal});
      };
      EXPECT_EQ(count_left(kRunId - 1), lower_bound);
      EXPECT_EQ(count_left(kRunId + 1), upper_bound);
      EXPECT_EQ(count_left(kRunId) + kFirstOrdinal,
                std::clamp(ordinal, lower_bound + kFirstOrdinal, upper_bound + kFirstOrdinal));
    }
  }
}

}  // namespace
}  // namespace rangesort::test_records
