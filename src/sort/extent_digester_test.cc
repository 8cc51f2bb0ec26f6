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

// Divides one file with `content` into extents at `extent_ends`, and adds its records backwards.
proto::ContentDigest compute_file_digest(const std::string& content,
                                         const std::vector<uint64_t>& extent_ends) {
  Extents extents;
  uint64_t offset_bytes = 0;
  for (const uint64_t end_bytes : extent_ends) {
    proto::Extent& extent = *extents.Add();
    extent.set_offset_bytes(offset_bytes);
    extent.set_size_bytes(end_bytes - offset_bytes);
    offset_bytes = end_bytes;
  }
  ExtentDigester digester(extents, kRecordSize);
  const auto records = std::as_bytes(std::span(content));
  const uint64_t checksum = digester.add_records(kRecordSize, records.subspan(kRecordSize)) +
                            digester.add_records(0, records.first(kRecordSize));
  proto::ContentDigest total = digester.get_digests()[0];
  for (int index = 1; index < extents.size(); ++index) {
    append_digest(total, digester.get_digests()[index]);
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
