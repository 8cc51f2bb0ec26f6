// The AVX2 operations that the parts of RecordFrameEncoder share. Require has_avx2().
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/avx2.h"

namespace rangesort::compression {

using Lanes16 [[gnu::vector_size(16)]] = uint16_t;
using Lanes32 [[gnu::vector_size(32)]] = uint32_t;
using Lanes64 [[gnu::vector_size(32)]] = uint64_t;
inline constexpr size_t kLaneCount = 8;  // Of Lanes16 and Lanes32.

template <typename Value = __m256i>
RS_AVX2_INLINE Value load_unaligned(const void* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <typename Value>
RS_AVX2_INLINE void store_unaligned(void* bytes, Value value) {
  std::memcpy(bytes, &value, sizeof value);
}

RS_AVX2_INLINE Lanes32 load_widened(const uint16_t* values) {
  return Lanes32(_mm256_cvtepu16_epi32(load_unaligned<__m128i>(values)));
}

// Returns a bit for each of 32 `bytes` that equals the byte of `other`.
RS_AVX2_INLINE uint32_t compare_vector(const std::byte* bytes, __m256i other) {
  return _mm256_movemask_epi8(_mm256_cmpeq_epi8(load_unaligned(bytes), other));
}

// As compare_vector, for 64 bytes.
RS_AVX2_INLINE uint64_t compare_window(const std::byte* bytes, const std::byte* other) {
  return uint64_t{compare_vector(bytes + 32, load_unaligned(other + 32))} << 32 |
         compare_vector(bytes, load_unaligned(other));
}

}  // namespace rangesort::compression
