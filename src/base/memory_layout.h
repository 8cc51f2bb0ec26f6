// How a worker divides --memory, and how many records a task can hold. The planner and the
// worker both use these functions, so a planned task always fits.
//
// Tasks share one arena. A *slot* is an equal share of it for each of `slot_count` tasks, which is
// what a task gets unless it names its own sizes. A task computes on one thread. There are more
// slots than --threads, so that one task's I/O overlaps another's computation.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/sizes.h"

namespace rangesort {

inline constexpr uint64_t kMinWorkerMemoryBytes = 16 * kMiB;
inline constexpr uint64_t kPageBytes = 4 * kKiB;

// Sort entries and their temporary copy.
inline constexpr uint64_t kSortBytesPerRecord = 16;
// Slice descriptor and merge state of one run in a reducer, not counting one copy of its key.
inline constexpr uint64_t kMergeBytesPerRun = 96;

// What one task takes from the arena.
struct TaskMemory {
  // A map's records, sort entries and staging, or a reducer's window and staging.
  uint64_t memory_bytes = 0;
  // The buffer of a reducer's output file. The reducer keeps it while a map uses the other part.
  uint64_t output_buffer_bytes = 0;
};

// Returns one of `task_count` equal shares of an arena, in whole pages.
constexpr TaskMemory compute_equal_share(uint64_t arena_bytes, uint64_t task_count) {
  const uint64_t share_bytes = arena_bytes / task_count;
  const uint64_t output_bytes = std::min(share_bytes / 7 / (64 * kKiB) * (64 * kKiB), 64 * kMiB);
  return {(share_bytes - output_bytes) / kPageBytes * kPageBytes, output_bytes};
}

struct MemoryLayout {
  uint64_t arena_bytes = 0;  // Depends on --memory only.
  uint32_t slot_count = 0;
  // The two parts of compute_equal_share(arena_bytes, slot_count).
  uint64_t slot_bytes = 0;
  uint64_t output_buffer_bytes = 0;
  // The fetch server's buffers, and fetch connections in both directions.
  uint64_t serving_bytes = 0;
  // Cached pages of run indexes.
  uint64_t index_cache_bytes = 0;
};

// Requires: memory_bytes >= kMinWorkerMemoryBytes and thread_count >= 1.
constexpr MemoryLayout compute_memory_layout(uint64_t memory_bytes, uint32_t thread_count) {
  // 33 MiB keeps the connections to and from 1,000 workers open: journal/connections.md.
  const uint64_t connection_bytes =
      std::min((memory_bytes - std::min(memory_bytes, 64 * kMiB)) / 5, 33 * kMiB);
  const uint64_t serving_bytes = std::max(memory_bytes / 20, connection_bytes);
  const uint64_t index_cache_bytes = std::clamp(5 * kMiB, memory_bytes / 50, memory_bytes / 20);
  const uint64_t arena_bytes =
      (memory_bytes - serving_bytes - index_cache_bytes) / kPageBytes * kPageBytes;
  const auto slot_count = static_cast<uint32_t>(
      std::min<uint64_t>(thread_count + std::max(1U, thread_count / 4), arena_bytes / (7 * kMiB)));
  const TaskMemory slot = compute_equal_share(arena_bytes, slot_count);
  return {arena_bytes,   slot_count,       slot.memory_bytes, slot.output_buffer_bytes,
          serving_bytes, index_cache_bytes};
}

// Returns the least --memory, in whole MiB, that gives `arena_bytes`.
constexpr uint64_t find_min_worker_memory(uint64_t arena_bytes) {
  uint64_t memory_bytes = std::max(kMinWorkerMemoryBytes, arena_bytes / kMiB * kMiB);
  while (compute_memory_layout(memory_bytes, 1).arena_bytes < arena_bytes) memory_bytes += kMiB;
  return memory_bytes;
}

// Returns the part of a slot that holds blocks being encoded, written, received or decoded.
constexpr uint64_t get_staging_bytes(uint64_t slot_bytes) {
  return std::clamp(slot_bytes / 16 / kPageBytes * kPageBytes, kMiB, 16 * kMiB);
}

// Returns the number of records that a map sorts at once. A larger split is sorted in chunks,
// which the map then merges.
constexpr uint64_t get_chunk_capacity(uint64_t slot_bytes, uint32_t record_size) {
  const uint64_t record_count =
      (slot_bytes - get_staging_bytes(slot_bytes)) / (record_size + kSortBytesPerRecord);
  return std::min<uint64_t>(record_count, UINT32_MAX);
}

// Returns the largest number of chunks that a map can merge in one pass.
constexpr uint64_t get_max_merge_fan_in(uint64_t slot_bytes) {
  return std::min<uint64_t>((slot_bytes - get_staging_bytes(slot_bytes)) / (144 * kKiB), 128);
}

// Returns the number of records in the largest window, or 0 if `run_count` leaves no room.
constexpr uint64_t get_window_capacity(uint64_t slot_bytes, uint32_t record_size, uint32_t key_size,
                                       uint64_t run_count) {
  const uint64_t overhead_bytes =
      get_staging_bytes(slot_bytes) + run_count * (kMergeBytesPerRun + key_size);
  return overhead_bytes >= slot_bytes ? 0 : (slot_bytes - overhead_bytes) / record_size;
}

}  // namespace rangesort
