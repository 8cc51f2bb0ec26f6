// A quicksort without data-dependent branches in its loops, which ends in bitonic sorting networks.
// A target attribute cannot be a template parameter, so the including file defines RS_VECTOR and
// RS_VECTOR_INLINE for its instruction set. `Simd` has that set's operations:
//   Vector, kLaneCount
//   load_entries(input), store_entries(output, vector)
//   load_padded(input, count, vectors)       fills an array with entries, then the largest value
//   store_sorted(vectors, input, output, count)  the inverse
//   order_lanes<kBit>(first, second)         `first` gets the minimum of each lane, or the maximum
//                                            if the lane's index has kBit; `second` gets the other
//   find_lanes_below(vector, pivot)          as a bit mask
//   move_lanes_to_front(vector, lane_mask)   keeps the order of both groups
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "sort/vector_sort.h"

namespace rangesort::sort {

inline uint64_t find_median(uint64_t first, uint64_t second, uint64_t third) {
  return std::max(std::min(first, second), std::min(std::max(first, second), third));
}

// Returns the median of three medians of three. The offsets differ between calls, so that they do
// not resonate with a period of the input.
inline uint64_t choose_pivot(const uint64_t* entries, size_t count) {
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

// Returns, for each mask of `kLaneCount` bits, the indexes of its lanes and then of the others.
template <size_t kLaneCount>
constexpr auto list_partition_orders() {
  std::array<std::array<uint8_t, kLaneCount>, size_t{1} << kLaneCount> orders{};
  for (uint32_t mask = 0; mask < orders.size(); ++mask) {
    size_t count = 0;
    for (const uint32_t lanes : {mask, ~mask}) {
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        if ((lanes >> lane & 1) != 0) orders[mask][count++] = lane;
      }
    }
  }
  return orders;
}

inline constexpr size_t kMaxNetworkVectorCount = 16;

template <typename Simd>
class BitonicNetwork {
 public:
  // Requires: the entries fit in kMaxNetworkVectorCount vectors.
  RS_VECTOR_INLINE static void sort_entries(const uint64_t* input, uint64_t* output, size_t count) {
    if (count > 8 * kLaneCount) return sort_by_network<16>(input, output, count);
    if (count > 4 * kLaneCount) return sort_by_network<8>(input, output, count);
    if (count > 2 * kLaneCount) return sort_by_network<4>(input, output, count);
    if (count > kLaneCount) return sort_by_network<2>(input, output, count);
    if (count > 0) sort_by_network<1>(input, output, count);
  }

 private:
  using Vector = typename Simd::Vector;
  static constexpr size_t kLaneCount = Simd::kLaneCount;
  static constexpr std::make_index_sequence<kLaneCount> kLanes{};

  // Moves lane i to lane i ^ kMask.
  template <size_t kMask, size_t... kLane>
  RS_VECTOR_INLINE static Vector exchange_lanes(Vector vector, std::index_sequence<kLane...>) {
    return __builtin_shufflevector(vector, vector, (kLane ^ kMask)...);
  }

  // Alternates the lanes of two vectors, from kFirstLane.
  template <size_t kFirstLane, size_t... kLane>
  RS_VECTOR_INLINE static Vector zip_lanes(Vector first, Vector second,
                                           std::index_sequence<kLane...>) {
    return __builtin_shufflevector(first, second,
                                   (kFirstLane + kLane / 2 + kLane % 2 * kLaneCount)...);
  }

  // In a network, an entry's rank is lane * kVectorCount + vector index, so that most comparisons
  // are between whole vectors, and need no permutation.

  // Compares each vector whose index lacks kBit with the one at index ^ kMask.
  template <size_t kVectorCount, size_t kBit, size_t kMask>
  RS_VECTOR_INLINE static void order_vectors(Vector* vectors) {
#pragma GCC unroll 16
    for (size_t index = 0; index < kVectorCount; ++index) {
      if ((index & kBit) == 0)
        Simd::template order_lanes<0>(vectors[index], vectors[index ^ kMask]);
    }
  }

