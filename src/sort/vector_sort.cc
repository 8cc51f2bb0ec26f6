#include "sort/vector_sort.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/avx512.h"

namespace rangesort::sort {
namespace {

constexpr size_t kLaneCount = 8;
// Half of the registers hold the entries of the largest sorting network.
constexpr size_t kMaxNetworkCount = 16 * kLaneCount;

// The networks are bitonic. An entry's rank is lane * kVectorCount + vector index, so that most
// comparisons are between whole vectors, and need no permutation.

// Intel processors compute a minimum on one port only, but an exclusive or on two.
RS_AVX512_INLINE __m512i compute_xor(__m512i first, __m512i second, __m512i third) {
  return _mm512_ternarylogic_epi64(first, second, third, 0x96);
}

RS_AVX512_INLINE void order_vectors(__m512i& low, __m512i& high) {
  const __m512i minimum = _mm512_min_epu64(low, high);
  high = compute_xor(low, high, minimum);
  low = minimum;
}

// Moves lane i to lane i ^ lane_mask.
RS_AVX512_INLINE __m512i exchange_lanes(__m512i vector, uint64_t lane_mask) {
  return _mm512_permutexvar_epi64(__m512i(U64x8{0, 1, 2, 3, 4, 5, 6, 7} ^ lane_mask), vector);
}

// Returns the maximum in the lanes whose index has `lane_bit`, and the minimum in the others.
RS_AVX512_INLINE __m512i select_ordered(__m512i first, __m512i second, size_t lane_bit) {
  const __mmask8 upper_lanes = lane_bit == 1 ? 0xaa : lane_bit == 2 ? 0xcc : 0xf0;
  return _mm512_mask_ternarylogic_epi64(_mm512_min_epu64(first, second), upper_lanes, first, second,
                                        0x96);
}

// Sorts each bitonic sequence of 2 * kDistance vectors, in every lane.
template <size_t kVectorCount, size_t kDistance>
RS_AVX512_INLINE void finish_vector_merge(__m512i* vectors) {
  if constexpr (kDistance > 0) {
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      if ((index & kDistance) == 0) order_vectors(vectors[index], vectors[index + kDistance]);
    }
    finish_vector_merge<kVectorCount, kDistance / 2>(vectors);
  }
}

// Sorts each kLength vectors, in every lane.
template <size_t kVectorCount, size_t kLength>
RS_AVX512_INLINE void sort_each_lane(__m512i* vectors) {
  if constexpr (kLength > 1) {
    sort_each_lane<kVectorCount, kLength / 2>(vectors);
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      if ((index & kLength / 2) == 0) order_vectors(vectors[index], vectors[index ^ (kLength - 1)]);
    }
    finish_vector_merge<kVectorCount, kLength / 4>(vectors);
  }
}

// Merges adjacent sorted sequences of kLaneBit lanes.
template <size_t kVectorCount, size_t kLaneBit>
RS_AVX512_INLINE void merge_lanes(__m512i* vectors) {
  constexpr size_t kMirrorMask = 2 * kLaneBit - 1;
#pragma GCC unroll 8
  for (size_t index = 0; index < (kVectorCount + 1) / 2; ++index) {
    const __m512i vector = vectors[index];
    const __m512i mirror = exchange_lanes(vectors[kVectorCount - 1 - index], kMirrorMask);
    const __m512i ordered = select_ordered(vector, mirror, kLaneBit);
    vectors[kVectorCount - 1 - index] =
        exchange_lanes(compute_xor(vector, mirror, ordered), kMirrorMask);
    vectors[index] = ordered;
  }
#pragma GCC unroll 16
  for (size_t index = 0; index < kVectorCount; ++index) {
    __m512i& vector = vectors[index];
    if constexpr (kLaneBit > 2) vector = select_ordered(vector, exchange_lanes(vector, 2), 2);
    if constexpr (kLaneBit > 1) vector = select_ordered(vector, exchange_lanes(vector, 1), 1);
  }
  finish_vector_merge<kVectorCount, kVectorCount / 2>(vectors);
}

// Each round is a perfect shuffle. After log2(kVectorCount), the entries are in order of rank.
template <size_t kVectorCount, int kRoundCount>
RS_AVX512_INLINE void interleave_vectors(__m512i* vectors) {
  if constexpr (kRoundCount > 0) {
    const U64x8 low_lanes = {0, 8, 1, 9, 2, 10, 3, 11};
    __m512i shuffled[kVectorCount];
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      shuffled[index] =
          _mm512_permutex2var_epi64(vectors[index / 2], __m512i(low_lanes + index % 2 * 4),
                                    vectors[(index + kVectorCount) / 2]);
    }
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) vectors[index] = shuffled[index];
    interleave_vectors<kVectorCount, kRoundCount - 1>(vectors);
  }
}

// Requires: the entries fit in kVectorCount vectors, and fill the first kVectorCount / 2.
template <size_t kVectorCount>
RS_AVX512 void sort_by_network(const uint64_t* input, uint64_t* output, size_t count) {
  constexpr size_t kFullCount = kVectorCount / 2;
  const uint64_t used_lanes = make_mask(count - kFullCount * kLaneCount);
  __m512i vectors[kVectorCount];
  __mmask8 masks[kVectorCount];
#pragma GCC unroll 16
  for (size_t index = 0; index < kVectorCount; ++index) {
    masks[index] = index < kFullCount ? 0xff : used_lanes >> (index - kFullCount) * kLaneCount;
    vectors[index] =
        _mm512_mask_loadu_epi64(_mm512_set1_epi64(-1), masks[index], input + index * kLaneCount);
  }
  sort_each_lane<kVectorCount, kVectorCount>(vectors);
  merge_lanes<kVectorCount, 1>(vectors);
  merge_lanes<kVectorCount, 2>(vectors);
  merge_lanes<kVectorCount, 4>(vectors);
  interleave_vectors<kVectorCount, std::countr_zero(kVectorCount)>(vectors);
#pragma GCC unroll 16
  for (size_t index = 0; index < kVectorCount; ++index) {
    _mm512_mask_storeu_epi64(output + index * kLaneCount, masks[index], vectors[index]);
  }
}

