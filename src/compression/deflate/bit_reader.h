// Reads the bits of a deflate stream, the least significant one of each byte first.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace rangesort::compression {

constexpr uint64_t get_low_bits(uint64_t bits, uint64_t bit_count) {
  return bits & ((uint64_t{1} << bit_count) - 1);
}

struct BitReader {
  static constexpr uint64_t kFilledBitCount = 56;

  size_t get_remaining_bytes() const { return end - next; }

  // Makes bit_count at least kFilledBitCount, and all 64 `bits` those of the stream.
  // Requires: 8 bytes remain.
  void fill_from_word() {
    uint64_t word = 0;
    std::memcpy(&word, next, sizeof word);
    bits |= word << bit_count;
    next += (bit_count ^ 63) / 8;
    bit_count |= kFilledBitCount;
  }

  // Makes bit_count at least kFilledBitCount, unless the input ends first.
  void fill_bits() {
    if (get_remaining_bytes() >= sizeof bits) return fill_from_word();
    for (; bit_count < kFilledBitCount && next != end; bit_count += 8) {
      bits |= static_cast<uint64_t>(*next++) << bit_count;
    }
  }

  // Whether `count` bits, at most kFilledBitCount, can be taken.
  bool try_fill_bits(uint64_t count) {
    fill_bits();
    return bit_count >= count;
  }

  uint64_t take_bits(uint64_t count) {
    const uint64_t value = get_low_bits(bits, count);
    bits >>= count;
    bit_count -= count;
    return value;
  }

  // Returns the buffered whole bytes to the input, as far as they are from `begin` or later.
  void unread_bytes(const std::byte* begin) {
    const size_t size_bytes = std::min<size_t>(bit_count / 8, next - begin);
    next -= size_bytes;
    bit_count -= 8 * size_bytes;
    bits = get_low_bits(bits, bit_count);
  }

  const std::byte* next = nullptr;
  const std::byte* end = nullptr;
  uint64_t bits = 0;  // Above bit_count, each is 0 or that of the stream.
  uint64_t bit_count = 0;
};

}  // namespace rangesort::compression
