#include "sort/record_gather.h"

#include <algorithm>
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

template <size_t kMoveBytes, size_t kMoveCount>
[[gnu::always_inline]] inline size_t gather_by_moves(std::span<const uint64_t> entries,
                                                     size_t position, size_t end, size_t tie_end,
                                                     const RecordLocator locator,
                                                     std::byte* output) {
  const size_t last_position = entries.size() - 1;
  for (; position < end; ++position, output += locator.record_size) {
    const uint64_t entry = entries[position];
    if (position < tie_end && (entry ^ entries[position + 1]) <= locator.index_mask) break;
    locator.prefetch_entry(entries[std::min(position + kPrefetchDistance, last_position)]);
    copy_record<kMoveBytes, kMoveCount>(locator.get_record(entry), locator.record_size, output);
  }
  return position;
}

template <size_t kMoveBytes, size_t kMoveCount>
RS_AVX2 size_t gather_with_avx2(std::span<const uint64_t> entries, size_t position, size_t end,
                                size_t tie_end, const RecordLocator& locator, std::byte* output) {
  return gather_by_moves<kMoveBytes, kMoveCount>(entries, position, end, tie_end, locator, output);
}

}  // namespace

size_t gather_records(std::span<const uint64_t> entries, size_t position, size_t end,
                      size_t tie_end, const RecordLocator& locator, std::byte* output) {
  const size_t size = locator.record_size;
  if (!has_avx2() || size < 8 || size > 128) {
    return gather_by_moves<0, 0>(entries, position, end, tie_end, locator, output);
  }
  const auto gather = size > 96   ? gather_with_avx2<32, 4>
                      : size > 64 ? gather_with_avx2<32, 3>
                      : size > 32 ? gather_with_avx2<32, 2>
                      : size > 16 ? gather_with_avx2<16, 2>
                                  : gather_with_avx2<8, 2>;
  return gather(entries, position, end, tie_end, locator, output);
}

}  // namespace rangesort::sort
