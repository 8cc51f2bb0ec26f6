#include "base/avx512.h"
#include "sort/vector_sort.h"

#define RS_VECTOR RS_AVX512
#define RS_VECTOR_INLINE RS_AVX512_INLINE
#include "sort/vector_quicksort.h"

namespace rangesort::sort {
namespace {

// In 4 bits for each lane, so that they stay in the L1 cache.
constexpr std::array<uint32_t, 256> kPackedOrders = [] {
  constexpr auto kOrders = list_partition_orders<8>();
  std::array<uint32_t, 256> packed{};
  for (size_t mask = 0; mask < packed.size(); ++mask) {
    for (size_t lane = 0; lane < 8; ++lane)
      packed[mask] |= uint32_t{kOrders[mask][lane]} << 4 * lane;
  }
  return packed;
}();

struct Avx512 {
  using Vector = __m512i;
  static constexpr size_t kLaneCount = 8;

  RS_AVX512_INLINE static Vector load_entries(const uint64_t* input) { return load_vector(input); }
  RS_AVX512_INLINE static void store_entries(uint64_t* output, Vector vector) {
    store_vector(output, vector);
  }

  template <size_t kVectorCount>
  RS_AVX512_INLINE static __mmask8 get_used_lanes(size_t count, size_t index) {
    constexpr size_t kFullCount = kVectorCount / 2;
    if (index < kFullCount) return 0xff;
    return make_mask(count - kFullCount * kLaneCount) >> (index - kFullCount) * kLaneCount;
  }
  template <size_t kVectorCount>
  RS_AVX512_INLINE static void load_padded(const uint64_t* input, size_t count,
                                           Vector (&vectors)[kVectorCount]) {
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      vectors[index] =
          _mm512_mask_loadu_epi64(_mm512_set1_epi64(-1), get_used_lanes<kVectorCount>(count, index),
                                  input + index * kLaneCount);
    }
  }
  template <size_t kVectorCount>
  RS_AVX512_INLINE static void store_sorted(const Vector (&vectors)[kVectorCount], const uint64_t*,
                                            uint64_t* output, size_t count) {
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      _mm512_mask_storeu_epi64(output + index * kLaneCount,
                               get_used_lanes<kVectorCount>(count, index), vectors[index]);
    }
  }

  // Intel processors compute a maximum on one port only, but an exclusive or of three on two.
  template <size_t kBit>
  RS_AVX512_INLINE static void order_lanes(Vector& first, Vector& second) {
    constexpr int kXor = 0x96;
    Vector ordered = _mm512_min_epu64(first, second);
    if constexpr (kBit != 0) {
      constexpr __mmask8 kUpperLanes = kBit == 1 ? 0xaa : kBit == 2 ? 0xcc : 0xf0;
      ordered = _mm512_mask_ternarylogic_epi64(ordered, kUpperLanes, first, second, kXor);
    }
    second = _mm512_ternarylogic_epi64(first, second, ordered, kXor);
    first = ordered;
  }

  RS_AVX512_INLINE static uint32_t find_lanes_below(Vector vector, uint64_t pivot) {
    return _mm512_cmplt_epu64_mask(vector, _mm512_set1_epi64(static_cast<int64_t>(pivot)));
  }
  RS_AVX512_INLINE static Vector move_lanes_to_front(Vector vector, uint32_t lane_mask) {
    const auto orders = U64x8(_mm512_set1_epi32(static_cast<int>(kPackedOrders[lane_mask])));
    return _mm512_permutexvar_epi64(__m512i(orders >> U64x8{0, 4, 8, 12, 16, 20, 24, 28}), vector);
  }
};

}  // namespace

void sort_entries_with_avx512(std::span<uint64_t> entries, uint64_t* temporary) {
  VectorQuicksort<Avx512>::sort_entries(entries, temporary, UINT64_MAX);
}

}  // namespace rangesort::sort
