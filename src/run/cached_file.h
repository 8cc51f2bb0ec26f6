#pragma once

#include <atomic>
#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <span>
#include <string>

#include "base/mutex.h"
#include "base/status.h"
#include "run/read_cache.h"

namespace rangesort::run {

// A run file that is not on a local disk.
struct RemoteFile {
  std::string url;
  uint64_t size_bytes = 0;
  RangeReader read_range;
};

// Reads a run from the page cache until that lacks a page, and from then on through a ReadCache,
// with O_DIRECT. A remote file always uses that cache. Loads are hints: their errors are left to
// the read that follows. Thread-safe.
class CachedFile {
 public:
  // `descriptor` is that of `path`. It must outlive the object, and so must any `cache`.
  CachedFile(std::string path, int descriptor, uint64_t size_bytes, ReadCache* cache);
  CachedFile(RemoteFile file, ReadCache& cache);
  CachedFile(const CachedFile&) = delete;
  CachedFile& operator=(const CachedFile&) = delete;
  ~CachedFile();

  // Returns null until is_cached has found a page missing from the page cache.
  const ReadCache* get_read_cache() const { return uses_read_cache_ ? cache_ : nullptr; }

  // Never waits for a disk. Returns true if there is no ReadCache, or the file system cannot tell.
  bool is_cached(FileRange range);

  // As is_cached and read_range together, in one system call. Returns false without an answer if
  // any other state or an error needs those two.
  bool try_read_page_cache(uint64_t offset, std::span<std::byte> output);

  // As read_fully. Reads exactly the given bytes from the disk if they are not cached.
  Status read_range(uint64_t offset, std::span<std::byte> output) const;

  // Loads only the pages of `range`. No load method reads the disk if its range is cached.
  void load_range(FileRange range);
  // Extends `range` to whole reads of the cache, for searches that read one run at a time.
  void load_aligned_range(FileRange range);
  // Loads up to `end_offset`. Reads further ahead and behind only where no earlier slice has, so at
  // most once for each byte.
  void load_slice(FileRange slice, uint64_t end_offset);
  // As load_slice, for a part of the indexes, which start at `index_offset`.
  void load_index_range(FileRange range, uint64_t index_offset);

  // Lets the cache evict a range that has been served.
  void release_range(FileRange range);

  // A store answers too slowly for readers to wait at the end of each read. Returns true once after
  // each load that slices up to `served_offset` have come near the end of. Call prefetch_slices
  // then, on any thread. Never waits.
  bool needs_prefetch(uint64_t served_offset);
  void prefetch_slices();

 private:
  using Interval = boost::icl::right_open_interval<uint64_t>;
  using IntervalSet = boost::icl::interval_set<uint64_t, std::less, Interval>;

  struct ReadHistory {
    Mutex mutex;  // Held during a load, in which its range still looks uncached.
    IntervalSet intervals ABSL_GUARDED_BY(mutex);
  };

  FileRange align_range(FileRange range, uint64_t alignment_bytes) const;
  FileRange read_disk(FileRange range);
  uint64_t choose_read_ahead_bytes(const IntervalSet& intervals, uint64_t offset) const;
  void read_ahead(FileRange range, uint64_t min_offset, uint64_t min_end_offset,
                  ReadHistory& history) ABSL_EXCLUSIVE_LOCKS_REQUIRED(history.mutex);

  uint64_t choose_prefetch_bytes() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(slice_reads_.mutex);
  void schedule_prefetch() ABSL_EXCLUSIVE_LOCKS_REQUIRED(slice_reads_.mutex);

  const std::string path_;
  const int descriptor_;
  const RangeReader read_remote_range_;  // Empty for a local file.
  const uint64_t size_bytes_;
  ReadCache* const cache_;
  const uint64_t file_id_;
  std::atomic<bool> uses_read_cache_ = false;
  std::atomic<uint64_t> prefetch_offset_ = UINT64_MAX;  // See needs_prefetch.
  ReadHistory slice_reads_;
  ReadHistory index_reads_;
};

}  // namespace rangesort::run
