// The VectorKey of AVX2, for keys that are at most 32 consecutive bytes of a record. One vector
// finds the bits that vary, and each of two or four words gives its part of a prefix.
#include <algorithm>
#include <bit>

#include "base/avx2.h"
#include "sort/vector_sort.h"

#define RS_VECTOR RS_AVX2
#define RS_VECTOR_INLINE RS_AVX2_INLINE
#include "sort/vector_key_loops.h"

namespace rangesort::sort {
namespace {

constexpr size_t kLoadBytes = 32;
constexpr size_t kWordCount = kLoadBytes / sizeof(uint64_t);
constexpr size_t kNarrowWordCount = 2;

RS_AVX2_INLINE __m256i load_lanes(const void* bytes) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(bytes));
}

RS_AVX2_INLINE void store_lanes(void* bytes, __m256i vector) {
  _mm256_storeu_si256(static_cast<__m256i*>(bytes), vector);
}

// Converts between bytes and big-endian words.
RS_AVX2_INLINE __m256i reverse_word_bytes(__m256i vector) {
  constexpr int64_t kLow = 0x0001'0203'0405'0607;
  constexpr int64_t kHigh = 0x0809'0a0b'0c0d'0e0f;
  return _mm256_shuffle_epi8(vector, __m256i{kLow, kHigh, kLow, kHigh});
}

struct ContiguousKey {
  using Vector = __m256i;
  static constexpr int kGroupEntryBits = kNarrowEntryBits;

  // For each big-endian word from `offset` of a record, its selected bits and their position in an
  // entry.
  struct Extractor {
    std::array<uint64_t, kWordCount> masks;
    std::array<uint64_t, kWordCount> shifts;
    uint64_t inverted_bits;
    uint32_t offset;
    bool is_wide;  // Otherwise only the first kNarrowWordCount words are loaded.

    bool operator==(const Extractor&) const = default;

    RS_AVX2_INLINE uint64_t extract_bits(const std::byte* bytes) const {
      uint64_t prefix = inverted_bits;
#pragma GCC unroll 4
      for (size_t word = 0; word < kWordCount; ++word) {
        if (word == kNarrowWordCount && !is_wide) break;
        prefix ^= _pext_u64(KeyWord::load_big_endian(bytes + 8 * word), masks[word])
                  << shifts[word];
      }
      return prefix;
    }
  };

  RS_AVX2_INLINE Vector load_bytes(const std::byte* record) const {
    return load_lanes(record + load_offset);
  }

  RS_AVX2_INLINE Vector convert_to_words(Vector bytes) const {
    bytes &= load_lanes(key_masks.data());
    if (first_key_lane > 0) {
      std::array<uint8_t, 2 * kLoadBytes> lanes{};
      store_lanes(lanes.data(), bytes);
      bytes = load_lanes(&lanes[first_key_lane]);
    }
    return reverse_word_bytes(bytes);
  }

  RS_AVX2_INLINE Extractor select_bits(Vector words, int end_bit, int capacity_bits) const {
    const Vector key_bytes = reverse_word_bytes(words);
    std::array<std::byte, 2 * kLoadBytes> varying_bytes{};  // As loaded.
    store_lanes(&varying_bytes[first_key_lane], key_bytes);
    const uint64_t varying_lanes =
        uint64_t{
            ~static_cast<uint32_t>(_mm256_movemask_epi8(_mm256_cmpeq_epi8(key_bytes, Vector{})))}
        << first_key_lane;
    constexpr size_t kNarrowBytes = kNarrowWordCount * sizeof(uint64_t);
    size_t lane = std::min<size_t>(_tzcnt_u64(varying_lanes), kLoadBytes - kNarrowBytes);
    const auto narrow_bit_count =
        std::popcount(KeyWord::load_big_endian(&varying_bytes[lane])) +
        std::popcount(KeyWord::load_big_endian(&varying_bytes[lane + sizeof(uint64_t)]));
    Extractor extractor{};
    extractor.is_wide =
        narrow_bit_count < capacity_bits && varying_lanes >> (lane + kNarrowBytes) != 0;
    if (extractor.is_wide) lane = 0;
    extractor.offset = load_offset + lane;
#pragma GCC unroll 4
    for (size_t word = 0; word < kWordCount; ++word) {
      if (word == kNarrowWordCount && !extractor.is_wide) break;
      const uint64_t mask = KeyWord::load_big_endian(&varying_bytes[lane + 8 * word]);
      const int varying_count = __builtin_popcountll(mask);
      const int count = std::min(capacity_bits, varying_count);
      capacity_bits -= count;
      end_bit -= count;
      extractor.masks[word] = _pdep_u64(~_bzhi_u64(UINT64_MAX, varying_count - count), mask);
      extractor.shifts[word] = end_bit % 64;
    }
    extractor.inverted_bits = extractor.extract_bits(&xor_masks[lane]);
    return extractor;
  }

