// A canonical Huffman code of a deflate block.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace rangesort::compression {

class HuffmanCode {
 public:
  static constexpr size_t kMaxSymbolCount = 288;
  static constexpr uint32_t kMaxCodeBits = 15;
  static constexpr uint32_t kInvalidSymbol = kMaxSymbolCount;

  struct Codeword {
    uint16_t symbol;
    uint16_t bits;  // In the order of the stream.
  };
  struct Symbol {
    uint32_t value;
    uint32_t bit_count;
  };

  // `bit_counts` has the length of each symbol's codeword, or 0. Returns false if they are too
  // short for a prefix code, or leave codewords unused. If `may_be_trivial`, a code may also be
  // empty or have only one codeword of one bit.
  bool try_assign(std::span<const uint8_t> bit_counts, bool may_be_trivial);

  std::span<const Codeword> get_codewords(uint32_t bit_count) const {
    return {codewords_.data() + offsets_[bit_count], codewords_.data() + offsets_[bit_count + 1]};
  }

  // Returns the symbol that `bits` start with, or kInvalidSymbol.
  Symbol decode_symbol(uint64_t bits) const {
    const uint32_t entry = table_[bits % table_.size()];
    if (entry == 0) [[unlikely]] {
      return decode_long_symbol(bits);
    }
    return {entry >> kBitCountBits, entry % (1U << kBitCountBits)};
  }

 private:
  static constexpr uint32_t kTableBits = 10;
  static constexpr uint32_t kBitCountBits = 4;

  Symbol decode_long_symbol(uint64_t bits) const;

  std::array<Codeword, kMaxSymbolCount> codewords_;  // By length, and then by symbol.
  // By length: the index of its first codeword, and that one as a big-endian number.
  std::array<uint16_t, kMaxCodeBits + 2> offsets_;
  std::array<uint16_t, kMaxCodeBits + 1> first_codes_;
  // By the next bits, a symbol and its length. 0 if the codeword is longer than kTableBits.
  std::array<uint16_t, 1U << kTableBits> table_;
};

}  // namespace rangesort::compression
