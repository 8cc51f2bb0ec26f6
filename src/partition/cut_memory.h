// A worker keeps a job's cuts outside its arena, so their number is limited. Beyond the limit, a
// job gets fewer hints and more rounds of rebalancing, and the same output.
#pragma once

#include <cstdint>

#include "base/sizes.h"

namespace rangesort::partition {

// Of the allowance above --memory.
inline constexpr uint64_t kCutAllowanceBytes = 6 * kMiB;
// Beyond this, cuts and their queries also fragment the heap, so a worker takes their memory from
// its read cache.
inline constexpr uint64_t kMaxUncountedCutBytes = 2 * kMiB;

// Counts the job's hints, and either their message or a query of as many cuts.
constexpr uint64_t get_cut_memory_bytes(uint64_t cut_count, uint32_t key_size) {
  return cut_count * (4 * key_size + 320);
}

// Returns the limit on the hints of a plan with `slot_bytes`, and on the cuts of each query.
constexpr uint64_t get_max_cut_bytes(uint64_t slot_bytes) {
  return kCutAllowanceBytes + slot_bytes / 64;
}

constexpr uint64_t get_max_cut_count(uint64_t slot_bytes, uint32_t key_size) {
  return get_max_cut_bytes(slot_bytes) / get_cut_memory_bytes(1, key_size);
}

}  // namespace rangesort::partition
