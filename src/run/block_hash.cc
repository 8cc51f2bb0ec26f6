#include "run/block_hash.h"

#include <xxhash.h>

#include "sort/byte_hash.h"

namespace rangesort::run {

uint64_t hash_with_context(std::span<const std::byte> bytes,
                           std::initializer_list<uint64_t> context) {
  const uint64_t seed = XXH3_64bits(context.begin(), context.size() * sizeof(uint64_t));
  return sort::hash_bytes(bytes, seed);
}

}  // namespace rangesort::run
