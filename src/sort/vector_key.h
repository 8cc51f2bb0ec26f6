// The sorter's loops over records, and the order check, for keys that one vector load covers.
// Measurements: journal/vector-sort.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include "sort/contiguous_key.h"
#include "sort/permuted_key.h"

namespace rangesort::sort {

class VectorKey {
 public:
  // Initially of no bits. Only the member of the key's implementation is used.
  struct BitSelection : PermutedKey::BitSelection, ContiguousKey::BitSelection {};

  // Returns the fastest implementation that the key and the processor allow, if any.
  static std::optional<VectorKey> create(const RecordLayout& layout) {
    const std::optional<VectorKey> key = create_as<PermutedKey>(layout);
    return key ? key : create_as<ContiguousKey>(layout);
  }
  template <typename Implementation>
  static std::optional<VectorKey> create_as(const RecordLayout& layout) {
    const std::optional<Implementation> key = Implementation::create(layout);
    return key ? std::optional(VectorKey(*key)) : std::nullopt;
  }

  // Selects the first `capacity_bits` of `varying_bits`, as select_prefix_bits does.
  BitSelection select_bits(const WordMasks& varying_bits, int capacity_bits) const {
    BitSelection selection;
    std::visit(
        [&]<typename Key>(const Key& key) {
          static_cast<typename Key::BitSelection&>(selection) =
              key.select_bits(varying_bits, capacity_bits);
        },
        key_);
    return selection;
  }

  // Writes the entries of `rows`, and adds the bits that differ from `reference_record` to
  // `varying_bits`. Returns whether any of them is new.
  bool write_entries(std::span<uint64_t> entries, SliceRows rows, const BitSelection& selection,
                     const std::byte* reference_record, WordMasks& varying_bits) const {
    return std::visit(
        [&](const auto& key) {
          return key.write_entries(entries, rows, selection, reference_record, varying_bits);
        },
        key_);
  }

  // Sorts `entries`, which are in index order, by new prefixes of the bits that vary among them.
  // Returns whether all such bits fit, so that equal prefixes are equal keys.
  bool sort_group(std::span<uint64_t> entries, uint64_t* temporary, RecordLocator locator) const {
    return std::visit([&](const auto& key) { return key.sort_group(entries, temporary, locator); },
                      key_);
  }

  // Returns the offset of the first record whose key is below its predecessor's, or else the size.
  size_t find_inversion_offset(std::span<const std::byte> records) const {
    return std::visit([&](const auto& key) { return key.find_inversion_offset(records); }, key_);
  }

 private:
  using Variant = std::variant<PermutedKey, ContiguousKey>;

  explicit VectorKey(const Variant& key) : key_(key) {}

  Variant key_;
};

}  // namespace rangesort::sort
