#pragma once

#include <cstddef>
#include <cstdint>

#include "sort/prefetch.h"

namespace rangesort::sort {

// The sorter prefetches the record that is this many entries ahead.
inline constexpr size_t kPrefetchDistance = 64;
// So the gather has prefetched the records of a group up to this size. Of a larger one, a sample
// predicts the varying bits, and writing the prefixes finds any that it missed.
inline constexpr size_t kMaxGroupSampleCount = kPrefetchDistance;

// Finds the record of a sort entry, whose low bits are its slice and its position there. Loops keep
// a copy in registers; the compiler would reload a member after each store.
struct RecordLocator {
  const std::byte* const* slice_starts;
  size_t record_size;
  uint64_t index_mask;
  uint64_t position_mask;
  int position_bit_count;

  const std::byte* get_record(uint64_t entry) const {
    return slice_starts[(entry & index_mask) >> position_bit_count] +
           (entry & position_mask) * record_size;
  }
  void prefetch_entry(uint64_t entry) const { prefetch_record(get_record(entry), record_size); }
  bool has_one_slice() const { return index_mask == position_mask; }
};

// A RecordLocator that has_one_slice, in half of the instructions.
struct OneSliceLocator {
  explicit OneSliceLocator(const RecordLocator& locator)
      : first_record(locator.slice_starts[0]),
        record_size(locator.record_size),
        index_mask(locator.index_mask) {}

  const std::byte* get_record(uint64_t entry) const {
    return first_record + (entry & index_mask) * record_size;
  }

  const std::byte* first_record;
  size_t record_size;
  uint64_t index_mask;
};

// Consecutive records of a slice. Near its end, prefetches continue at `next_slice`.
struct SliceRows {
  const std::byte* first_record;
  size_t record_size;
  uint64_t first_index;
  size_t tail_row;  // The first of the slice's last kPrefetchDistance.
  const std::byte* next_slice;

  const std::byte* get_record_and_prefetch(size_t row) const {
    const std::byte* const record = first_record + row * record_size;
    if (row < tail_row) {
      prefetch_line(record, kPrefetchDistance * record_size);
    } else {
      prefetch_record(next_slice + (row - tail_row) * record_size, record_size);
    }
    return record;
  }
};

}  // namespace rangesort::sort
