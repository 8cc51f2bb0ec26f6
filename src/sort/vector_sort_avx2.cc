#include "base/avx2.h"
#include "sort/vector_sort.h"

#define RS_VECTOR RS_AVX2
#define RS_VECTOR_INLINE RS_AVX2_INLINE
#include "sort/vector_quicksort.h"

namespace rangesort::sort {
namespace {

// AVX2 permutes by a variable only lanes of 32 bits.
alignas(32) constexpr std::array<std::array<uint32_t, 8>, 16> kHalfLaneOrders = [] {
  constexpr auto kOrders = list_partition_orders<4>();
  std::array<std::array<uint32_t, 8>, 16> halves{};
  for (size_t mask = 0; mask < halves.size(); ++mask) {
    for (size_t half = 0; half < 8; ++half)
      halves[mask][half] = 2 * kOrders[mask][half / 2] + half % 2;
  }
  return halves;
}();

// AVX2 compares only signed integers, so a network has its entries with the highest bit inverted.
// It has a minimum and a maximum only of doubles. With kIsNarrow, a network therefore clears the
// two highest bits, which makes each entry a finite, positive double of the same rank.
template <bool kIsNarrow>
struct Avx2 {
  using Vector = __m256i;
  static constexpr size_t kLaneCount = 4;
  static constexpr int64_t kPadding = kIsNarrow ? int64_t{1} << kNarrowEntryBits : INT64_MAX;

  // Returns the bits of the entries at `input` that a network inverts.
  RS_AVX2_INLINE static Vector get_inverted_bits(const uint64_t* input) {
    return _mm256_set1_epi64x(kIsNarrow ? static_cast<int64_t>(*input) & -kPadding : INT64_MIN);
  }

  RS_AVX2_INLINE static Vector load_entries(const void* input) {
    return _mm256_loadu_si256(static_cast<const Vector*>(input));
  }
  RS_AVX2_INLINE static void store_entries(void* output, Vector vector) {
    _mm256_storeu_si256(static_cast<Vector*>(output), vector);
  }

  template <size_t kVectorCount>
  RS_AVX2_INLINE static void load_padded(const uint64_t* input, size_t count,
                                         Vector (&vectors)[kVectorCount]) {
    const Vector inverted_bits = get_inverted_bits(input);
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      const uint64_t* const entries = input + index * kLaneCount;
      if (index < kVectorCount / 2) {
        vectors[index] = load_entries(entries) ^ inverted_bits;
      } else {
        const Vector is_used = Vector{0, 1, 2, 3} + static_cast<int64_t>(index * kLaneCount) <
                               static_cast<int64_t>(count);
        const Vector used =
            _mm256_maskload_epi64(reinterpret_cast<const long long*>(entries), is_used);
        vectors[index] =
            _mm256_blendv_epi8(_mm256_set1_epi64x(kPadding), used ^ inverted_bits, is_used);
      }
    }
  }
  // A masked store takes 12 cycles on Zen processors, so the last stores overlap instead.
  template <size_t kVectorCount>
  RS_AVX2_INLINE static void store_sorted(const Vector (&vectors)[kVectorCount],
                                          const uint64_t* input, uint64_t* output, size_t count) {
    const Vector inverted_bits = get_inverted_bits(input);
    std::array<uint64_t, kVectorCount * kLaneCount> entries;
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      store_entries(&entries[index * kLaneCount], vectors[index] ^ inverted_bits);
    }
    constexpr size_t kStep = kVectorCount == 1 ? 1 : kLaneCount;
#pragma GCC unroll 16
    for (size_t index = 0; index < entries.size(); index += kStep) {
      const size_t offset =
          index < kVectorCount / 2 * kLaneCount ? index : std::min(index, count - kStep);
      if constexpr (kStep == 1) {
        output[offset] = entries[offset];
      } else {
        store_entries(output + offset, load_entries(&entries[offset]));
      }
    }
  }

  template <size_t kBit>
  RS_AVX2_INLINE static void order_lanes(Vector& first, Vector& second) {
    if constexpr (kIsNarrow) {
      constexpr int kUpperLanes = kBit == 0 ? 0 : kBit == 1 ? 0b1010 : 0b1100;
      const __m256d minimum = _mm256_min_pd(__m256d(first), __m256d(second));
      const __m256d maximum = _mm256_max_pd(__m256d(first), __m256d(second));
      first = Vector(_mm256_blend_pd(minimum, maximum, kUpperLanes));
      second = Vector(_mm256_blend_pd(maximum, minimum, kUpperLanes));
      return;
    }
    const Vector upper_lanes = (Vector{0, 1, 2, 3} & kBit) != 0;
    const Vector changes = (first ^ second) & (_mm256_cmpgt_epi64(first, second) ^ upper_lanes);
    first ^= changes;
    second ^= changes;
  }

  RS_AVX2_INLINE static uint32_t find_lanes_below(Vector vector, uint64_t pivot) {
    const Vector pivots = _mm256_set1_epi64x(static_cast<int64_t>(pivot) ^ INT64_MIN);
    return _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpgt_epi64(pivots, vector ^ INT64_MIN)));
  }
  RS_AVX2_INLINE static Vector move_lanes_to_front(Vector vector, uint32_t lane_mask) {
    return _mm256_permutevar8x32_epi32(vector, load_entries(kHalfLaneOrders[lane_mask].data()));
  }
};

}  // namespace

void sort_entries_with_avx2(std::span<uint64_t> entries, uint64_t* temporary, uint64_t max_entry) {
  VectorQuicksort<Avx2<false>, Avx2<true>>::sort_entries(entries, temporary, max_entry);
}

}  // namespace rangesort::sort
