#include "run/block_hash.h"

#include <xxhash.h>

namespace rangesort::run {

uint64_t hash_with_context(std::span<const std::byte> bytes,
                           std::initializer_list<uint64_t> context) {
  const uint64_t seed = XXH3_64bits(context.begin(), context.size() * sizeof(uint64_t));
  return __builtin_cpu_supports("avx2") ? hash_with_avx2(bytes.data(), bytes.size(), seed)
                                        : XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace rangesort::run
