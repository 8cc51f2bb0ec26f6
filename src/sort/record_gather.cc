#include "sort/record_gather.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/avx2.h"

namespace rangesort::sort {
namespace {

// Copies by kMoveCount moves, of which the last may overlap, or by memcpy if kMoveBytes is 0.
template <size_t kMoveBytes, size_t kMoveCount>
[[gnu::always_inline]] inline void copy_record(const std::byte* record, size_t record_size,
                                               std::byte* output) {
  if constexpr (kMoveBytes == 0) {
    std::memcpy(output, record, record_size);
  } else {
    typedef char Block __attribute__((vector_size(kMoveBytes)));
#pragma GCC unroll 4
    for (size_t index = 0; index < kMoveCount; ++index) {
      const size_t offset = index + 1 < kMoveCount ? index * kMoveBytes : record_size - kMoveBytes;
      Block block;
      std::memcpy(&block, record + offset, kMoveBytes);
      std::memcpy(output + offset, &block, kMoveBytes);
    }
  }
}

// Returns the first position before `end` whose entry ties with the next, or else `end`.
[[gnu::always_inline]] inline size_t find_tie(const uint64_t* entries, size_t position, size_t end,
                                              uint64_t index_mask) {
  while (position < end && (entries[position] ^ entries[position + 1]) > index_mask) ++position;
  return position;
}

RS_AVX2_INLINE size_t find_tie_with_avx2(const uint64_t* entries, size_t position, size_t end,
                                         uint64_t index_mask) {
  constexpr size_t kLaneCount = 4;
  const __m256i index_masks = _mm256_set1_epi64x(static_cast<int64_t>(index_mask));
  for (; position + kLaneCount <= end; position += kLaneCount) {
    const __m256i differences =
        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(entries + position)) ^
        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(entries + position + 1));
    const uint32_t tie_lanes = _mm256_movemask_pd(__m256d((differences & ~index_masks) == 0));
    if (tie_lanes != 0) return position + std::countr_zero(tie_lanes);
  }
  return find_tie(entries, position, end, index_mask);
}

template <size_t kMoveBytes, size_t kMoveCount, typename Locator>
[[gnu::always_inline]] inline void gather_by_moves(std::span<const uint64_t> entries,
                                                   size_t position, size_t end,
                                                   const Locator locator, std::byte* output) {
  const size_t prefetch_end =
      std::min(end, entries.size() - std::min(entries.size(), kPrefetchDistance));
  const size_t record_size = locator.record_size;
  for (; position < prefetch_end; ++position, output += record_size) {
    prefetch_record(locator.get_record(entries[position + kPrefetchDistance]), record_size);
    copy_record<kMoveBytes, kMoveCount>(locator.get_record(entries[position]), record_size, output);
  }
  for (; position < end; ++position, output += record_size) {
    copy_record<kMoveBytes, kMoveCount>(locator.get_record(entries[position]), record_size, output);
  }
}

template <size_t kMoveBytes, size_t kMoveCount>
RS_AVX2 size_t gather_with_avx2(std::span<const uint64_t> entries, size_t position, size_t end,
                                size_t tie_end, const RecordLocator& locator, std::byte* output) {
  tie_end = std::min(tie_end, end);
  const size_t tie = find_tie_with_avx2(entries.data(), position, tie_end, locator.index_mask);
  if (tie < tie_end) end = tie;
  if (locator.has_one_slice()) {
    gather_by_moves<kMoveBytes, kMoveCount>(entries, position, end, OneSliceLocator(locator),
                                            output);
  } else {
    gather_by_moves<kMoveBytes, kMoveCount>(entries, position, end, locator, output);
  }
  return end;
}

}  // namespace

size_t gather_records(std::span<const uint64_t> entries, size_t position, size_t end,
                      size_t tie_end, const RecordLocator& locator, std::byte* output) {
  const size_t size = locator.record_size;
  if (!has_avx2() || size < 8 || size > 128) {
    tie_end = std::min(tie_end, end);
    const size_t tie = find_tie(entries.data(), position, tie_end, locator.index_mask);
    if (tie < tie_end) end = tie;
    gather_by_moves<0, 0>(entries, position, end, locator, output);
    return end;
  }
  const auto gather = size > 96   ? gather_with_avx2<32, 4>
                      : size > 64 ? gather_with_avx2<32, 3>
                      : size > 32 ? gather_with_avx2<32, 2>
                      : size > 16 ? gather_with_avx2<16, 2>
                                  : gather_with_avx2<8, 2>;
  return gather(entries, position, end, tie_end, locator, output);
}

}  // namespace rangesort::sort
