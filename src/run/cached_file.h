// Reads of runs that the page cache does not hold. Measurements: journal/read-cache.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <boost/icl/interval_set.hpp>
#include <chrono>
#include <cstdint>
#include <functional>

#include "base/mutex.h"
#include "base/page_cache.h"
#include "base/sizes.h"

namespace rangesort::run {

struct FileRange {
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;

  uint64_t get_size_bytes() const { return end_offset - begin_offset; }
};

// A hard disk transfers this much in about twice the time of a seek.
inline constexpr uint64_t kMaxReadBytes = 2 * kMiB;

// Returns the size of one read if each of `stream_count` sequential readers keeps one in the cache.
// The rest of the cache is left for reads behind them, and for the slices that are being sent.
constexpr uint64_t compute_read_bytes(uint64_t cache_bytes, uint64_t stream_count) {
  return std::min(cache_bytes / 3 / stream_count, kMaxReadBytes);
}

// The page cache that a worker's open runs share. Thread-safe.
class CacheBudget {
 public:
  // `estimate_bytes` is called at most once a second, and only while a run is not cached.
  explicit CacheBudget(std::function<uint64_t()> estimate_bytes)
      : estimate_bytes_(std::move(estimate_bytes)) {}

  uint64_t get_cache_bytes();

 private:
  friend class CachedFile;

  const std::function<uint64_t()> estimate_bytes_;
  std::atomic<uint64_t> file_count_ = 0;
  Mutex mutex_;
  uint64_t cache_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::chrono::steady_clock::time_point expiry_time_ ABSL_GUARDED_BY(mutex_);
};

// Tests and loads the cached ranges of one run, in place of the kernel's read-ahead. Both are only
// hints: errors are left to the read that follows. Thread-safe.
class CachedFile {
 public:
  // `descriptor` and `budget` must outlive the object.
  CachedFile(int descriptor, uint64_t size_bytes, CacheBudget& budget);
  ~CachedFile() { --budget_.file_count_; }

  // Never waits for a disk.
  bool is_cached(FileRange range);

  uint64_t get_cache_bytes() const { return budget_.get_cache_bytes(); }
  uint64_t get_read_bytes(uint64_t stream_count = 1) const;

  // Loads a slice that is not cached, and the bytes up to `end_offset`. Reads ahead and behind only
  // where no earlier slice has, so at most once for each byte.
  void load_slice(FileRange slice, uint64_t end_offset);

  // Loads the aligned reads that cover `range`, unless it is cached.
  void load_aligned_range(FileRange range);

  // Evicts a range that has been served, unless the whole run is cached. The kernel would prefer
  // those pages, which were used twice, to the ones that wait for their reducer.
  void release_range(FileRange range);

 private:
  using Interval = boost::icl::right_open_interval<uint64_t>;
  using IntervalSet = boost::icl::interval_set<uint64_t, std::less, Interval>;

  static void add_interval(IntervalSet& set, Interval interval);
  Interval align_range(FileRange range, uint64_t alignment_bytes = 1) const;
  Interval load_interval(Interval interval) ABSL_EXCLUSIVE_LOCKS_REQUIRED(load_mutex_);

  const int descriptor_;
  const uint64_t size_bytes_;
  CacheBudget& budget_;
  const bool is_on_tmpfs_;

  Mutex load_mutex_;                                      // Held while a thread reads the disk.
  IntervalSet slice_reads_ ABSL_GUARDED_BY(load_mutex_);  // All that load_slice has read.
  Mutex mutex_ ABSL_ACQUIRED_AFTER(load_mutex_);
  // What may be cached. Testing an uncached page starts a read of it, so nothing else is tested.
  IntervalSet candidates_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> has_missed_ = false;
};

}  // namespace rangesort::run
