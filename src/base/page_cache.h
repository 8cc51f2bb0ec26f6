// Control of the page cache for local files. Measurements: journal/local-io.md.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/file_io.h"
#include "base/sizes.h"
#include "base/status.h"

namespace rangesort {

// Of the addresses, offsets and sizes of O_DIRECT transfers.
inline constexpr size_t kDirectIoAlignmentBytes = 4096;

// Makes reads of `descriptor` load only the pages that they ask for.
void disable_read_ahead(int descriptor);

// The largest unit of the page cache on x86-64, and on ARM with 4 KiB pages.
inline constexpr uint64_t kHugePageBytes = 2 * kMiB;

struct FileRange {
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;

  uint64_t get_size_bytes() const { return end_offset - begin_offset; }
};

// Tests, loads and reads the cached pages of a file. The first two are hints: bytes that cannot be
// tested count as cached, and errors are left to the next read. Thread-safe.
class FileCache {
 public:
  // `descriptor` must outlive the object.
  FileCache(int descriptor, uint64_t size_bytes);
  FileCache(const FileCache&) = delete;
  FileCache& operator=(const FileCache&) = delete;
  ~FileCache();

  // Neither waits for a disk nor starts a read.
  bool is_cached(FileRange range) const { return !find_uncached_page(range); }

  // Reads `range` into the cache. An aligned huge page becomes one request to the device.
  void load_range(FileRange range) const;

  // Returns whether the last load was of huge pages. The kernel marks those, and a pread or
  // sendfile of a marked page starts a read-ahead of many MiB, even after disable_read_ahead.
  bool has_marked_pages() const { return has_marked_pages_; }

  // As read_fully, but starts no such read-ahead.
  Status read_range(std::span<std::byte> buffer, uint64_t offset, std::string_view path) const;

 private:
  void unmap_pages(FileRange range) const;
  std::optional<uint64_t> find_uncached_page(FileRange range) const;

  const int descriptor_;
  // Only system calls access it, so a truncated file or a failed disk raises no signal.
  std::span<std::byte> mapping_;
  mutable std::atomic<bool> has_marked_pages_ = false;
};

// As read_fully, for data that is read once: a large range that is not cached is read with
// O_DIRECT. No other thread may use `descriptor`. A large cached range is read in parts.
Status read_without_caching(int descriptor, std::span<std::byte> buffer, uint64_t offset,
                            std::string_view path, const FillCallback& on_filled = {});

}  // namespace rangesort
