#pragma once

#include <cstddef>
#include <cstdint>

namespace rangesort::sort {

inline constexpr size_t kVectorHashCount = 8;

// XXH3 has a multiplication for each 16 bytes of up to 128. Shorter records leave too many lanes
// idle.
constexpr bool has_vector_hash(size_t record_size) {
  return record_size > 64 && record_size <= 128;
}

// Both write XXH3-64 of each of `record_count` records, a multiple of kVectorHashCount. They
// require has_vector_hash(record_size), and has_avx2() or has_avx512().
void hash_records_with_avx2(const std::byte* records, size_t record_size, size_t record_count,
                            uint64_t* hashes);
void hash_records_with_avx512(const std::byte* records, size_t record_size, size_t record_count,
                              uint64_t* hashes);

}  // namespace rangesort::sort
