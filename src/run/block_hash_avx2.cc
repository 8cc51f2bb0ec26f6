// Compiled with -mavx2, so it must instantiate no inline function that other files share.
#include <xxhash.h>

#include "run/block_hash.h"

namespace rangesort::run {

uint64_t hash_with_avx2(const void* data, size_t size_bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size_bytes, seed);
}

}  // namespace rangesort::run
