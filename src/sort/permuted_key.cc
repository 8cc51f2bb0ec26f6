#include "sort/permuted_key.h"

#include <algorithm>
#include <bit>

#include "base/avx512.h"
#include "sort/vector_sort.h"

namespace rangesort::sort {
namespace {

constexpr size_t kVectorBytes = 64;

struct PrefixExtractor {
  __m512i source_lanes;
  __m512i source_bits;
  uint64_t inverted_bits;

  RS_AVX512_INLINE uint64_t extract_prefix(__m512i bytes) const {
    return _mm512_test_epi8_mask(_mm512_permutexvar_epi8(source_lanes, bytes), source_bits) ^
           inverted_bits;
  }
  RS_AVX512_INLINE bool has_same_bits(const PrefixExtractor& other) const {
    return _mm512_cmpneq_epi8_mask(source_lanes, other.source_lanes) == 0 &&
           _mm512_cmpneq_epi8_mask(source_bits, other.source_bits) == 0;
  }
};

RS_AVX512_INLINE __m512i add_differences(__m512i differences, __m512i bytes, __m512i reference) {
  return _mm512_ternarylogic_epi64(differences, bytes, reference, 0xf6);
}

RS_AVX512_INLINE bool is_below(__m512i key, __m512i other_key) {
  return _mm512_cmplt_epu8_mask(key, other_key) > _mm512_cmpgt_epu8_mask(key, other_key);
}

}  // namespace

// The members of a PermutedKey, which a loop need not reload after its stores.
struct PermutedKey::Registers {
  RS_AVX512_INLINE explicit Registers(const PermutedKey& key)
      : source_lanes(load_vector(key.source_lanes_.data())),
        xor_masks(load_vector(key.xor_masks_.data())),
        load_offset(key.load_offset_),
        load_mask(key.load_mask_),
        key_lanes(key.key_lanes_) {}

  RS_AVX512_INLINE __m512i load_bytes(const std::byte* record) const {
    return _mm512_maskz_loadu_epi8(load_mask, record + load_offset);
  }
  RS_AVX512_INLINE __m512i order_bytes(__m512i bytes) const {
    return _mm512_maskz_permutexvar_epi8(key_lanes, source_lanes, bytes);
  }
  RS_AVX512_INLINE __m512i load_key(const std::byte* record) const {
    return order_bytes(load_bytes(record)) ^ xor_masks;
  }
  // Returns the WordMasks of loaded bytes.
  RS_AVX512_INLINE __m512i convert_to_words(__m512i bytes) const {
    return _mm512_permutexvar_epi64(__m512i(U64x8{7, 6, 5, 4, 3, 2, 1, 0}), order_bytes(bytes));
  }

