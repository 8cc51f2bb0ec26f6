// The codes of one deflate block. A token is a literal, a match, or the end of the block.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "compression/deflate/bit_reader.h"
#include "compression/deflate/huffman_code.h"

namespace rangesort::compression {

inline constexpr size_t kDeflateWindowBytes = size_t{32} * 1024;
inline constexpr uint32_t kMaxMatchBytes = 258;
inline constexpr uint32_t kEndOfBlockSymbol = 256;

// The values of a length or distance symbol: `base` plus the next extra_bit_count bits.
struct SymbolRange {
  uint16_t base;
  uint16_t extra_bit_count;
};

// After the first two groups of `group_size` symbols, each group has one more extra bit.
template <size_t kCount>
constexpr std::array<SymbolRange, kCount> make_symbol_ranges(uint16_t base, size_t group_size) {
  std::array<SymbolRange, kCount> ranges{};
  for (size_t index = 0; index < kCount; ++index) {
    ranges[index] = {base, static_cast<uint16_t>(std::max<size_t>(index / group_size, 1) - 1)};
    base += 1U << ranges[index].extra_bit_count;
  }
  return ranges;
}

inline constexpr auto kDistanceRanges = make_symbol_ranges<30>(1, 2);
inline constexpr auto kLengthRanges = [] {
  auto ranges = make_symbol_ranges<29>(3, 4);
  ranges.back() = {kMaxMatchBytes, 0};
  return ranges;
}();

struct Token {
  enum class Kind : uint8_t { kLiteral, kMatch, kEndOfBlock, kInvalidLength, kInvalidDistance };

  Kind kind;
  uint32_t bit_count;  // At most 48.
  uint32_t value = 0;  // A literal, or the length of a match.
  uint32_t distance = 0;
};

// Resolves a literal, or both codewords of a short match, with one lookup. Either is then a copy
// of at most kCopyBytes that does not overlap its source, so the decoder needs no branch for it.
struct ShortTokenTable {
  static constexpr uint32_t kIndexBits = 12;
  static constexpr uint32_t kCopyBytes = 32;

  struct Copy {
    int16_t source;  // A literal, or the negated base of a distance.
    uint8_t length;
    uint8_t code_bit_count;  // Before the extra bits of a distance.
  };

  // Both are by the next bits. Only the first delays the next lookup, and stays in the L1 cache.
  alignas(64) std::array<uint8_t, 1U << kIndexBits> bit_counts;  // 0 for any other token.
  std::array<Copy, 1U << kIndexBits> copies;
};

class BlockCodes {
 public:
  static const BlockCodes& get_fixed_codes();

  // The arguments are as in HuffmanCode::try_assign.
  bool try_assign(std::span<const uint8_t> literal_bit_counts,
                  std::span<const uint8_t> distance_bit_counts);

  const ShortTokenTable& get_short_tokens() const { return short_tokens_; }

  // Returns the token that `bits` start with. No bit beyond its bit_count affects it.
  [[gnu::always_inline]] Token decode_token(uint64_t bits) const {
    using enum Token::Kind;
    const auto [symbol, symbol_bit_count] = literal_code_.decode_symbol(bits);
    if (symbol < kEndOfBlockSymbol) return {kLiteral, symbol_bit_count, symbol};
    const uint32_t length_index = symbol - (kEndOfBlockSymbol + 1);
    if (length_index >= kLengthRanges.size()) {
      return {symbol == kEndOfBlockSymbol ? kEndOfBlock : kInvalidLength, symbol_bit_count};
    }
    uint32_t bit_count = symbol_bit_count;
    const auto take_value = [&](SymbolRange range) {
      const uint64_t extra_bits = get_low_bits(bits >> bit_count, range.extra_bit_count);
      bit_count += range.extra_bit_count;
      return static_cast<uint32_t>(range.base + extra_bits);
    };
    const uint32_t length = take_value(kLengthRanges[length_index]);
    const HuffmanCode::Symbol distance_symbol = distance_code_.decode_symbol(bits >> bit_count);
    bit_count += distance_symbol.bit_count;
    if (distance_symbol.value >= kDistanceRanges.size()) return {kInvalidDistance, bit_count};
    const uint32_t distance = take_value(kDistanceRanges[distance_symbol.value]);
    return {kMatch, bit_count, length, distance};
  }

 private:
  void fill_short_tokens();

  ShortTokenTable short_tokens_;
  HuffmanCode literal_code_;  // Also of the lengths.
  HuffmanCode distance_code_;
};

}  // namespace rangesort::compression
