// The fields of fixed-width records whose values recur, as learned from a frame of them.
// Requires has_avx2().
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "compression/vectors.h"

namespace rangesort::compression {

// A shorter run of equal bytes gains little. Each match spans a byte of RecordMatcher's bitmap.
inline constexpr uint32_t kMinMatchBytes = 8;
// A field match must replace this many bytes that differ from the previous record.
inline constexpr int kMinReplacedBytes = 3;
inline constexpr size_t kHashTableSize = 4096;
inline constexpr uint32_t kMaxValueBytes = 16;  // That are hashed.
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

  std::vector<Field> fixed_fields;  // In ascending order, of 1 to kMaxValueBytes.
  // If its size is positive, it starts after every fixed field's start. Each delimiter in it starts
  // a value, which ends with the next delimiter.
  Field text_field;
  std::byte delimiter{};
};

// Returns the fields whose lookup is worth its time in `records`.
// Requires: `record_size` is from kBackwardBytes to 2^15.
RS_AVX2 RecordFields choose_fields(std::span<const std::byte> records, uint32_t record_size);

// Returns an index below kHashTableSize for the first `size` of kMaxValueBytes readable bytes.
RS_AVX2_INLINE size_t hash_value(const std::byte* bytes, size_t size) {
  static constexpr uint64_t kMasks[4] = {UINT64_MAX, UINT64_MAX};
  const std::byte* const mask = reinterpret_cast<const std::byte*>(kMasks) + kMaxValueBytes - size;
  const uint64_t low = load_unaligned<uint64_t>(bytes) & load_unaligned<uint64_t>(mask);
  const uint64_t high = load_unaligned<uint64_t>(bytes + 8) & load_unaligned<uint64_t>(mask + 8);
  return _mm_crc32_u64(_mm_crc32_u64(0, low), high) % kHashTableSize;
}

// Returns the start and the end of the run of set bits around bit kBackwardBytes.
RS_AVX2_INLINE std::pair<int64_t, int64_t> find_match_in_window(uint64_t equal_bits) {
  constexpr uint64_t kBackwardMask = (1 << kBackwardBytes) - 1;
  return {64 - _lzcnt_u64(~equal_bits & kBackwardMask),
          _tzcnt_u64(~(equal_bits | kBackwardMask) | uint64_t{1} << kWindowBytes)};
}

}  // namespace rangesort::compression