  RS_AVX512_INLINE PrefixExtractor select_bits(__m512i varying_words, int capacity_bits) const {
    WordMasks masks;
    store_vector(masks.data(), varying_words);
    __m512i bit_indexes = _mm512_setzero_si512();  // In their words.
    __m512i word_lanes = _mm512_setzero_si512();   // The first of each bit's word.
    uint64_t used_bits = 0;
    int shift = 64;
    for (uint32_t words = _mm512_test_epi64_mask(varying_words, varying_words);
         words != 0 && capacity_bits > 0; words &= words - 1) {
      const int word = std::countr_zero(words);
      const auto varying_count = static_cast<int>(_mm_popcnt_u64(masks[word]));
      const int count = std::min(varying_count, capacity_bits);
      const uint64_t mask = _pdep_u64(UINT64_MAX << (varying_count - count), masks[word]);
      capacity_bits -= count;
      shift -= count;
      const uint64_t target_bits = make_mask(count) << shift;
      used_bits |= target_bits;
      bit_indexes = _mm512_mask_expand_epi8(bit_indexes, target_bits,
                                            _mm512_maskz_compress_epi8(mask, make_byte_indexes()));
      word_lanes = _mm512_mask_set1_epi8(word_lanes, target_bits, static_cast<char>(56 - 8 * word));
    }
    const __m512i lanes = word_lanes | (_mm512_srli_epi16(bit_indexes, 3) & _mm512_set1_epi8(7));
    const __m512i bits = _mm512_maskz_permutexvar_epi8(
        used_bits, bit_indexes, _mm512_set1_epi64(static_cast<int64_t>(0x8040'2010'0804'0201)));
    return {_mm512_permutexvar_epi8(lanes, source_lanes), bits,
            _mm512_test_epi8_mask(_mm512_permutexvar_epi8(lanes, xor_masks), bits)};
  }

  __m512i source_lanes;
  __m512i xor_masks;
  size_t load_offset;
  uint64_t load_mask;
  uint64_t key_lanes;
};

std::optional<PermutedKey> PermutedKey::create(const RecordLayout& layout) {
  const std::vector<KeyByte>& bytes = layout.get_key_bytes();
  const auto [first, last] = std::ranges::minmax(bytes, {}, &KeyByte::record_offset);
  if (!has_avx512() || bytes.size() > kVectorBytes ||
      last.record_offset >= first.record_offset + kVectorBytes) {
    return std::nullopt;
  }
  PermutedKey key;
  key.record_size_ = layout.get_record_size();
  key.load_offset_ = first.record_offset;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const size_t lane = kVectorBytes - 1 - index;
    key.source_lanes_[lane] = bytes[index].record_offset - first.record_offset;
    key.xor_masks_[lane] = bytes[index].xor_mask;
    key.key_lanes_ |= uint64_t{1} << lane;
    key.load_mask_ |= uint64_t{1} << key.source_lanes_[lane];
  }
  return key;
}

RS_AVX512 PermutedKey::BitSelection PermutedKey::select_bits(const WordMasks& varying_bits,
                                                             int capacity_bits) const {
  const PrefixExtractor extractor =
      Registers(*this).select_bits(load_vector(varying_bits.data()), capacity_bits);
  BitSelection selection{.inverted_bits = extractor.inverted_bits};
  store_vector(selection.source_lanes.data(), extractor.source_lanes);
  store_vector(selection.source_bits.data(), extractor.source_bits);
  return selection;
}

RS_AVX512 bool PermutedKey::write_entries(std::span<uint64_t> entries, SliceRows rows,
                                          const BitSelection& selection,
                                          const std::byte* reference_record,
                                          WordMasks& varying_bits) const {
  const Registers key(*this);
  const PrefixExtractor extractor = {load_vector(selection.source_lanes.data()),
                                     load_vector(selection.source_bits.data()),
                                     selection.inverted_bits};
  const __m512i reference = key.load_bytes(reference_record);
  __m512i differences = _mm512_setzero_si512();
  for (size_t row = 0; row < entries.size(); ++row) {
    const __m512i bytes = key.load_bytes(rows.get_record_and_prefetch(row));
    differences = add_differences(differences, bytes, reference);
    entries[row] = extractor.extract_prefix(bytes) | (rows.first_index + row);
  }
  const __m512i previous_words = load_vector(varying_bits.data());
  const __m512i words = previous_words | key.convert_to_words(differences);
  store_vector(varying_bits.data(), words);
  return _mm512_cmpneq_epi64_mask(words, previous_words) != 0;
}

RS_AVX512 bool PermutedKey::sort_group(std::span<uint64_t> entries, uint64_t* temporary,
                                       RecordLocator locator) const {
  const Registers key(*this);
  const int capacity_bits = std::countl_zero(locator.index_mask);
  const __m512i reference = key.load_bytes(locator.get_record(entries.back()));
  __m512i differences = _mm512_setzero_si512();
  const size_t stride = (entries.size() - 1) / kMaxGroupSampleCount + 1;
  for (size_t index = 0; index < entries.size(); index += stride) {
    const __m512i bytes = key.load_bytes(locator.get_record(entries[index]));
    differences = add_differences(differences, bytes, reference);
  }
  PrefixExtractor extractor = key.select_bits(key.convert_to_words(differences), capacity_bits);
  while (true) {
    for (size_t index = 0; index < entries.size(); ++index) {
      if (index + kPrefetchDistance < entries.size()) {
        locator.prefetch_entry(entries[index + kPrefetchDistance]);
      }
      const __m512i bytes = key.load_bytes(locator.get_record(entries[index]));
      differences = add_differences(differences, bytes, reference);
      entries[index] = extractor.extract_prefix(bytes) | (entries[index] & locator.index_mask);
    }
    if (stride == 1) break;
    const PrefixExtractor exact = key.select_bits(key.convert_to_words(differences), capacity_bits);
    if (exact.has_same_bits(extractor)) break;
    extractor = exact;
  }
  sort_entries_with_avx512(entries, temporary);
  return _mm512_reduce_add_epi64(_mm512_popcnt_epi64(key.order_bytes(differences))) <=
         capacity_bits;
}

RS_AVX512 size_t PermutedKey::find_inversion_offset(std::span<const std::byte> records) const {
  const Registers key(*this);
  __m512i previous = _mm512_setzero_si512();
  size_t offset = 0;
  for (; offset < records.size(); offset += record_size_) {
    const __m512i current = key.load_key(&records[offset]);
    if (is_below(current, previous)) break;
    previous = current;
  }
  return offset;
}

}  // namespace rangesort::sort
