// Writes the compressed blocks of a zstd frame (RFC 8878, section 3.1.1.3) from given matches.
// Unlike the library, it keeps its tables between frames, and counts symbols only to replace them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "compression/entropy_coding.h"
#include "compression/frame_format.h"

namespace rangesort::compression {

// Offset values up to this one select a recent offset. A new offset is increased by it.
inline constexpr uint32_t kRecentOffsetCount = 3;
// The format stores match lengths less this.
inline constexpr uint32_t kMatchLengthBias = 3;

// The values of a sequence, which is literals and then a match, in the order of their extra bits.
enum SequenceValue : size_t { kLiteralLength, kMatchLength, kOffset, kSequenceValueCount };

struct ParsedBlock {
  size_t sequence_count = 0;  // From 1 to 32,511.
  // An array for each SequenceValue, as the format stores it, which vectors may read beyond its
  // end. Offsets are below 2^18.
  std::array<const uint32_t*, kSequenceValueCount> values{};
  std::span<const std::byte> literals;  // Those of the sequences, then the rest of the block.
};

// Requires has_avx2(). Not thread-safe.
class BlockWriter {
 public:
  // The next block describes its tables. With `rebuilds_tables`, they are built from that block.
  void start_frame(bool rebuilds_tables);

  // Writes a block without its header, and returns its size. Returns 0 if it might exceed `output`
  // or a sequence is too long; the frame cannot be continued then.
  RS_AVX2 size_t write_block(const ParsedBlock& block, std::span<std::byte> output);

 private:
  RS_AVX2 void build_sequence_tables(const ParsedBlock& block);
  RS_AVX2 std::byte* write_literals(std::span<const std::byte> literals, std::byte* output);
  // Returns null if a sequence has no code or is too long.
  RS_AVX2 std::byte* write_sequence_section(const ParsedBlock& block, std::byte* output);

  std::array<FseTable, kSequenceValueCount> sequence_tables_;
  // A symbol that has occurred keeps a code, so that rare ones cause few rebuilds.
  std::array<uint64_t, kSequenceValueCount> known_symbol_masks_{};
  HuffmanTable literal_table_;
  bool compresses_literals_ = false;

  bool rebuilds_tables_ = true;
  bool has_described_sequences_ = false;
  bool has_described_literals_ = false;
};

}  // namespace rangesort::compression
