// The sorter's loops over records, and the order check, for keys that one AVX-512 load covers. A
// byte permutation then gives the normalized key, or any 64 of its bits, whatever its fields are.
// Measurements: journal/vector-sort.md.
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

class VectorKey {
 public:
  using Lanes = std::array<uint8_t, 64>;

  // For each bit of a prefix, the lane of the loaded bytes and the bit in it.
  struct BitSelection {
    Lanes source_lanes{};
    Lanes source_bits{};
    uint64_t inverted_bits = 0;
  };

  // Returns nothing without AVX-512, or if the key spans or has more than 64 bytes.
  static std::optional<VectorKey> create(const RecordLayout& layout);

  // Selects the first `capacity_bits` of `varying_bits`, as select_prefix_bits does.
  BitSelection select_bits(const WordMasks& varying_bits, int capacity_bits) const;

  // Writes the entries of `rows`, and adds the bits that differ from `reference_record` to
  // `varying_bits`. Returns whether any of them is new.
  bool write_entries(std::span<uint64_t> entries, SliceRows rows, const BitSelection& selection,
                     const std::byte* reference_record, WordMasks& varying_bits) const;

  // Sorts `entries`, which are in index order, by new prefixes of the bits that vary among them.
  // Returns whether all such bits fit, so that equal prefixes are equal keys.
  bool sort_group(std::span<uint64_t> entries, uint64_t* temporary, RecordLocator locator) const;

  // Returns the offset of the first record whose key is below its predecessor's, or else the size.
  size_t find_inversion_offset(std::span<const std::byte> records) const;

 private:
  struct Registers;

  VectorKey() = default;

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
