// The stored format. A block of text has 256 KiB, wherever its records end. Its checksum is
// followed by 8 bytes `p`, and includes their XXH3-64 as a further term. `p >> 19` records of the
// file start before the block. The low 19 bits are the offset of the first that starts in it, or
// 262,144 if none does.
#include "output/block_index.h"

#include <xxhash.h>

#include <bit>
#include <cstring>

namespace rangesort::output {
namespace {

// The offset of a block in which no record starts.
constexpr uint32_t kNoOffset = kMaxBlockBytes;
constexpr int kOffsetBitCount = std::bit_width(kNoOffset);

uint64_t make_position_word(uint64_t record_index, uint32_t record_offset) {
  return record_index << kOffsetBitCount | record_offset;
}

uint64_t hash_word(uint64_t word) { return XXH3_64bits(&word, sizeof word); }

uint64_t load_word(std::string_view words, size_t index) {
  uint64_t word = 0;
  std::memcpy(&word, &words[index * sizeof word], sizeof word);
  return word;
}

void append_word(uint64_t word, std::string& words) {
  words.append(reinterpret_cast<const char*>(&word), sizeof word);
}

}  // namespace

BlockEntry decode_block_entry(uint64_t checksum_word, uint64_t position_word) {
  const uint32_t offset = position_word & ((1 << kOffsetBitCount) - 1);
  return {checksum_word - hash_word(position_word), position_word >> kOffsetBitCount,
          offset < kNoOffset ? std::optional(offset) : std::nullopt};
}

std::string extract_block_checksums(std::string_view entries) {
  std::string checksums;
  for (; entries.size() >= kBlockEntryBytes; entries.remove_prefix(kBlockEntryBytes)) {
    append_word(decode_block_entry(load_word(entries, 0), load_word(entries, 1)).checksum,
                checksums);
  }
  return checksums;
}

void BlockIndexBuilder::add_blocks(uint64_t offset_bytes) {
  position_words_.resize(offset_bytes / kMaxBlockBytes,
                         make_position_word(record_count_, kNoOffset));
  position_words_.push_back(make_position_word(record_count_, offset_bytes % kMaxBlockBytes));
}

std::string BlockIndexBuilder::serialize_entries(std::string_view checksums) const {
  std::string entries;
  for (size_t index = 0; index < checksums.size() / kBlockChecksumBytes; ++index) {
    const uint64_t position_word = index < position_words_.size()
                                       ? position_words_[index]
                                       : make_position_word(record_count_, kNoOffset);
    append_word(load_word(checksums, index) + hash_word(position_word), entries);
    append_word(position_word, entries);
  }
  return entries;
}

}  // namespace rangesort::output
