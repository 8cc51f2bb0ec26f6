// A worker's own cache of the runs that the page cache lacks. Measurements: journal/read-cache.md.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/mutex.h"
#include "base/sizes.h"
#include "base/status.h"

namespace rangesort::run {

struct FileRange {
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;

  uint64_t get_size_bytes() const { return end_offset - begin_offset; }
};

// Fills `output` from `offset` of a file. Thread-safe.
using RangeReader = std::function<Status(uint64_t offset, std::span<std::byte> output)>;

// Holds aligned pages of files. Evicts the oldest served page, or else the oldest page. It
// takes memory from the first load until the last file is removed. Thread-safe.
class ReadCache {
 public:
  // A device takes at least 128 separate pages in one request.
  static constexpr uint64_t kPageBytes = 16 * kKiB;
  // A hard disk transfers this much in about twice the time of a seek.
  static constexpr uint64_t kMaxReadBytes = 128 * kPageBytes;
  // Holds the parts of 20 runs that 500 reducers fetch at one time, if the runs take up to 1 GB:
  // journal/read-cache-size.md.
  static constexpr uint64_t kMaxBorrowedBytes = 256 * kMiB;

  // Both are called for each load, with a lock held.
  struct Limits {
    // The cache uses the smallest result since its first load.
    std::function<uint64_t()> get_own_bytes;
    // At most kMaxBorrowedBytes. After a decrease, the next load or apply_limits frees the excess.
    std::function<uint64_t()> get_borrowed_bytes = [] { return 0; };
  };

  // Returns the size of a read, in whole pages and possibly 0, if each of `stream_count` sequential
  // readers keeps one in the cache. A third of the cache is left for requests that arrive out of
  // order.
  static uint64_t compute_read_bytes(uint64_t capacity_bytes, uint64_t stream_count);

  explicit ReadCache(Limits limits) : limits_(std::move(limits)) {}

  // Returns an id that no other file gets.
  uint64_t add_file();
  // Requires that the file has no load in progress.
  void remove_file();

  uint64_t get_capacity_bytes() const;
  // Frees the memory above the current limits.
  void apply_limits();

  // As compute_read_bytes, for `stream_count` readers of each file.
  uint64_t get_read_bytes(uint64_t stream_count = 1) const;
  // Returns whether two reads of kMaxReadBytes for each file would evict no unserved page.
  bool has_spare_capacity() const;

  bool contains_range(uint64_t file_id, FileRange range) const;

  // Returns false if a page is absent.
  bool try_read_range(uint64_t file_id, uint64_t offset, std::span<std::byte> output) const;

  // Reads the pages from the first to the last absent one of `range` with one call, and returns
  // that part. `descriptor` may have O_DIRECT. After an error, pages stay absent.
  // Requires: `range` has whole pages, except at the end of the file.
  FileRange load_range(uint64_t file_id, int descriptor, FileRange range);
  // Likewise, with one call for each kMaxReadBytes, through a temporary buffer.
  FileRange load_range(uint64_t file_id, const RangeReader& read_range, FileRange range);

  // Counts `range` as served.
  void release_range(uint64_t file_id, FileRange range);

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // The file's id, and the page's offset in it.
  struct Page {
    size_t buffer_offset = 0;
    Key key;
    uint64_t served_bytes = 0;
  };
  using PageList = std::list<Page>;
  struct Load {
    std::vector<Page> pages;     // Consecutive in the file.
    std::vector<iovec> targets;  // One for each page.
    uint64_t discard_count = 0;  // discard_count_ at the start.
  };

  Load start_load(uint64_t file_id, FileRange range);
  // Keeps the pages that end at or before `read_end_offset`, and frees the others.
  void finish_load(const Load& load, uint64_t read_end_offset);
  uint64_t compute_own_bytes() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  uint64_t compute_capacity_bytes() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void update_capacity() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void discard_excess_memory() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<size_t> allocate_page() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void free_page(Key key) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  PageList& get_list(const Page& page) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Limits limits_;
  mutable Mutex mutex_;
  uint64_t file_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t last_file_id_ ABSL_GUARDED_BY(mutex_) = 0;
  AlignedBuffer buffer_ ABSL_GUARDED_BY(mutex_);
  uint64_t own_bytes_ ABSL_GUARDED_BY(mutex_) = UINT64_MAX;
  uint64_t capacity_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // The usable part of buffer_.
  uint64_t discard_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // A page that is being loaded is in none of these.
  absl::btree_set<size_t> free_offsets_ ABSL_GUARDED_BY(mutex_);
  PageList served_pages_ ABSL_GUARDED_BY(mutex_);  // Both are in eviction order.
  PageList unserved_pages_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<Key, PageList::iterator> pages_by_key_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::run
