// Run-time dispatch to functions that use the AVX-512 of Ice Lake, Zen 4 and later processors.
#pragma once

// GCC 12 reports the undefined vectors of its own intrinsics.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop

#include <cstddef>
#include <cstdint>

// Declares a function that may be called only if has_avx512(). These are loops over the memory of
// one thread, which ThreadSanitizer would make 20 times slower.
#define RS_AVX512                                                                             \
  __attribute__((target("avx512f,avx512bw,avx512cd,avx512dq,avx512vl,avx512vbmi,avx512vbmi2," \
                        "avx512vpopcntdq,aes,bmi,bmi2,lzcnt,popcnt"),                         \
                 no_sanitize("thread")))
// Declares a part of such a function.
#define RS_AVX512_INLINE RS_AVX512 __attribute__((always_inline)) inline

namespace rangesort {

inline bool has_avx512() {
  // Every processor with these also has the other instructions of RS_AVX512.
  return __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vpopcntdq") &&
         __builtin_cpu_supports("aes");
}

// Vectors with operators. A shift by the lane's width or more needs an intrinsic.
using U32x16 [[gnu::vector_size(64)]] = uint32_t;
using U64x8 [[gnu::vector_size(64)]] = uint64_t;

RS_AVX512_INLINE __m512i load_vector(const void* bytes) { return _mm512_loadu_si512(bytes); }
RS_AVX512_INLINE void store_vector(void* bytes, __m512i vector) {
  _mm512_storeu_si512(bytes, vector);
}

// Returns a word whose lowest `count` bits, or all 64, are set.
RS_AVX512_INLINE uint64_t make_mask(size_t count) {
  return _bzhi_u64(UINT64_MAX, count < 64 ? count : 64);
}

// Returns the bytes 0 to 63.
RS_AVX512_INLINE __m512i make_byte_indexes() {
  return __m512i(U64x8{0, 1, 2, 3, 4, 5, 6, 7} * 0x0808'0808'0808'0808 + 0x0706'0504'0302'0100);
}

// Returns the 32-bit lanes 0 to 15.
RS_AVX512_INLINE U32x16 make_lane_indexes() {
  return U32x16{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
}

}  // namespace rangesort
