#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace rangesort {

inline constexpr size_t kCacheLineBytes = 64;

// As memcpy, for an `output` that would leave the cache before it is read. Non-temporal stores do
// not load its old content, which halves the memory traffic.
inline void copy_bypassing_cache(std::byte* output, const std::byte* input, size_t size_bytes) {
  size_t offset =
      std::min<size_t>(-reinterpret_cast<uintptr_t>(output) % kCacheLineBytes, size_bytes);
  std::copy_n(input, offset, output);
  const size_t lines_end = size_bytes - (size_bytes - offset) % kCacheLineBytes;
#pragma GCC unroll 4
  for (; offset < lines_end; offset += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(output + offset),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(input + offset)));
  }
  std::copy_n(input + offset, size_bytes - offset, output + offset);
  _mm_sfence();
}

}  // namespace rangesort
