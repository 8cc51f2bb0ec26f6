#pragma once

#include <cstdint>
#include <span>

namespace rangesort::sort {

// Sorts at most UINT32_MAX `entries` by most-significant-digit radix sort. `temporary` holds as
// many. Requires: the lowest `index_bit_count` bits increase from each entry to the next, so that
// only the bits above them need sorting.
void sort_entries(std::span<uint64_t> entries, uint64_t* temporary, int index_bit_count);

}  // namespace rangesort::sort
