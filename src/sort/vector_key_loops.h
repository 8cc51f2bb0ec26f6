// Implements VectorKey from the operations of one instruction set. As for vector_quicksort.h, the
// including file defines RS_VECTOR and RS_VECTOR_INLINE. A `Key` is small, and has:
//   Vector, kGroupEntryBits           the entries of a group have at most this many bits
//   record_size
//   load_bytes(record)                a Vector with the key's bytes, and perhaps others
//   convert_to_words(bytes)           the first WordMasks of the key's bits in such a Vector
//   select_bits(words, end_bit, capacity_bits)
//                                     an Extractor of the first `capacity_bits` of `words`, for the
//                                     bits of an entry below `end_bit`. It is trivially copyable,
//                                     and with all bytes 0 it has no bits.
//   extract_prefix(extractor, record)
//   load_key(record), compare_lanes(key, other_key)    see KeyOrder
//   has_same_bits(extractor, other), is_zero(vector), count_bits(vector)
//   sort_entries(entries, temporary)
#pragma once

#include <bit>
#include <cstring>

#include "sort/vector_key.h"

namespace rangesort::sort {

// Two numbers that compare as two keys do.
struct KeyOrder {
  uint64_t left;
  uint64_t right;
};

// Each loop copies the key, so that it need not reload it after a store.
template <typename Key>
class VectorKeyLoops final : public VectorKey {
 public:
  explicit VectorKeyLoops(const Key& key) : key_(key) {}

  RS_VECTOR BitSelection select_bits(const WordMasks& varying_bits,
                                     int capacity_bits) const override {
    const Extractor extractor = key_.select_bits(load_words(varying_bits), 64, capacity_bits);
    static_assert(sizeof extractor <= sizeof(BitSelection));
    BitSelection selection{};
    std::memcpy(selection.data(), &extractor, sizeof extractor);
    return selection;
  }

  RS_VECTOR bool write_entries(std::span<uint64_t> entries, const SliceRows& slice_rows,
                               const BitSelection& selection, const std::byte* reference_record,
                               WordMasks& varying_bits) const override {
    const Key key = key_;
    const SliceRows rows = slice_rows;
    Extractor extractor;
    std::memcpy(&extractor, selection.data(), sizeof extractor);
    const Vector reference = key.load_bytes(reference_record);
    Vector differences{};
    for (size_t row = 0; row < entries.size(); ++row) {
      const std::byte* const record = rows.get_record_and_prefetch(row);
      differences |= key.load_bytes(record) ^ reference;
      entries[row] = key.extract_prefix(extractor, record) | (rows.first_index + row);
    }
    const Vector previous_words = load_words(varying_bits);
    const Vector words = previous_words | key.convert_to_words(differences);
    std::memcpy(varying_bits.data(), &words, sizeof words);
    return !Key::is_zero(words ^ previous_words);
  }

  RS_VECTOR bool sort_group(std::span<uint64_t> entries, uint64_t* temporary,
                            const RecordLocator& locator) const override {
    const bool is_final = locator.has_one_slice()
                              ? write_group_entries(entries, OneSliceLocator(locator))
                              : write_group_entries(entries, locator);
    Key::sort_entries(entries, temporary);
    return is_final;
  }

  RS_VECTOR size_t find_inversion_offset(std::span<const std::byte> records) const override {
    if (records.empty()) return 0;
    const Key key = key_;
    Vector previous = key.load_key(records.data());
    size_t offset = key.record_size;
    for (; offset < records.size(); offset += key.record_size) {
      const Vector current = key.load_key(&records[offset]);
      const KeyOrder order = Key::compare_lanes(current, previous);
      if (order.left < order.right) break;
      previous = current;
    }
    return offset;
  }

  RS_VECTOR void compare_keys(std::span<const std::byte* const> records,
                              const std::byte* other_record, int* orders) const override {
    const Key key = key_;
    const Vector other_key = key.load_key(other_record);
    for (const std::byte* const record : records) {
      const KeyOrder order = Key::compare_lanes(key.load_key(record), other_key);
      *orders++ = int{order.left > order.right} - int{order.left < order.right};
    }
  }

 private:
  using Vector = typename Key::Vector;
  using Extractor = typename Key::Extractor;

  RS_VECTOR_INLINE static Vector load_words(const WordMasks& masks) {
    Vector words;
    std::memcpy(&words, masks.data(), sizeof words);
    return words;
  }

  // As sort_group, without the sort.
  template <typename Locator>
  RS_VECTOR_INLINE bool write_group_entries(std::span<uint64_t> entries,
                                            const Locator locator) const {
    const Key key = key_;
    const int capacity_bits =
        Key::kGroupEntryBits - static_cast<int>(std::bit_width(locator.index_mask));
    const Vector reference = key.load_bytes(locator.get_record(entries.back()));
    Vector differences{};
    const size_t stride = (entries.size() - 1) / kMaxGroupSampleCount + 1;
    for (size_t index = 0; index < entries.size(); index += stride) {
      differences |= key.load_bytes(locator.get_record(entries[index])) ^ reference;
    }
    Extractor extractor =
        key.select_bits(key.convert_to_words(differences), Key::kGroupEntryBits, capacity_bits);
    if (stride == 1) {
      for (uint64_t& entry : entries) {
        entry =
            key.extract_prefix(extractor, locator.get_record(entry)) | (entry & locator.index_mask);
      }
    }
    for (bool is_exact = stride == 1; !is_exact;) {
      for (size_t index = 0; index < entries.size(); ++index) {
        if (index + kPrefetchDistance < entries.size()) {
          prefetch_record(locator.get_record(entries[index + kPrefetchDistance]),
                          locator.record_size);
        }
        const std::byte* const record = locator.get_record(entries[index]);
        differences |= key.load_bytes(record) ^ reference;
        entries[index] =
            key.extract_prefix(extractor, record) | (entries[index] & locator.index_mask);
      }
      const Extractor exact =
          key.select_bits(key.convert_to_words(differences), Key::kGroupEntryBits, capacity_bits);
      is_exact = Key::has_same_bits(exact, extractor);
      extractor = exact;
    }
    return Key::count_bits(key.convert_to_words(differences)) <= capacity_bits;
  }

  const Key key_;
};

}  // namespace rangesort::sort
