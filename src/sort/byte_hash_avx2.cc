// Compiled with -mavx2, so it must instantiate no inline function that other files share.
#include "sort/byte_hash_avx2.h"

namespace rangesort::sort {

uint64_t hash_with_avx2(const void* data, size_t size_bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size_bytes, seed);
}

void update_hash_with_avx2(XXH3_state_t* state, const void* data, size_t size_bytes) {
  XXH3_64bits_update(state, data, size_bytes);
}

}  // namespace rangesort::sort