  RS_AVX2_INLINE uint64_t extract_prefix(const Extractor& extractor,
                                         const std::byte* record) const {
    return extractor.extract_bits(record + extractor.offset);
  }

  // AVX2 compares only signed bytes.
  RS_AVX2_INLINE Vector load_key(const std::byte* record) const {
    return (load_bytes(record) & load_lanes(key_masks.data())) ^
           (load_lanes(xor_masks.data()) ^ _mm256_set1_epi8(INT8_MIN));
  }

  // The first lane that differs is the lowest bit of one mask.
  RS_AVX2_INLINE static KeyOrder compare_lanes(Vector key, Vector other_key) {
    const uint32_t smaller_lanes = _mm256_movemask_epi8(_mm256_cmpgt_epi8(other_key, key));
    const uint32_t larger_lanes = _mm256_movemask_epi8(_mm256_cmpgt_epi8(key, other_key));
    return {_tzcnt_u32(smaller_lanes), _tzcnt_u32(larger_lanes)};
  }

  static bool has_same_bits(const Extractor& left, const Extractor& right) { return left == right; }
  RS_AVX2_INLINE static bool is_zero(Vector bits) { return _mm256_testz_si256(bits, bits) != 0; }
  RS_AVX2_INLINE static int count_bits(Vector bits) {
    return __builtin_popcountll(bits[0]) + __builtin_popcountll(bits[1]) +
           __builtin_popcountll(bits[2]) + __builtin_popcountll(bits[3]);
  }
  static void sort_entries(std::span<uint64_t> entries, uint64_t* temporary) {
    sort_entries_with_avx2(entries, temporary, (uint64_t{1} << kGroupEntryBits) - 1);
  }

  size_t record_size = 0;
  size_t load_offset = 0;
  size_t first_key_lane = 0;  // Positive if a load from the key's start would exceed the record.
  std::array<std::byte, kLoadBytes> key_masks{};  // All bits of the key's bytes.
  std::array<std::byte, kLoadBytes> xor_masks{};
};

}  // namespace

std::shared_ptr<const VectorKey> VectorKey::create_contiguous(const RecordLayout& layout) {
  const std::vector<KeyByte>& bytes = layout.get_key_bytes();
  if (!has_avx2() || bytes.size() > kLoadBytes || layout.get_record_size() < kLoadBytes) {
    return nullptr;
  }
  ContiguousKey key;
  const size_t key_offset = bytes.front().record_offset;
  key.record_size = layout.get_record_size();
  key.load_offset = std::min(key_offset, key.record_size - kLoadBytes);
  key.first_key_lane = key_offset - key.load_offset;
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (bytes[index].record_offset != key_offset + index) return nullptr;
    key.key_masks[key.first_key_lane + index] = std::byte{0xff};
    key.xor_masks[key.first_key_lane + index] = std::byte{bytes[index].xor_mask};
  }
  return std::make_shared<VectorKeyLoops<ContiguousKey>>(key);
}

}  // namespace rangesort::sort
