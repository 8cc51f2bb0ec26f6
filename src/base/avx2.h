// Run-time dispatch to functions that use the AVX2 of Haswell, Zen and later processors.
#pragma once

#include "base/avx512.h"

// As RS_AVX512 and RS_AVX512_INLINE, for has_avx2().
#define RS_AVX2 __attribute__((target("avx2,bmi,bmi2,lzcnt,popcnt"), no_sanitize("thread")))
#define RS_AVX2_INLINE RS_AVX2 __attribute__((always_inline)) inline

namespace rangesort {

inline bool has_avx2() {
  // Every processor with these also has the other instructions of RS_AVX2.
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
}

}  // namespace rangesort
