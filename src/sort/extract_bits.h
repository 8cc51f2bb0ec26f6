#pragma once

#include <bit>
#include <cstdint>

namespace rangesort::sort {

// A loop passes the result to the functions below, so that the test moves out of it.
inline bool has_bmi2() { return __builtin_cpu_supports("bmi2"); }

// As std::popcount, which is a library call unless the build requires POPCNT. BMI2 implies that.
inline int count_bits(uint64_t value) {
  if (!has_bmi2()) [[unlikely]] {
    return std::popcount(value);
  }
  asm volatile("popcnt %0, %0" : "+r"(value) : : "cc");
  return static_cast<int>(value);
}

// Returns the bits of `value` that `mask` selects, packed into the low bits in their order.
[[gnu::noinline, gnu::const]] inline uint64_t extract_bits_portably(uint64_t value, uint64_t mask) {
  uint64_t result = 0;
  for (int output_shift = 0; mask != 0;) {
    const uint64_t remaining_mask = mask & (mask + (mask & -mask));
    const uint64_t lowest_sequence = mask ^ remaining_mask;
    const int input_shift = __builtin_ctzll(lowest_sequence);
    result |= (value & lowest_sequence) >> input_shift << output_shift;
    output_shift += 64 - __builtin_clzll(lowest_sequence) - input_shift;
    mask = remaining_mask;
  }
  return result;
}

// As extract_bits_portably, with one instruction if the processor has BMI2. Inline assembly lets
// callers that are compiled for any x86-64 processor inline it.
inline uint64_t extract_bits(uint64_t value, uint64_t mask, bool use_bmi2 = has_bmi2()) {
  if (!use_bmi2) [[unlikely]] {
    return extract_bits_portably(value, mask);
  }
  asm volatile("pext %1, %0, %0" : "+r"(value) : "rm"(mask));
  return value;
}

// Returns the low bits of `value`, moved in their order to the positions that `mask` selects.
[[gnu::noinline, gnu::const]] inline uint64_t deposit_bits_portably(uint64_t value, uint64_t mask) {
  uint64_t result = 0;
  for (; mask != 0; mask &= mask - 1, value >>= 1) result |= mask & -mask & -(value & 1);
  return result;
}

// As deposit_bits_portably, with one instruction if the processor has BMI2.
inline uint64_t deposit_bits(uint64_t value, uint64_t mask, bool use_bmi2 = has_bmi2()) {
  if (!use_bmi2) [[unlikely]] {
    return deposit_bits_portably(value, mask);
  }
  asm volatile("pdep %1, %0, %0" : "+r"(value) : "rm"(mask));
  return value;
}

}  // namespace rangesort::sort
