// Where the records of a text range file start. See "Block checksums" in docs/formats.md.
//
// Such a file has blocks of kMaxBlockBytes, which ignore the boundaries of records. Each has an
// entry of two words in place of its checksum. With it, a reader can decode from any block, and so
// search by key or by position.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "output/block_checksums.h"

namespace rangesort::output {

inline constexpr uint64_t kBlockEntryBytes = 2 * kBlockChecksumBytes;

struct BlockEntry {
  // As compute_block_checksum returns it. It differs if either word of the entry is damaged.
  uint64_t checksum = 0;
  uint64_t record_index = 0;  // The number of the file's records that start before the block.
  // In the block, of the first record that starts there. Absent if none does.
  std::optional<uint32_t> record_offset;

  bool operator==(const BlockEntry&) const = default;
};

BlockEntry decode_block_entry(uint64_t checksum_word, uint64_t position_word);

// Returns the checksums of stored `entries`, as matches_block_digest takes them.
std::string extract_block_checksums(std::string_view entries);

// Copyable.
class BlockIndexBuilder {
 public:
  // Takes the offset in the file's content of each record, in order.
  void add_record(uint64_t offset_bytes) {
    if (offset_bytes >= position_words_.size() * kMaxBlockBytes) add_blocks(offset_bytes);
    ++record_count_;
  }

  // Returns the entries as stored. `checksums` are those of BlockHasher for the whole file.
  std::string serialize_entries(std::string_view checksums) const;

 private:
  void add_blocks(uint64_t offset_bytes);

  std::vector<uint64_t> position_words_;  // Up to the block in which the last record starts.
  uint64_t record_count_ = 0;
};

}  // namespace rangesort::output
