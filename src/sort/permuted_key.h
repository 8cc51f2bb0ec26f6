// The VectorKey of AVX-512, for keys that one load covers. A byte permutation then gives the
// normalized key, or any 64 of its bits, whatever its fields are.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "sort/key_prefix.h"
#include "sort/record_layout.h"
#include "sort/record_locator.h"

namespace rangesort::sort {

class PermutedKey {
 public:
  using Lanes = std::array<uint8_t, 64>;

  // For each bit of a prefix, the lane of the loaded bytes and the bit in it.
  struct BitSelection {
    Lanes source_lanes{};
    Lanes source_bits{};
    uint64_t inverted_bits = 0;
  };

  // Returns nothing without AVX-512, or if the key spans or has more than 64 bytes.
  static std::optional<PermutedKey> create(const RecordLayout& layout);

  BitSelection select_bits(const WordMasks& varying_bits, int capacity_bits) const;
  bool write_entries(std::span<uint64_t> entries, SliceRows rows, const BitSelection& selection,
                     const std::byte* reference_record, WordMasks& varying_bits) const;
  bool sort_group(std::span<uint64_t> entries, uint64_t* temporary, RecordLocator locator) const;
  size_t find_inversion_offset(std::span<const std::byte> records) const;

 private:
  struct Registers;

  PermutedKey() = default;

  size_t record_size_ = 0;
  size_t load_offset_ = 0;
  uint64_t load_mask_ = 0;
  // Byte i of the normalized key is in lane 63 - i. Masks of lanes then compare as the keys do, and
  // word i of the key is the 64-bit lane 7 - i.
  uint64_t key_lanes_ = 0;
  Lanes source_lanes_{};
  Lanes xor_masks_{};
};

}  // namespace rangesort::sort