  // Sorts each bitonic sequence of 2 * kDistance vectors, in every lane.
  template <size_t kVectorCount, size_t kDistance>
  RS_VECTOR_INLINE static void finish_vector_merge(Vector* vectors) {
    if constexpr (kDistance > 0) {
      order_vectors<kVectorCount, kDistance, kDistance>(vectors);
      finish_vector_merge<kVectorCount, kDistance / 2>(vectors);
    }
  }

  // Sorts each kLength vectors, in every lane.
  template <size_t kVectorCount, size_t kLength>
  RS_VECTOR_INLINE static void sort_each_lane(Vector* vectors) {
    if constexpr (kLength > 1) {
      sort_each_lane<kVectorCount, kLength / 2>(vectors);
      order_vectors<kVectorCount, kLength / 2, kLength - 1>(vectors);
      finish_vector_merge<kVectorCount, kLength / 4>(vectors);
    }
  }

  // Sorts each bitonic sequence of 2 * kDistance lanes.
  template <size_t kDistance>
  RS_VECTOR_INLINE static void finish_lane_merge(Vector& vector) {
    if constexpr (kDistance > 0) {
      Vector partner = exchange_lanes<kDistance>(vector, kLanes);
      Simd::template order_lanes<kDistance>(vector, partner);
      finish_lane_merge<kDistance / 2>(vector);
    }
  }

  // Merges the sorted lanes into sequences of kLength lanes.
  template <size_t kVectorCount, size_t kLength>
  RS_VECTOR_INLINE static void merge_lanes(Vector* vectors) {
    if constexpr (kLength > 1) {
      merge_lanes<kVectorCount, kLength / 2>(vectors);
#pragma GCC unroll 8
      for (size_t index = 0; index < (kVectorCount + 1) / 2; ++index) {
        Vector vector = vectors[index];
        Vector mirror = exchange_lanes<kLength - 1>(vectors[kVectorCount - 1 - index], kLanes);
        Simd::template order_lanes<kLength / 2>(vector, mirror);
        vectors[kVectorCount - 1 - index] = exchange_lanes<kLength - 1>(mirror, kLanes);
        vectors[index] = vector;
      }
#pragma GCC unroll 16
      for (size_t index = 0; index < kVectorCount; ++index) {
        finish_lane_merge<kLength / 4>(vectors[index]);
      }
      finish_vector_merge<kVectorCount, kVectorCount / 2>(vectors);
    }
  }

  // Writes the entries of kCount vectors in order of rank to every `stride`-th of `output`, by
  // log2(kCount) perfect shuffles.
  template <size_t kCount, size_t kRoundBit = 1>
  RS_VECTOR_INLINE static void transpose_vectors(const Vector* input, Vector* output,
                                                 size_t stride) {
    if constexpr (kRoundBit == kCount) {
#pragma GCC unroll 8
      for (size_t index = 0; index < kCount; ++index) output[index * stride] = input[index];
    } else {
      Vector shuffled[kCount];
#pragma GCC unroll 4
      for (size_t index = 0; index < kCount / 2; ++index) {
        const Vector second = input[index + kCount / 2];
        shuffled[2 * index] = zip_lanes<0>(input[index], second, kLanes);
        shuffled[2 * index + 1] = zip_lanes<kLaneCount / 2>(input[index], second, kLanes);
      }
      transpose_vectors<kCount, 2 * kRoundBit>(shuffled, output, stride);
    }
  }

