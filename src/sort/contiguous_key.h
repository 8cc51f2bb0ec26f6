#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "sort/record_layout.h"

namespace rangesort::sort {

// Compares keys that are at most 32 consecutive bytes of a record, without a branch. A loop over
// words is mispredicted whenever the first difference moves to another word.
class ContiguousKey {
 public:
  // Returns nothing if the key has another form or the record is shorter than 32 bytes.
  static std::optional<ContiguousKey> create(const RecordLayout& layout) {
    const std::vector<KeyByte>& bytes = layout.get_key_bytes();
    if (bytes.size() > kLoadBytes || layout.get_record_size() < kLoadBytes) return std::nullopt;
    ContiguousKey key;
    key.key_offset_ = bytes.front().record_offset;
    key.load_offset_ = std::min(key.key_offset_, layout.get_record_size() - kLoadBytes);
    key.last_byte_bit_ = uint32_t{1} << (bytes.size() - 1);
    for (size_t index = 0; index < bytes.size(); ++index) {
      if (bytes[index].record_offset != key.key_offset_ + index) return std::nullopt;
      key.xor_masks_[index] = std::byte{bytes[index].xor_mask};
    }
    return key;
  }

  bool has_smaller_key(const std::byte* record, const std::byte* other_record) const {
    const uint32_t index = find_deciding_byte(record, other_record);
    return (record[key_offset_ + index] ^ xor_masks_[index]) <
           (other_record[key_offset_ + index] ^ xor_masks_[index]);
  }

 private:
  static constexpr uint32_t kLoadBytes = 32;

  ContiguousKey() = default;

  // Returns the index of the first key byte that differs, or that of the last one if none does.
  uint32_t find_deciding_byte(const std::byte* left, const std::byte* right) const {
    const auto compare_half = [&](size_t offset) -> uint32_t {
      return _mm_movemask_epi8(
          _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(left + offset)),
                         _mm_loadu_si128(reinterpret_cast<const __m128i*>(right + offset))));
    };
    const uint32_t equal_bits = compare_half(load_offset_) | compare_half(load_offset_ + 16) << 16;
    return __builtin_ctz(~equal_bits >> (key_offset_ - load_offset_) | last_byte_bit_);
  }

  uint32_t key_offset_ = 0;
  uint32_t load_offset_ = 0;
  uint32_t last_byte_bit_ = 0;
  std::array<std::byte, kLoadBytes> xor_masks_{};
};

}  // namespace rangesort::sort