// For each mask, the indexes of its lanes and then of the others, in 4 bits each.
constexpr std::array<uint32_t, 256> kPartitionOrders = [] {
  std::array<uint32_t, 256> orders{};
  for (uint32_t mask = 0; mask < orders.size(); ++mask) {
    int shift = 0;
    for (const uint32_t lanes : {mask, ~mask}) {
      for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
        if ((lanes >> lane & 1) != 0) orders[mask] |= lane << 4 * shift++;
      }
    }
  }
  return orders;
}();

// Copies the entries below `pivot` to the start of `output`, and the others to its end. Returns the
// count of the former. Requires: count >= kLaneCount.
RS_AVX512_INLINE size_t partition_entries(const uint64_t* input, uint64_t* output, size_t count,
                                          uint64_t pivot) {
  const __m512i pivots = _mm512_set1_epi64(static_cast<int64_t>(pivot));
  const size_t head_count = count % kLaneCount;
  const __m512i head = load_vector(input);
  const __mmask8 low_head = _mm512_mask_cmplt_epu64_mask(make_mask(head_count), head, pivots);
  const size_t high_count = head_count - _mm_popcnt_u32(low_head);
  store_vector(output, _mm512_maskz_compress_epi64(low_head, head));
  _mm512_mask_storeu_epi64(output + count - high_count, make_mask(high_count),
                           _mm512_maskz_compress_epi64(make_mask(head_count) ^ low_head, head));
  // Each vector is stored whole at both ends of the gap, which is a multiple of its size.
  uint64_t* gap = output + head_count - high_count;
#pragma GCC unroll 4
  for (size_t index = head_count; index < count; index += kLaneCount) {
    const __m512i vector = load_vector(input + index);
    const uint32_t low_lanes = _mm512_cmplt_epu64_mask(vector, pivots);
    const auto orders = U64x8(_mm512_set1_epi32(static_cast<int>(kPartitionOrders[low_lanes])));
    const __m512i ordered =
        _mm512_permutexvar_epi64(__m512i(orders >> U64x8{0, 4, 8, 12, 16, 20, 24, 28}), vector);
    store_vector(gap, ordered);
    store_vector(gap + (count - kLaneCount - index), ordered);
    gap += _mm_popcnt_u32(low_lanes);
  }
  return gap - output;
}

uint64_t find_median(uint64_t first, uint64_t second, uint64_t third) {
  return std::max(std::min(first, second), std::min(std::max(first, second), third));
}

// Returns the median of three medians of three. The offsets differ between calls, so that they do
// not resonate with a period of the input.
uint64_t choose_pivot(const uint64_t* entries, size_t count) {
  const size_t stride = count / 9;
  const auto jitter = static_cast<uint32_t>(count * 0x9e3779b9);
  std::array<uint64_t, 3> medians{};
  for (size_t index = 0; index < medians.size(); ++index) {
    const uint64_t* const first =
        entries + index * stride + (std::rotl(jitter, 11 * static_cast<int>(index)) * stride >> 32);
    medians[index] = find_median(first[0], first[3 * stride], first[6 * stride]);
  }
  return find_median(medians[0], medians[1], medians[2]);
}

RS_AVX512_INLINE void sort_few_entries(const uint64_t* input, uint64_t* output, size_t count) {
  if (count > 8 * kLaneCount) return sort_by_network<16>(input, output, count);
  if (count > 4 * kLaneCount) return sort_by_network<8>(input, output, count);
  if (count > 2 * kLaneCount) return sort_by_network<4>(input, output, count);
  if (count > kLaneCount) return sort_by_network<2>(input, output, count);
  sort_by_network<1>(input, output, count);
}

// Sorts `input` into `output`, which is either `input` or `spare`. Both are overwritten.
RS_AVX512 void sort_by_partitioning(uint64_t* input, uint64_t* spare, uint64_t* output,
                                    size_t count, int max_depth) {
  for (; count > kMaxNetworkCount; --max_depth) {
    if (max_depth == 0) {
      if (output != input) std::copy_n(input, count, output);
      return std::sort(output, output + count);
    }
    const size_t low_count = partition_entries(input, spare, count, choose_pivot(input, count));
    std::swap(input, spare);
    sort_by_partitioning(input, spare, output, low_count, max_depth - 1);
    input += low_count;
    spare += low_count;
    output += low_count;
    count -= low_count;
  }
  sort_few_entries(input, output, count);
}

}  // namespace

void sort_entries_with_avx512(std::span<uint64_t> entries, uint64_t* temporary) {
  if (entries.size() > kMaxNetworkCount && std::ranges::is_sorted(entries)) return;
  sort_by_partitioning(entries.data(), temporary, entries.data(), entries.size(),
                       2 * static_cast<int>(std::bit_width(entries.size())));
}

}  // namespace rangesort::sort
