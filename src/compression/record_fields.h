// The fields of fixed-width records whose values recur, as learned from a frame of them.
// Requires has_avx512().
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/avx512.h"

namespace rangesort::compression {

// A shorter run of equal bytes is cheaper as literals.
inline constexpr uint32_t kMinMatchBytes = 6;
// A field match must replace this many bytes that differ from the previous record.
inline constexpr int kMinReplacedBytes = 3;
inline constexpr size_t kHashTableSize = 4096;
// A lookup compares a window that starts this far before the value. With its shift inside a byte, a
// window's bits fit a word.
inline constexpr uint32_t kBackwardBytes = 8;
inline constexpr uint32_t kWindowBytes = 56;

struct RecordFields {
  static constexpr size_t kMaxFixedCount = 16;
  static constexpr uint32_t kMaxTextBytes = 64;

  struct Field {
    uint32_t offset = 0;
    uint32_t size = 0;
  };

  std::vector<Field> fixed_fields;  // In ascending order, of 1 to 32 bytes.
  // If its size is positive, it starts after every fixed field's start. Each delimiter in it starts
  // a value, which ends with the next delimiter.
  Field text_field;
  std::byte delimiter{};
};

// Returns the fields whose lookup is worth its time in `records`.
// Requires: `record_size` is from kBackwardBytes to 2^15.
RS_AVX512 RecordFields choose_fields(std::span<const std::byte> records, uint32_t record_size);

// Hashes the bytes that `byte_mask` selects.
RS_AVX512_INLINE uint32_t hash_value(const std::byte* bytes, uint32_t byte_mask) {
  const __m256i value = _mm256_maskz_loadu_epi8(byte_mask, bytes);
  const __m128i low = _mm256_castsi256_si128(value);
  const __m128i mixed = _mm_aesenc_si128(low, _mm256_extracti128_si256(value, 1));
  return _mm_cvtsi128_si32(_mm_aesenc_si128(_mm_aesenc_si128(mixed, low), low));
}

}  // namespace rangesort::compression
