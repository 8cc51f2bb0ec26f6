#include "sort/contiguous_key.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/avx2.h"
#include "sort/vector_sort.h"

namespace rangesort::sort {
namespace {

using BitSelection = ContiguousKey::BitSelection;
constexpr size_t kLoadBytes = ContiguousKey::kLoadBytes;
constexpr size_t kWordCount = ContiguousKey::kWordCount;

RS_AVX2_INLINE __m256i load_bytes(const void* bytes) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(bytes));
}

RS_AVX2_INLINE void store_bytes(void* bytes, __m256i vector) {
  _mm256_storeu_si256(static_cast<__m256i*>(bytes), vector);
}

// Converts between bytes and big-endian words.
RS_AVX2_INLINE __m256i reverse_word_bytes(__m256i vector) {
  constexpr int64_t kLow = 0x0001'0203'0405'0607;
  constexpr int64_t kHigh = 0x0809'0a0b'0c0d'0e0f;
  return _mm256_shuffle_epi8(vector, __m256i{kLow, kHigh, kLow, kHigh});
}

RS_AVX2_INLINE uint64_t extract_prefix(const void* bytes, const BitSelection& selection) {
  uint64_t prefix = selection.inverted_bits;
#pragma GCC unroll 4
  for (size_t word = 0; word < kWordCount; ++word) {
    const uint64_t value =
        KeyWord::load_big_endian(static_cast<const std::byte*>(bytes) + 8 * word);
    prefix ^= _pext_u64(value, selection.masks[word]) << selection.shifts[word];
  }
  return prefix;
}

// Selects up to `capacity_bits` of `varying_bytes` for the bits of an entry below `end_bit`.
// Subtracts the number of all varying bits from `capacity_bits`.
RS_AVX2_INLINE BitSelection select_loaded_bits(__m256i varying_bytes, const uint8_t* xor_masks,
                                               int end_bit, int& capacity_bits) {
  BitSelection selection;
  const __m256i words = reverse_word_bytes(varying_bytes);
#pragma GCC unroll 4
  for (size_t word = 0; word < kWordCount; ++word) {
    const auto mask = static_cast<uint64_t>(words[word]);
    const int varying_count = __builtin_popcountll(mask);
    const int count = std::clamp(capacity_bits, 0, varying_count);
    capacity_bits -= varying_count;
    end_bit -= count;
    selection.masks[word] = _pdep_u64(~_bzhi_u64(UINT64_MAX, varying_count - count), mask);
    selection.shifts[word] = end_bit % 64;
  }
  selection.inverted_bits = extract_prefix(xor_masks, selection);
  return selection;
}

}  // namespace

std::optional<ContiguousKey> ContiguousKey::create(const RecordLayout& layout) {
  const std::vector<KeyByte>& bytes = layout.get_key_bytes();
  if (!has_avx2() || bytes.size() > kLoadBytes || layout.get_record_size() < kLoadBytes) {
    return std::nullopt;
  }
  ContiguousKey key;
  const size_t key_offset = bytes.front().record_offset;
  key.record_size_ = layout.get_record_size();
  key.load_offset_ = std::min(key_offset, key.record_size_ - kLoadBytes);
  key.first_key_lane_ = key_offset - key.load_offset_;
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (bytes[index].record_offset != key_offset + index) return std::nullopt;
    key.key_masks_[key.first_key_lane_ + index] = 0xff;
    key.xor_masks_[key.first_key_lane_ + index] = bytes[index].xor_mask;
  }
  return key;
}

RS_AVX2 BitSelection ContiguousKey::select_bits(const WordMasks& varying_bits,
                                                int capacity_bits) const {
  std::array<uint8_t, 2 * kLoadBytes> lanes{};
  store_bytes(&lanes[first_key_lane_], reverse_word_bytes(load_bytes(varying_bits.data())));
  return select_loaded_bits(load_bytes(lanes.data()), xor_masks_.data(), 64, capacity_bits);
}

