// The sorter's loops over records, and key comparisons, for keys that one vector load covers.
// Measurements: journal/vector-sort.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "sort/key_prefix.h"
#include "sort/record_layout.h"
#include "sort/record_locator.h"

namespace rangesort::sort {

class VectorKey {
 public:
  // The bits of a prefix, in a form of the implementation. Initially there are none.
  using BitSelection = std::array<std::byte, 192>;

  // Returns the fastest implementation that the key and the processor allow, or null.
  static std::shared_ptr<const VectorKey> create(const RecordLayout& layout) {
    if (layout.has_converted_fields()) return nullptr;
    const std::shared_ptr<const VectorKey> key = create_permuted(layout);
    return key ? key : create_contiguous(layout);
  }
  // Returns null without AVX-512, or if the key spans or has more than 64 bytes.
  static std::shared_ptr<const VectorKey> create_permuted(const RecordLayout& layout);
  // Returns null without AVX2, or unless the key is at most 32 consecutive bytes of a record that
  // has at least 32.
  static std::shared_ptr<const VectorKey> create_contiguous(const RecordLayout& layout);

  virtual ~VectorKey() = default;

  // Selects the first `capacity_bits` of `varying_bits`, as select_prefix_bits does.
  virtual BitSelection select_bits(const WordMasks& varying_bits, int capacity_bits) const = 0;

  // Writes the entries of `rows`, and adds the bits that differ from `reference_record` to
  // `varying_bits`. Returns whether any of them is new.
  virtual bool write_entries(std::span<uint64_t> entries, const SliceRows& rows,
                             const BitSelection& selection, const std::byte* reference_record,
                             WordMasks& varying_bits) const = 0;

  // Sorts `entries`, which are in index order, by new prefixes of the bits that vary among them.
  // Returns whether all such bits fit, so that equal prefixes are equal keys.
  virtual bool sort_group(std::span<uint64_t> entries, uint64_t* temporary,
                          const RecordLocator& locator) const = 0;

  // Returns the offset of the first record whose key is below its predecessor's, or else the size.
  virtual size_t find_inversion_offset(std::span<const std::byte> records) const = 0;

  // Sets each of `orders` to -1, 0 or 1, if the key of that one of `records` is below, equal to or
  // above the key of `other_record`.
  virtual void compare_keys(std::span<const std::byte* const> records,
                            const std::byte* other_record, int* orders) const = 0;
};

}  // namespace rangesort::sort
