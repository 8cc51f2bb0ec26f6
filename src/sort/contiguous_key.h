// The VectorKey of AVX2, for keys that are at most 32 consecutive bytes of a record. One vector
// finds the bits that vary, and each of its four words gives its part of a prefix.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/avx2.h"
#include "sort/key_prefix.h"
#include "sort/record_layout.h"
#include "sort/record_locator.h"

namespace rangesort::sort {

class ContiguousKey {
 public:
  static constexpr size_t kLoadBytes = 32;
  static constexpr size_t kWordCount = kLoadBytes / sizeof(uint64_t);

  // For each big-endian word of the loaded bytes, its selected bits and their position in an entry.
  struct BitSelection {
    std::array<uint64_t, kWordCount> masks{};
    std::array<uint64_t, kWordCount> shifts{};
    uint64_t inverted_bits = 0;

    bool operator==(const BitSelection&) const = default;
  };

  // Returns nothing without AVX2, if the key has another form, or if the record is shorter than
  // kLoadBytes.
  static std::optional<ContiguousKey> create(const RecordLayout& layout);

  BitSelection select_bits(const WordMasks& varying_bits, int capacity_bits) const;
  bool write_entries(std::span<uint64_t> entries, SliceRows rows, const BitSelection& selection,
                     const std::byte* reference_record, WordMasks& varying_bits) const;
  bool sort_group(std::span<uint64_t> entries, uint64_t* temporary, RecordLocator locator) const;
  size_t find_inversion_offset(std::span<const std::byte> records) const;

 private:
  using LoadedBytes = std::array<uint8_t, kLoadBytes>;

  ContiguousKey() = default;

  // As sort_group, without the sort.
  template <typename Locator>
  RS_AVX2_INLINE bool write_group_entries(std::span<uint64_t> entries, Locator locator) const;

  size_t record_size_ = 0;
  size_t load_offset_ = 0;
  size_t first_key_lane_ = 0;  // Positive if a load from the key's start would exceed the record.
  LoadedBytes key_masks_{};    // All bits of the key's bytes.
  LoadedBytes xor_masks_{};
};

}  // namespace rangesort::sort
