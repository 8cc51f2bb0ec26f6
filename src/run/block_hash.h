#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <span>

namespace rangesort::run {

// Returns XXH3-64 of `bytes`, seeded with XXH3-64 of the little-endian `context` values.
uint64_t hash_with_context(std::span<const std::byte> bytes,
                           std::initializer_list<uint64_t> context);

}  // namespace rangesort::run
