#include "compression/deflate/huffman_code.h"

#include <algorithm>

namespace rangesort::compression {
namespace {

constexpr std::array<uint8_t, 256> kReversedBytes = [] {
  std::array<uint8_t, 256> bytes{};
  for (size_t value = 1; value < bytes.size(); ++value) {
    bytes[value] = bytes[value / 2] / 2 + value % 2 * 128;
  }
  return bytes;
}();

// Returns the low `bit_count` bits, at most 16, in the opposite order.
uint32_t reverse_bits(uint64_t bits, uint32_t bit_count) {
  return (kReversedBytes[bits % 256] * 256U + kReversedBytes[bits / 256 % 256]) >> (16 - bit_count);
}

}  // namespace

bool HuffmanCode::try_assign(std::span<const uint8_t> bit_counts, bool may_be_trivial) {
  std::array<uint16_t, kMaxCodeBits + 1> counts{};
  for (const uint8_t bit_count : bit_counts) ++counts[bit_count];
  // The unused symbols sort last, which spares a branch.
  offsets_[1] = 0;
  uint32_t code = 0;
  for (uint32_t bit_count = 1; bit_count <= kMaxCodeBits; ++bit_count) {
    first_codes_[bit_count] = code *= 2;
    code += counts[bit_count];
    offsets_[bit_count + 1] = offsets_[bit_count] + counts[bit_count];
  }
  offsets_[0] = offsets_.back();
  const bool is_trivial = offsets_.back() <= 1 && offsets_.back() == counts[1];
  if (code != 1U << kMaxCodeBits && !(is_trivial && may_be_trivial)) return false;

  auto next_indexes = offsets_;
  for (size_t symbol = 0; symbol < bit_counts.size(); ++symbol) {
    codewords_[next_indexes[bit_counts[symbol]]++].symbol = symbol;
  }
  table_[0] = is_trivial ? kInvalidSymbol << kBitCountBits | 1 : 0;
  for (uint32_t bit_count = 1; bit_count <= kMaxCodeBits; ++bit_count) {
    if (bit_count <= kTableBits) {
      const size_t half_size = 1U << (bit_count - 1);
      std::copy_n(table_.begin(), half_size, table_.begin() + half_size);
    }
    code = first_codes_[bit_count];
    for (Codeword& codeword :
         std::span(codewords_).subspan(offsets_[bit_count], counts[bit_count])) {
      codeword.bits = reverse_bits(code++, bit_count);
      if (bit_count <= kTableBits)
        table_[codeword.bits] = codeword.symbol << kBitCountBits | bit_count;
    }
  }
  return true;
}

// The code is complete, so some length matches.
HuffmanCode::Symbol HuffmanCode::decode_long_symbol(uint64_t bits) const {
  const uint32_t code = reverse_bits(bits, kMaxCodeBits);
  for (uint32_t bit_count = kTableBits + 1;; ++bit_count) {
    const uint32_t index = (code >> (kMaxCodeBits - bit_count)) - first_codes_[bit_count];
    const std::span<const Codeword> codewords = get_codewords(bit_count);
    if (index < codewords.size()) return {codewords[index].symbol, bit_count};
  }
}

}  // namespace rangesort::compression
