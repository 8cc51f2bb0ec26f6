#pragma once

#include <cstdint>
#include <span>

namespace rangesort::sort {

// Both sort distinct `entries`. `temporary` holds as many. They require has_avx2() and
// has_avx512(). Measurements: journal/vector-sort.md.
void sort_entries_with_avx2(std::span<uint64_t> entries, uint64_t* temporary);
void sort_entries_with_avx512(std::span<uint64_t> entries, uint64_t* temporary);

}  // namespace rangesort::sort