RS_AVX2 bool ContiguousKey::write_entries(std::span<uint64_t> entries, SliceRows rows,
                                          const BitSelection& selected_bits,
                                          const std::byte* reference_record,
                                          WordMasks& varying_bits) const {
  const BitSelection selection = selected_bits;  // A store of an entry cannot modify the copy.
  const size_t load_offset = load_offset_;
  const __m256i reference = load_bytes(reference_record + load_offset);
  __m256i differences{};
  for (size_t row = 0; row < entries.size(); ++row) {
    const std::byte* const bytes = rows.get_record_and_prefetch(row) + load_offset;
    differences |= load_bytes(bytes) ^ reference;
    entries[row] = extract_prefix(bytes, selection) | (rows.first_index + row);
  }
  differences &= load_bytes(key_masks_.data());
  if (first_key_lane_ > 0) {
    std::array<uint8_t, 2 * kLoadBytes> lanes{};
    store_bytes(lanes.data(), differences);
    differences = load_bytes(&lanes[first_key_lane_]);
  }
  const __m256i previous_words = load_bytes(varying_bits.data());
  const __m256i words = reverse_word_bytes(differences);
  store_bytes(varying_bits.data(), previous_words | words);
  return _mm256_testc_si256(previous_words, words) == 0;
}

template <typename Locator>
RS_AVX2_INLINE bool ContiguousKey::write_group_entries(std::span<uint64_t> entries,
                                                       const Locator locator) const {
  const size_t load_offset = load_offset_;
  const __m256i reference = load_bytes(locator.get_record(entries.back()) + load_offset);
  __m256i differences{};
  const size_t stride = (entries.size() - 1) / kMaxGroupSampleCount + 1;
  for (size_t index = 0; index < entries.size(); index += stride) {
    differences |= load_bytes(locator.get_record(entries[index]) + load_offset) ^ reference;
  }
  int free_bits = 0;
  for (std::optional<BitSelection> written;;) {
    free_bits = kNarrowEntryBits - static_cast<int>(std::bit_width(locator.index_mask));
    const BitSelection selection =
        select_loaded_bits(differences & load_bytes(key_masks_.data()), xor_masks_.data(),
                           kNarrowEntryBits, free_bits);
    if (stride == 1) {
      for (uint64_t& entry : entries) {
        entry = extract_prefix(locator.get_record(entry) + load_offset, selection) |
                (entry & locator.index_mask);
      }
      break;
    }
    if (std::exchange(written, selection) == selection) break;
    for (size_t index = 0; index < entries.size(); ++index) {
      if (index + kPrefetchDistance < entries.size()) {
        prefetch_record(locator.get_record(entries[index + kPrefetchDistance]),
                        locator.record_size);
      }
      const std::byte* const bytes = locator.get_record(entries[index]) + load_offset;
      differences |= load_bytes(bytes) ^ reference;
      entries[index] = extract_prefix(bytes, selection) | (entries[index] & locator.index_mask);
    }
  }
  return free_bits >= 0;
}

RS_AVX2 bool ContiguousKey::sort_group(std::span<uint64_t> entries, uint64_t* temporary,
                                       RecordLocator locator) const {
  const bool is_final = locator.has_one_slice()
                            ? write_group_entries(entries, OneSliceLocator(locator))
                            : write_group_entries(entries, locator);
  sort_entries_with_avx2(entries, temporary, (uint64_t{1} << kNarrowEntryBits) - 1);
  return is_final;
}

RS_AVX2 size_t ContiguousKey::find_inversion_offset(std::span<const std::byte> records) const {
  const __m256i key_masks = load_bytes(key_masks_.data());
  // AVX2 compares only signed bytes.
  const __m256i signs = _mm256_set1_epi8(INT8_MIN);
  const __m256i xor_masks = load_bytes(xor_masks_.data()) ^ signs;
  const size_t record_size = record_size_;
  __m256i previous = signs;
  size_t offset = 0;
  for (; offset < records.size(); offset += record_size) {
    const __m256i current = (load_bytes(&records[offset + load_offset_]) & key_masks) ^ xor_masks;
    const uint32_t smaller_lanes = _mm256_movemask_epi8(_mm256_cmpgt_epi8(previous, current));
    const uint32_t larger_lanes = _mm256_movemask_epi8(_mm256_cmpgt_epi8(current, previous));
    if ((smaller_lanes & (larger_lanes - 1)) != 0) break;
    previous = current;
  }
  return offset;
}

}  // namespace rangesort::sort
