// The smallest of many hashes start with zeros, so samples store them as floating-point numbers.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace rangesort::provenance {

// Returns the rank of `value`, rounded down, among the integers with `fraction_bits` after their
// leading one.
inline uint32_t encode_float(uint64_t value, int fraction_bits) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - fraction_bits - 1);
  return (static_cast<uint32_t>(shift) << fraction_bits) + static_cast<uint32_t>(value >> shift);
}

// Returns the largest value that encode_float maps to `code`.
inline uint64_t decode_float_maximum(uint32_t code, int fraction_bits) {
  const uint32_t shift = std::max(1U, code >> fraction_bits) - 1;
  return (uint64_t{code - (shift << fraction_bits)} << shift) + ((uint64_t{1} << shift) - 1);
}

}  // namespace rangesort::provenance
