// Byte counts and their arithmetic.
#pragma once

#include <cstdint>

namespace rangesort {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

constexpr uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

constexpr uint64_t round_up(uint64_t value, uint64_t unit) {
  return divide_rounding_up(value, unit) * unit;
}

}  // namespace rangesort