  // Requires: the entries fit in kVectorCount vectors, and fill the first kVectorCount / 2.
  template <size_t kVectorCount>
  RS_VECTOR static void sort_by_network(const uint64_t* input, uint64_t* output, size_t count) {
    Vector vectors[kVectorCount];
    Simd::load_padded(input, count, vectors);
    sort_each_lane<kVectorCount, kVectorCount>(vectors);
    merge_lanes<kVectorCount, kLaneCount>(vectors);
    constexpr size_t kGroupCount = std::max<size_t>(kVectorCount / kLaneCount, 1);
    Vector sorted[kVectorCount];
#pragma GCC unroll 4
    for (size_t group = 0; group < kGroupCount; ++group) {
      transpose_vectors<kVectorCount / kGroupCount>(vectors + group * kLaneCount, sorted + group,
                                                    kGroupCount);
    }
    Simd::store_sorted(sorted, input, output, count);
  }
};

// `NarrowSimd` has the operations of a network for entries whose bits above kNarrowEntryBits are
// equal.
template <typename Simd, typename NarrowSimd = Simd>
class VectorQuicksort {
 public:
  static void sort_entries(std::span<uint64_t> entries, uint64_t* temporary, uint64_t max_entry) {
    if (entries.size() > kMaxNetworkCount && std::ranges::is_sorted(entries)) return;
    sort_by_partitioning(entries.data(), temporary, entries.data(), entries.size(), {0, max_entry},
                         2 * static_cast<int>(std::bit_width(entries.size())));
  }

 private:
  using Vector = typename Simd::Vector;
  static constexpr size_t kLaneCount = Simd::kLaneCount;
  static constexpr size_t kMaxNetworkCount = kMaxNetworkVectorCount * kLaneCount;

  struct Bounds {
    uint64_t min_entry;
    uint64_t max_entry;
  };

  // Copies the entries below `pivot` to the start of `output`, and the others to its end. Returns
  // the count of the former. Each vector is stored whole at both ends of the gap between them.
  // Requires: count >= 2 * kLaneCount.
  RS_VECTOR_INLINE static size_t partition_entries(const uint64_t* input, uint64_t* output,
                                                   size_t count, uint64_t pivot) {
    // After these first entries, the gap is a multiple of a vector.
    const size_t head_count = count % kLaneCount;
    const uint32_t head_lanes = (1U << head_count) - 1;
    const Vector head = Simd::load_entries(input);
    const uint32_t low_head = Simd::find_lanes_below(head, pivot) & head_lanes;
    Simd::store_entries(output, Simd::move_lanes_to_front(head, low_head));
    Simd::store_entries(
        output + count - kLaneCount,
        Simd::move_lanes_to_front(head, low_head | (head_lanes ^ ((1U << kLaneCount) - 1))));
    uint64_t* gap = output + __builtin_popcount(low_head);
#pragma GCC unroll 4
    for (size_t index = head_count; index < count; index += kLaneCount) {
      const Vector vector = Simd::load_entries(input + index);
      const uint32_t low_lanes = Simd::find_lanes_below(vector, pivot);
      const Vector ordered = Simd::move_lanes_to_front(vector, low_lanes);
      Simd::store_entries(gap, ordered);
      Simd::store_entries(gap + (count - kLaneCount - index), ordered);
      gap += __builtin_popcountll(low_lanes);
    }
    return gap - output;
  }

  // Sorts `input` into `output`, which is either `input` or `spare`. Both are overwritten.
  RS_VECTOR static void sort_by_partitioning(uint64_t* input, uint64_t* spare, uint64_t* output,
                                             size_t count, Bounds bounds, int max_depth) {
    for (; count > kMaxNetworkCount; --max_depth) {
      if (max_depth == 0) {
        if (output != input) std::copy_n(input, count, output);
        return std::sort(output, output + count);
      }
      const uint64_t pivot = choose_pivot(input, count);
      const size_t low_count = partition_entries(input, spare, count, pivot);
      std::swap(input, spare);
      sort_by_partitioning(input, spare, output, low_count, {bounds.min_entry, pivot},
                           max_depth - 1);
      bounds.min_entry = pivot;
      input += low_count;
      spare += low_count;
      output += low_count;
      count -= low_count;
    }
    if ((bounds.min_entry ^ bounds.max_entry) >> kNarrowEntryBits == 0) {
      return BitonicNetwork<NarrowSimd>::sort_entries(input, output, count);
    }
    BitonicNetwork<Simd>::sort_entries(input, output, count);
  }
};

}  // namespace rangesort::sort
