// XXH3-64 of long byte sequences, with AVX2 if the processor has it.
#pragma once

#include <xxhash.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace rangesort::sort {

uint64_t hash_bytes(std::span<const std::byte> bytes, uint64_t seed = 0);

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
