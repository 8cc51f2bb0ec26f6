// XXH3-64 of long byte sequences, with AVX2 if the processor has it.
#pragma once

#include <xxhash.h>

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <span>

namespace rangesort::sort {

uint64_t hash_bytes(std::span<const std::byte> bytes, uint64_t seed = 0);

// Returns hash_bytes, seeded with XXH3-64 of the little-endian `context` values.
uint64_t hash_with_context(std::span<const std::byte> bytes,
                           std::initializer_list<uint64_t> context);

// Computes hash_bytes, with seed 0, of a sequence that arrives in parts. Copyable.
class ByteHasher {
 public:
  ByteHasher() { XXH3_64bits_reset(&state_); }

  void add_bytes(std::span<const std::byte> bytes);
  uint64_t get_hash() const { return XXH3_64bits_digest(&state_); }

 private:
  XXH3_state_t state_;
};

}  // namespace rangesort::sort
