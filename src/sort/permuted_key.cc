// The VectorKey of AVX-512, for keys that one load covers. A byte permutation then gives the
// normalized key, or any 64 of its bits, whatever its fields are.
#include <algorithm>
#include <bit>

#include "base/avx512.h"
#include "sort/vector_sort.h"

#define RS_VECTOR RS_AVX512
#define RS_VECTOR_INLINE RS_AVX512_INLINE
#include "sort/vector_key_loops.h"

namespace rangesort::sort {
namespace {

constexpr size_t kVectorBytes = 64;

struct PermutedKey {
  using Vector = __m512i;
  static constexpr int kGroupEntryBits = 64;

  // For each bit of a prefix, the lane of the loaded bytes and the bit in it.
  struct Extractor {
    Vector source_lanes;
    Vector source_bits;
    uint64_t inverted_bits;
  };

  RS_AVX512_INLINE Vector load_bytes(const std::byte* record) const {
    return _mm512_maskz_loadu_epi8(load_mask, record + load_offset);
  }
  RS_AVX512_INLINE Vector order_bytes(Vector bytes) const {
    return _mm512_maskz_permutexvar_epi8(key_lanes, load_vector(source_lanes.data()), bytes);
  }
  RS_AVX512_INLINE Vector convert_to_words(Vector bytes) const {
    return _mm512_permutexvar_epi64(Vector(U64x8{7, 6, 5, 4, 3, 2, 1, 0}), order_bytes(bytes));
  }

  RS_AVX512_INLINE Extractor select_bits(Vector varying_words, int end_bit,
                                         int capacity_bits) const {
    WordMasks masks;
    store_vector(masks.data(), varying_words);
    __m512i bit_indexes = _mm512_setzero_si512();  // In their words.
    __m512i word_lanes = _mm512_setzero_si512();   // The first of each bit's word.
    uint64_t used_bits = 0;
    for (uint32_t words = _mm512_test_epi64_mask(varying_words, varying_words);
         words != 0 && capacity_bits > 0; words &= words - 1) {
      const int word = std::countr_zero(words);
      const auto varying_count = static_cast<int>(_mm_popcnt_u64(masks[word]));
      const int count = std::min(varying_count, capacity_bits);
      const uint64_t mask = _pdep_u64(UINT64_MAX << (varying_count - count), masks[word]);
      capacity_bits -= count;
      end_bit -= count;
      const uint64_t target_bits = make_mask(count) << end_bit;
      used_bits |= target_bits;
      bit_indexes = _mm512_mask_expand_epi8(bit_indexes, target_bits,
                                            _mm512_maskz_compress_epi8(mask, make_byte_indexes()));
      word_lanes = _mm512_mask_set1_epi8(word_lanes, target_bits, static_cast<char>(56 - 8 * word));
    }
    const __m512i lanes = word_lanes | (_mm512_srli_epi16(bit_indexes, 3) & _mm512_set1_epi8(7));
    const __m512i bits = _mm512_maskz_permutexvar_epi8(
        used_bits, bit_indexes, _mm512_set1_epi64(static_cast<int64_t>(0x8040'2010'0804'0201)));
    return {
        _mm512_permutexvar_epi8(lanes, load_vector(source_lanes.data())), bits,
        _mm512_test_epi8_mask(_mm512_permutexvar_epi8(lanes, load_vector(xor_masks.data())), bits)};
  }

  RS_AVX512_INLINE uint64_t extract_prefix(const Extractor& extractor,
                                           const std::byte* record) const {
    return _mm512_test_epi8_mask(
               _mm512_permutexvar_epi8(extractor.source_lanes, load_bytes(record)),
               extractor.source_bits) ^
           extractor.inverted_bits;
  }

  RS_AVX512_INLINE Vector load_key(const std::byte* record) const {
    return order_bytes(load_bytes(record)) ^ load_vector(xor_masks.data());
  }
  RS_AVX512_INLINE static KeyOrder compare_lanes(Vector key, Vector other_key) {
    return {_mm512_cmpgt_epu8_mask(key, other_key), _mm512_cmplt_epu8_mask(key, other_key)};
  }

  RS_AVX512_INLINE static bool has_same_bits(const Extractor& left, const Extractor& right) {
    return is_zero((left.source_lanes ^ right.source_lanes) |
                   (left.source_bits ^ right.source_bits));
  }
  RS_AVX512_INLINE static bool is_zero(Vector bits) {
    return _mm512_test_epi64_mask(bits, bits) == 0;
  }
  RS_AVX512_INLINE static int count_bits(Vector bits) {
    return static_cast<int>(_mm512_reduce_add_epi64(_mm512_popcnt_epi64(bits)));
  }
  static void sort_entries(std::span<uint64_t> entries, uint64_t* temporary) {
    sort_entries_with_avx512(entries, temporary);
  }

  size_t record_size = 0;
  size_t load_offset = 0;
  uint64_t load_mask = 0;
  // Byte i of the normalized key is in lane 63 - i. Masks of lanes then compare as the keys do, and
  // word i of the key is the 64-bit lane 7 - i.
  uint64_t key_lanes = 0;
  std::array<uint8_t, kVectorBytes> source_lanes{};
  std::array<uint8_t, kVectorBytes> xor_masks{};
};

}  // namespace

std::shared_ptr<const VectorKey> VectorKey::create_permuted(const RecordLayout& layout) {
  const std::vector<KeyByte>& bytes = layout.get_key_bytes();
  const auto [first, last] = std::ranges::minmax(bytes, {}, &KeyByte::record_offset);
  if (!has_avx512() || bytes.size() > kVectorBytes ||
      last.record_offset >= first.record_offset + kVectorBytes) {
    return nullptr;
  }
  PermutedKey key;
  key.record_size = layout.get_record_size();
  key.load_offset = first.record_offset;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const size_t lane = kVectorBytes - 1 - index;
    key.source_lanes[lane] = bytes[index].record_offset - first.record_offset;
    key.xor_masks[lane] = bytes[index].xor_mask;
    key.key_lanes |= uint64_t{1} << lane;
    key.load_mask |= uint64_t{1} << key.source_lanes[lane];
  }
  return std::make_shared<VectorKeyLoops<PermutedKey>>(key);
}

}  // namespace rangesort::sort
