#pragma once

#include <cstdint>
#include <span>

namespace rangesort::sort {

// AVX2 compares entries faster if they differ in at most this many low bits.
inline constexpr int kNarrowEntryBits = 62;

// Both sort distinct `entries`. `temporary` holds as many. They require has_avx2() and
// has_avx512(). Measurements: journal/vector-sort.md.
void sort_entries_with_avx2(std::span<uint64_t> entries, uint64_t* temporary,
                            uint64_t max_entry = UINT64_MAX);
void sort_entries_with_avx512(std::span<uint64_t> entries, uint64_t* temporary);

}  // namespace rangesort::sort
