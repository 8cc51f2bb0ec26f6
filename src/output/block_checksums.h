// Checksums of the blocks of a range file. See docs/formats.md and journal/block-checksums.md.
//
// A block is a fixed number of whole records; the last one of a file may be shorter. A file's
// block digest depends on the content and the index of each block. A block's checksum includes its
// index and that digest, so it matches neither another position nor another file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/sizes.h"
#include "sort/byte_hash.h"

namespace rangesort::output {

inline constexpr uint64_t kBlockChecksumBytes = sizeof(uint64_t);
// A key lookup reads about 20 blocks, and 40 TB of records have 1.2 GB of checksums.
inline constexpr uint32_t kMaxBlockBytes = 256 * kKiB;

// Returns the number of records in a block of the files that this version writes.
uint32_t get_block_record_count(uint32_t record_size);

// Returns the size of such a block.
inline uint64_t get_block_bytes(uint32_t record_size) {
  return uint64_t{get_block_record_count(record_size)} * record_size;
}

uint64_t compute_block_checksum(std::span<const std::byte> block, uint64_t block_index,
                                uint64_t block_digest);

// Returns whether `checksums`, as stored, are those of the file that has `block_digest`.
bool matches_block_digest(std::string_view checksums, uint64_t block_digest);

// Hashes consecutive bytes of a file, which may arrive in parts of any size. Copyable.
class BlockHasher {
 public:
  explicit BlockHasher(uint64_t block_bytes, uint64_t first_block_index = 0)
      : block_bytes_(block_bytes), first_block_index_(first_block_index) {}

  void add_bytes(std::span<const std::byte> bytes);

  // The digests of the parts of a file add up, modulo 2^64, to the digest of the file.
  uint64_t compute_digest() const;

  // Returns the checksums as stored. Requires: the whole file was added.
  std::string serialize_checksums() const;

 private:
  std::vector<uint64_t> get_all_hashes() const;

  uint64_t block_bytes_;
  uint64_t first_block_index_;
  std::vector<uint64_t> hashes_;  // Of the complete blocks.
  uint64_t pending_bytes_ = 0;    // Added to pending_hasher_.
  sort::ByteHasher pending_hasher_;
};

}  // namespace rangesort::output
