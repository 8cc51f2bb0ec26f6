// The header in which a dynamic deflate block states its codes.
#pragma once

#include <array>
#include <cstdint>

#include "base/status.h"
#include "compression/deflate/bit_reader.h"
#include "compression/deflate/block_codes.h"

namespace rangesort::compression {

// Parses a header that arrives in pieces.
class CodeHeaderParser {
 public:
  // Returns true once it has assigned `codes`; the next call starts another header. Returns false
  // if the input has ended, and kDataLoss for an invalid header.
  Result<bool> parse_bits(BitReader& reader, BlockCodes& codes);

  void reset_state() { part_ = Part::kCounts; }

 private:
  enum class Part : uint8_t { kCounts, kLengthCode, kLengths };

  static constexpr uint32_t kLengthSymbolCount = 19;
  static constexpr uint32_t kMaxLiteralCount = kEndOfBlockSymbol + 1 + kLengthRanges.size();

  Result<bool> parse_lengths(BitReader& reader);

  Part part_ = Part::kCounts;
  uint32_t literal_count_ = 0;
  uint32_t distance_count_ = 0;
  uint32_t length_symbol_count_ = 0;
  uint32_t parsed_count_ = 0;  // Of the entries of `part_`.
  HuffmanCode length_code_;
  // Of `length_code_`, and then of the block's two codes.
  std::array<uint8_t, kMaxLiteralCount + kDistanceRanges.size()> bit_counts_;
};

}  // namespace rangesort::compression
