#include "compression/deflate/block_codes.h"

#include <algorithm>

#include "base/status.h"

namespace rangesort::compression {
namespace {

constexpr uint32_t kIndexBits = ShortTokenTable::kIndexBits;

// The lengths of short matches, by the number of bits in their codeword and extra bits.
class ShortLengths {
 public:
  struct Length {
    uint16_t bits;
    uint8_t value;
  };

  void add_symbol(HuffmanCode::Codeword codeword, uint32_t bit_count) {
    const uint32_t index = codeword.symbol - (kEndOfBlockSymbol + 1);
    if (index >= kLengthRanges.size()) return;
    const auto [base, extra_bit_count] = kLengthRanges[index];
    const uint32_t total_bit_count = bit_count + extra_bit_count;
    if (total_bit_count >= kIndexBits) return;
    const uint32_t end = std::min(base + (1U << extra_bit_count), ShortTokenTable::kCopyBytes + 1);
    for (uint32_t value = base; value < end; ++value) {
      lengths_[total_bit_count][counts_[total_bit_count]++] = {
          static_cast<uint16_t>(codeword.bits | (value - base) << bit_count),
          static_cast<uint8_t>(value)};
    }
  }

  std::span<const Length> get_lengths(uint32_t bit_count) const {
    return std::span(lengths_[bit_count]).first(counts_[bit_count]);
  }

 private:
  std::array<uint32_t, kIndexBits> counts_{};
  std::array<std::array<Length, ShortTokenTable::kCopyBytes>, kIndexBits> lengths_;
};

}  // namespace

const BlockCodes& BlockCodes::get_fixed_codes() {
  static const BlockCodes fixed_codes = [] {
    std::array<uint8_t, HuffmanCode::kMaxSymbolCount> literal_bit_counts{};
    literal_bit_counts.fill(8);
    std::fill(&literal_bit_counts[144], &literal_bit_counts[256], 9);
    std::fill(&literal_bit_counts[256], &literal_bit_counts[280], 7);
    std::array<uint8_t, 32> distance_bit_counts{};
    distance_bit_counts.fill(5);
    BlockCodes codes{};
    RS_CHECK(codes.try_assign(literal_bit_counts, distance_bit_counts));
    return codes;
  }();
  return fixed_codes;
}

bool BlockCodes::try_assign(std::span<const uint8_t> literal_bit_counts,
                            std::span<const uint8_t> distance_bit_counts) {
  if (!literal_code_.try_assign(literal_bit_counts, /*may_be_trivial=*/true) ||
      !distance_code_.try_assign(distance_bit_counts, /*may_be_trivial=*/true)) {
    return false;
  }
  fill_short_tokens();
  return true;
}

// Doubles the table for each index bit, and then adds the tokens whose codewords end at that bit.
void BlockCodes::fill_short_tokens() {
  auto& [bit_counts, copies] = short_tokens_;
  bit_counts[0] = 0;
  copies[0] = {};
  ShortLengths lengths;
  for (uint32_t bit_count = 1; bit_count <= kIndexBits; ++bit_count) {
    const size_t half_size = 1U << (bit_count - 1);
    std::copy_n(bit_counts.begin(), half_size, bit_counts.begin() + half_size);
    std::copy_n(copies.begin(), half_size, copies.begin() + half_size);
    const auto code_bit_count = static_cast<uint8_t>(bit_count);
    for (const HuffmanCode::Codeword codeword : literal_code_.get_codewords(bit_count)) {
      if (codeword.symbol >= kEndOfBlockSymbol) {
        lengths.add_symbol(codeword, bit_count);
        continue;
      }
      bit_counts[codeword.bits] = bit_count;
      copies[codeword.bits] = {static_cast<int16_t>(codeword.symbol), 1, code_bit_count};
    }
    for (uint32_t length_bit_count = 1; length_bit_count < bit_count; ++length_bit_count) {
      const std::span<const ShortLengths::Length> short_lengths =
          lengths.get_lengths(length_bit_count);
      if (short_lengths.empty()) continue;
      for (const auto [symbol, bits] : distance_code_.get_codewords(bit_count - length_bit_count)) {
        if (symbol >= kDistanceRanges.size()) continue;
        const auto [base, extra_bit_count] = kDistanceRanges[symbol];
        for (const ShortLengths::Length length : short_lengths) {
          const uint32_t index = length.bits | bits << length_bit_count;
          bit_counts[index] = length.value <= base ? bit_count + extra_bit_count : 0;
          copies[index] = {static_cast<int16_t>(-base), length.value, code_bit_count};
        }
      }
    }
  }
}

}  // namespace rangesort::compression
