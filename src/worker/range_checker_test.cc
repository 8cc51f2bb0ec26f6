#include "worker/range_checker.h"

#include <gtest/gtest.h>

#include "sort/checksum.h"

namespace rangesort::worker {
namespace {

std::span<const std::byte> get_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

TEST(RangeCheckerTest, SummarizesOrderedBatches) {
  const sort::RecordLayout layout = sort::RecordLayout::parse("0:1", 2).value();
  RangeChecker checker(layout);
  ASSERT_TRUE(checker.add_records(get_bytes("a9b2b1")).ok());
  ASSERT_TRUE(checker.add_records(get_bytes("b0c0")).ok());
  const proto::RangeFile& summary = checker.get_state().summary;
  EXPECT_EQ(summary.record_count(), 5);
  EXPECT_EQ(summary.first_key(), "a");
  EXPECT_EQ(summary.last_key(), "c");
  EXPECT_EQ(summary.checksum(), sort::compute_record_checksum(get_bytes("a9b2b1b0c0"), 2));
}

TEST(RangeCheckerTest, RejectsInversionWithinAndBetweenBatches) {
  const sort::RecordLayout layout = sort::RecordLayout::parse("0:10", 10).value();
  EXPECT_TRUE(
      absl::IsDataLoss(RangeChecker(layout).add_records(get_bytes("parcel-002parcel-001"))));
  RangeChecker checker(layout);
  ASSERT_TRUE(checker.add_records(get_bytes("parcel-002")).ok());
  EXPECT_TRUE(absl::IsDataLoss(checker.add_records(get_bytes("parcel-001"))));
}

}  // namespace
}  // namespace rangesort::worker
