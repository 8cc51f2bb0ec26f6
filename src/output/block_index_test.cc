#include "output/block_index.h"

#include <gmock/gmock.h>

#include <cstring>

namespace rangesort::output {
namespace {

class BlockIndexTest : public testing::Test {
 protected:
  // Records start in blocks 0, 1 and 4, at the first byte of block 1 and the last of block 4.
  BlockIndexTest() {
    BlockIndexBuilder builder;
    for (const uint64_t offset : {7U, 100U, kMaxBlockBytes, 5 * kMaxBlockBytes - 1}) {
      builder.add_record(offset);
    }
    hasher_.add_bytes(content_);
    entries_ = builder.serialize_entries(hasher_.serialize_checksums());
  }

  const std::vector<std::byte> content_ = std::vector(5 * kMaxBlockBytes + 9, std::byte{'a'});
  BlockHasher hasher_{kMaxBlockBytes};
  std::string entries_;
};

TEST_F(BlockIndexTest, EachBlockHasItsChecksumAndItsFirstRecord) {
  const std::pair<uint64_t, std::optional<uint32_t>> expected_positions[] = {
      {0, 7}, {2, 0}, {3, {}}, {3, {}}, {3, kMaxBlockBytes - 1}, {4, {}}};
  ASSERT_EQ(entries_.size(), std::size(expected_positions) * kBlockEntryBytes);
  for (size_t index = 0; index < std::size(expected_positions); ++index) {
    uint64_t words[2];
    std::memcpy(words, &entries_[index * kBlockEntryBytes], sizeof words);
    const auto rest = std::span(content_).subspan(index * kMaxBlockBytes);
    const uint64_t checksum = compute_block_checksum(
        rest.first(std::min<size_t>(rest.size(), kMaxBlockBytes)), index, hasher_.compute_digest());
    const auto& [record_index, record_offset] = expected_positions[index];
    EXPECT_EQ(decode_block_entry(words[0], words[1]),
              (BlockEntry{checksum, record_index, record_offset}));
  }
}

TEST_F(BlockIndexTest, DamageToAnyByteOfAnEntryIsDetected) {
  const uint64_t digest = hasher_.compute_digest();
  ASSERT_TRUE(matches_block_digest(extract_block_checksums(entries_), digest));
  for (char& byte : entries_) {
    byte ^= 1;
    EXPECT_FALSE(matches_block_digest(extract_block_checksums(entries_), digest));
    byte ^= 1;
  }
}

}  // namespace
}  // namespace rangesort::output
