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
struct Avx2 {
  using Vector = __m256i;
  static constexpr size_t kLaneCount = 4;

  RS_AVX2_INLINE static Vector load_entries(const void* input) {
    return _mm256_loadu_si256(static_cast<const Vector*>(input));
  }
  RS_AVX2_INLINE static void store_entries(void* output, Vector vector) {
    _mm256_storeu_si256(static_cast<Vector*>(output), vector);
  }

  template <size_t kVectorCount>
  RS_AVX2_INLINE static void load_padded(const uint64_t* input, size_t count,
                                         Vector (&vectors)[kVectorCount]) {
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      const uint64_t* const entries = input + index * kLaneCount;
      if (index < kVectorCount / 2) {
        vectors[index] = load_entries(entries) ^ INT64_MIN;
      } else {
        const Vector is_used = Vector{0, 1, 2, 3} + static_cast<int64_t>(index * kLaneCount) <
                               static_cast<int64_t>(count);
        const Vector used =
            _mm256_maskload_epi64(reinterpret_cast<const long long*>(entries), is_used);
        vectors[index] = (used | ~is_used) ^ INT64_MIN;
      }
    }
  }
  // A masked store takes 12 cycles on Zen processors, so the last stores overlap instead.
  template <size_t kVectorCount>
  RS_AVX2_INLINE static void store_sorted(const Vector (&vectors)[kVectorCount], uint64_t* output,
                                          size_t count) {
    std::array<uint64_t, kVectorCount * kLaneCount> entries;
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      store_entries(&entries[index * kLaneCount], vectors[index] ^ INT64_MIN);
    }
    if (kVectorCount == 1 && count == 0) return;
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

void sort_entries_with_avx2(std::span<uint64_t> entries, uint64_t* temporary) {
  VectorQuicksort<Avx2>::sort_entries(entries, temporary);
}

}  // namespace rangesort::sort
