#pragma once

#include <cstddef>
#include <cstdint>

#include "base/mutex.h"
#include "base/page_cache.h"

namespace rangesort::run {

// Chooses the size of a worker's reads of uncached runs. Large reads serve the next reducers too,
// but only if the page cache keeps one for each run until they ask. So the size halves while
// little of what is read gets served, and doubles while much of it is. Thread-safe.
class ReadAheadTuner {
 public:
  static constexpr uint64_t kMaxReadBytes = kHugePageBytes;

  // Returns a power of two.
  uint64_t get_read_bytes() const;

  // Counts a slice that is served for a request of `run_count` runs.
  void record_slice(uint64_t size_bytes, size_t run_count);

  // Counts a read from the disk for slices.
  void record_read(uint64_t size_bytes);

 private:
  mutable Mutex mutex_;
  uint64_t read_bytes_ ABSL_GUARDED_BY(mutex_) = kMaxReadBytes;
  size_t run_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // Since the last decision.
  uint64_t loaded_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t served_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rangesort::run
