#include "sort/byte_hash.h"

#include "sort/byte_hash_avx2.h"

namespace rangesort::sort {

uint64_t hash_bytes(std::span<const std::byte> bytes, uint64_t seed) {
  return __builtin_cpu_supports("avx2") ? hash_with_avx2(bytes.data(), bytes.size(), seed)
                                        : XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t hash_with_context(std::span<const std::byte> bytes,
                           std::initializer_list<uint64_t> context) {
  return hash_bytes(bytes, XXH3_64bits(context.begin(), context.size() * sizeof(uint64_t)));
}

void ByteHasher::add_bytes(std::span<const std::byte> bytes) {
  if (__builtin_cpu_supports("avx2")) {
    update_hash_with_avx2(&state_, bytes.data(), bytes.size());
  } else {
    XXH3_64bits_update(&state_, bytes.data(), bytes.size());
  }
}

}  // namespace rangesort::sort
