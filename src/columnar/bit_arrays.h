// Arrays of integers of one width, packed from the least significant bit. A width is at most
// kMaxPackedBits, or 64. All functions may access a word after an array.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/sizes.h"
#include "columnar/table.h"
#include "columnar/transforms.h"
#include "sort/extract_bits.h"

namespace rangesort::columnar {

inline size_t get_array_bytes(size_t count, size_t bit_count) {
  return divide_rounding_up(count * bit_count, 8);
}

// Requires: get_element(index) fits `bit_count`.
template <typename GetElement>
void pack_array(size_t count, size_t bit_count, std::byte* output, GetElement get_element) {
  if (bit_count == 64) {
    for (size_t index = 0; index < count; ++index) {
      store_value<uint64_t>(output + index * kWordBytes, get_element(index));
    }
    return;
  }
  uint64_t pending_bits = 0;
  size_t pending_count = 0;
  const auto add_bits = [&](uint64_t bits, size_t added_count) {
    pending_bits |= bits << pending_count;
    store_value(output, pending_bits);
    pending_count += added_count;
    output += pending_count / 8;
    pending_bits >>= pending_count & 56;
    pending_count %= 8;
  };
  size_t index = 0;
  if (const uint64_t factor = uint64_t{1} << bit_count; 2 * bit_count <= kMaxPackedBits) {
    for (; index + 2 <= count; index += 2) {
      add_bits(get_element(index) + get_element(index + 1) * factor, 2 * bit_count);
    }
  }
  for (; index < count; ++index) add_bits(get_element(index), bit_count);
}

struct BitArray {
  // Returns an element, with arbitrary bits above it.
  uint64_t load_element(size_t index) const {
    return load_value<uint64_t>(data + index * bit_count / 8) >> index * bit_count % 8;
  }

  // Writes an array of the `count` elements from `first_index`.
  void copy_elements(size_t first_index, size_t count, std::byte* output) const {
    const std::byte* const input = data + first_index * bit_count / 8;
    for (size_t offset = 0; offset * 8 < count * bit_count; offset += kMaxPackedBits / 8) {
      store_value(output + offset,
                  load_value<uint64_t>(input + offset) >> first_index * bit_count % 8);
    }
  }

  const std::byte* data = nullptr;
  size_t bit_count = 0;
};

// Arrays of RowIndex are converted in groups. Their memory holds a whole number of groups.
inline constexpr size_t kIndexGroupSize = kWordBytes / sizeof(RowIndex);
inline constexpr size_t kMaxGroupedBits = kMaxPackedBits / kIndexGroupSize;

inline uint64_t make_group_mask(size_t bit_count) {
  return ((uint64_t{1} << bit_count) - 1) * 0x0001'0001'0001'0001;
}

// Requires: `bit_count` is at most 16.
inline void pack_indexes(RowIndex* indexes, size_t count, size_t bit_count, std::byte* output) {
  if (bit_count > kMaxGroupedBits) {
    return pack_array(count, bit_count, output, [=](size_t index) { return indexes[index]; });
  }
  std::fill(indexes + count, indexes + round_up(count, kIndexGroupSize), 0);
  pack_array(divide_rounding_up(count, kIndexGroupSize), kIndexGroupSize * bit_count, output,
             [=, mask = make_group_mask(bit_count), use_bmi2 = sort::has_bmi2()](size_t group) {
               return sort::extract_bits(load_value<uint64_t>(indexes + group * kIndexGroupSize),
                                         mask, use_bmi2);
             });
}

// Requires: the width is at most 16.
inline void unpack_indexes(BitArray array, size_t first_index, size_t count, RowIndex* indexes) {
  const uint64_t mask = make_group_mask(array.bit_count);
  const size_t step = array.bit_count > kMaxGroupedBits ? 1 : kIndexGroupSize;
  const bool use_bmi2 = sort::has_bmi2();
  for (size_t index = 0; index < count; index += step) {
    const uint64_t group =
        sort::deposit_bits(array.load_element(first_index + index), mask, use_bmi2);
    if (step == 1) {
      indexes[index] = group;
    } else {
      store_value(indexes + index, group);
    }
  }
}

}  // namespace rangesort::columnar
