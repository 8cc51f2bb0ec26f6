#pragma once

#include <cstdint>
#include <span>

namespace rangesort::sort {

// Sorts distinct `entries` by a quicksort without data-dependent branches in its loops. `temporary`
// holds as many. Requires: has_avx512(). Measurements: journal/vector-sort.md.
void sort_entries_with_avx512(std::span<uint64_t> entries, uint64_t* temporary);

}  // namespace rangesort::sort
