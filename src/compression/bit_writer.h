// Concatenates bit fields, from the least significant bit. Requires has_avx2().
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/avx2.h"

namespace rangesort::compression {

// May modify a word after the result.
class BitWriter {
 public:
  static constexpr uint32_t kMaxAddedBits = 56;  // Between two flushes.

  RS_AVX2_INLINE explicit BitWriter(std::byte* output) : output_(output) {}

  // Requires: `bits` is below 2^count.
  RS_AVX2_INLINE void add_bits(uint64_t bits, uint32_t count) {
    pending_bits_ |= bits << pending_count_;
    pending_count_ += count;
  }

  RS_AVX2_INLINE void flush_bytes() {
    std::memcpy(output_, &pending_bits_, sizeof pending_bits_);
    output_ += pending_count_ / 8;
    pending_bits_ >>= pending_count_ & 56;
    pending_count_ %= 8;
  }

  // Adds the lowest `count` bits of `value`, and flushes.
  RS_AVX2_INLINE void write_field(uint64_t value, uint32_t count) {
    add_bits(_bzhi_u64(value, count), count);
    flush_bytes();
  }

  // Pads the last byte with zeros, and returns the end of the output.
  RS_AVX2_INLINE std::byte* finish_bytes() {
    flush_bytes();
    write_field(0, 7);
    return output_;
  }

  // As finish_bytes, after the bit at which a decoder starts to read backward.
  RS_AVX2_INLINE std::byte* finish_stream() {
    add_bits(1, 1);
    return finish_bytes();
  }

 private:
  std::byte* output_;
  uint64_t pending_bits_ = 0;
  uint32_t pending_count_ = 0;
};

}  // namespace rangesort::compression
