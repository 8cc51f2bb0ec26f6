#include "sort/extent_digester.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "sort/checksum.h"

namespace rangesort::sort {
namespace {

constexpr uint32_t kRecordSize = 2;

// Divides one file with `content` into extents at `extent_ends`, and adds one record at a time.
proto::ContentDigest compute_file_digest(const std::string& content,
                                         const std::vector<uint64_t>& extent_ends) {
  const auto records = std::as_bytes(std::span(content));
  proto::ContentDigest total;
  uint64_t checksum = 0;
  uint64_t begin_bytes = 0;
  for (const uint64_t end_bytes : extent_ends) {
    proto::ContentDigest digest;
    for (uint64_t offset = begin_bytes; offset < end_bytes; offset += kRecordSize) {
      checksum += add_to_digest(digest, records.subspan(offset, kRecordSize), kRecordSize,
                                offset / kRecordSize, begin_bytes / kRecordSize);
    }
    if (begin_bytes == 0) {
      total = digest;
    } else {
      append_digest(total, digest);
    }
    begin_bytes = end_bytes;
  }
  EXPECT_EQ(checksum, compute_record_checksum(records, kRecordSize));
  EXPECT_EQ(total.checksum(), checksum);
  EXPECT_EQ(total.first_record_checksum(),
            compute_record_checksum(records.first(kRecordSize), kRecordSize));
  return total;
}

TEST(ExtentDigesterTest, DigestOfFileIsIndependentOfItsDivisionIntoExtents) {
  EXPECT_TRUE(is_same_content(compute_file_digest("aabbccdd", {8}),
                              compute_file_digest("aabbccdd", {2, 6, 8})));
}

TEST(ExtentDigesterTest, TailChecksumSpansExtents) {
  const std::string content = "0123456789abcdefghijklmnopqrstuvwxyzABCD";
  const uint64_t checksum = get_tail_checksum(compute_file_digest(content.substr(8), {32}));
  EXPECT_NE(checksum, 0);
  EXPECT_EQ(get_tail_checksum(compute_file_digest(content, {2, 36, 38, 40})), checksum);
}

TEST(ExtentDigesterTest, HeadHashesSpanExtents) {
  const std::string content = "0123456789abcdefghijklmnopqrstuvwxyzABCD";
  const proto::ContentDigest whole = compute_file_digest(content, {40});
  ASSERT_EQ(whole.head_hashes_size(), kHeadRecordCount - 1);
  EXPECT_EQ(whole.head_hashes(0),
            static_cast<uint32_t>(compute_record_checksum(
                std::as_bytes(std::span(content).subspan(2, 2)), kRecordSize)));
  EXPECT_EQ(compute_file_digest(content, {2, 10, 34, 40}).SerializeAsString(),
            whole.SerializeAsString());
}

// Weights that are linear in the index would give abba and baab one checksum.
TEST(ExtentDigesterTest, EveryOrderOfRepeatedRecordsHasItsOwnChecksum) {
  std::string order = "aaaabbbbcccc";
  std::set<uint64_t> checksums;
  size_t order_count = 0;
  do {
    std::string content;
    for (const char letter : order) content.append(kRecordSize, letter);
    checksums.insert(compute_file_digest(content, {content.size()}).ordered_checksum());
    ++order_count;
  } while (std::ranges::next_permutation(order).found);
  EXPECT_EQ(checksums.size(), order_count);
}

}  // namespace
}  // namespace rangesort::sort
