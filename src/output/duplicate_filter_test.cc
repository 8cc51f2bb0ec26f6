#include "output/duplicate_filter.h"

#include <gtest/gtest.h>
#include <malloc.h>

namespace rangesort::output {
namespace {

size_t get_heap_bytes() {
  const struct mallinfo2 info = ::mallinfo2();
  return info.uordblks + info.hblkhd;
}

// A worker's --memory does not cover the heap. tests/known_bugs/test_known_text.py runs this as an
// expected failure.
TEST(DuplicateFilterTest, DISABLED_PendingRecordIsNotCopiedToTheHeap) {
  DuplicateRule rule;
  rule.keep = DuplicateRule::Keep::kLast;
  DuplicateFilter filter(rule, create_temporary_spill_file);
  const std::vector<std::byte> record(16 << 20);
  const size_t initial_bytes = get_heap_bytes();
  ASSERT_TRUE(filter.add_record("key", record, record).ok());
  filter.copy_pending_item();
  ASSERT_EQ(filter.get_pending_bytes(), record.size());
  EXPECT_LT(get_heap_bytes(), initial_bytes + record.size() / 2) << "known bug";
}

}  // namespace
}  // namespace rangesort::output
