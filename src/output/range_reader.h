// Reads and checks the records of one range file, raw or compressed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "output/frame_reader.h"
#include "output/manifest.h"
#include "proto/job.pb.h"

namespace rangesort::output {

// Record indexes; `end` is exclusive.
struct RecordInterval {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_count() const { return end - begin; }
};

// Reads a checksum file in pages, and caches a few. Thread-safe.
class ChecksumFileReader {
 public:
  explicit ChecksumFileReader(proto::InputFile file) : file_(std::move(file)) {}

  const std::string& get_url() const { return file_.url(); }
  Result<uint64_t> read_checksum(uint64_t checksum_index);
  // Frees the cached pages if `end_index` is the end of the file.
  void release_pages(uint64_t end_index);

 private:
  const proto::InputFile file_;
  Mutex mutex_;
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> pages_ ABSL_GUARDED_BY(mutex_);
};

// A block is the smallest part of the file that can be read and checked. Thread-safe.
class RangeReader {
 public:
  // The range's checksums start at `first_checksum_index` of `checksums`, which is null, so that
  // nothing is checked, only if the manifest has no block checksums. The referenced arguments must
  // outlive the reader.
  RangeReader(const Manifest& manifest, const ManifestRange& range, proto::InputFile file,
              ChecksumFileReader* checksums, uint64_t first_checksum_index);

  const std::string& get_url() const { return file_.url(); }

  // Returns the block that holds the record.
  RecordInterval find_block(uint64_t record_index) const;

  // Fills `records` with `blocks`, one or more whole blocks. Returns kDataLoss if one is corrupt.
  Status read_blocks(RecordInterval blocks, std::span<std::byte> records) const;

  // Frees the pages of the checksum file if this is its last range. Otherwise a read would keep
  // 32 MB for each TB.
  void release_checksums() const;

 private:
  const ManifestRange& range_;
  proto::InputFile file_;
  uint32_t record_size_;
  uint32_t block_record_count_;
  ChecksumFileReader* checksums_;
  uint64_t first_checksum_index_;
  std::unique_ptr<FrameReader> frames_;  // Null for a raw file.
};

}  // namespace rangesort::output
