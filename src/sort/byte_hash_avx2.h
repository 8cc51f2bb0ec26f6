// XXH3_64bits_withSeed and XXH3_64bits_update, compiled for AVX2.
#pragma once

#include <xxhash.h>

#include <cstddef>
#include <cstdint>

namespace rangesort::sort {

uint64_t hash_with_avx2(const void* data, size_t size_bytes, uint64_t seed);
void update_hash_with_avx2(XXH3_state_t* state, const void* data, size_t size_bytes);

}  // namespace rangesort::sort
