// Reads and checks the records of one range file, raw or compressed.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "output/block_index.h"
#include "output/frame_reader.h"
#include "output/manifest.h"
#include "proto/job.pb.h"

namespace rangesort::output {

// Indexes of records or of units (see Manifest); `end` is exclusive.
struct RecordInterval {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_count() const { return end - begin; }
};

// Reads a checksum file in pages, and caches a few. Thread-safe.
class ChecksumFileReader {
 public:
  // The defaults cover 1 GiB of records with a page, and all probes of a key lookup.
  explicit ChecksumFileReader(proto::InputFile file, uint64_t page_checksum_count = 4096,
                              size_t max_page_count = 32)
      : file_(std::move(file)),
        page_checksum_count_(page_checksum_count),
        max_page_count_(max_page_count) {}

  // For the checksums of one range, which `compute_checksums` returns as `file` would store them.
  ChecksumFileReader(const proto::InputFile& file,
                     std::function<Result<std::string>()> compute_checksums)
      : file_(file),
        page_checksum_count_(file.size_bytes()),
        max_page_count_(1),
        compute_checksums_(std::move(compute_checksums)) {}

  const std::string& get_url() const { return file_.url(); }
  Result<uint64_t> read_checksum(uint64_t checksum_index);
  // Frees the cached pages if `end_index` is the end of the file.
  void release_pages(uint64_t end_index);

 private:
  const proto::InputFile file_;
  const uint64_t page_checksum_count_;
  const size_t max_page_count_;
  const std::function<Result<std::string>()> compute_checksums_;  // Empty if the file exists.
  Mutex mutex_;
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> pages_ ABSL_GUARDED_BY(mutex_);
};

// How a range file is divided into blocks, and where their checksums are.
struct RangeBlocks {
  uint32_t unit_size = 0;
  uint32_t block_unit_count = 0;
  uint64_t block_digest = 0;
  // Null, so that nothing is checked, only if the manifest has no block checksums.
  ChecksumFileReader* checksums = nullptr;
  uint64_t checksum_offset_bytes = 0;
  bool has_block_index = false;
  uint64_t max_cached_frame_count = UINT32_MAX;  // See FrameReader.
  // The block checksums prove the records. Those of the frames show that `zstd -d` accepts the
  // file.
  bool checks_frames = true;
};

// Consecutive blocks as they are stored, with all that is needed to decode and check them.
struct StoredBlocks {
  RecordInterval units;
  std::vector<uint64_t> offsets;  // In the stored file: of each block, and of the end of the last.
  std::vector<uint64_t> checksums;
  std::span<std::byte> bytes;
};

// A block is the smallest part of the file that can be read and checked. Intervals count units.
// Thread-safe.
class RangeReader {
 public:
  // `file` has been passed to describe_range_content. `blocks.checksums` must outlive the reader.
  RangeReader(proto::InputFile file, const RangeBlocks& blocks);

  const std::string& get_url() const { return file_.url(); }
  uint64_t get_unit_count() const { return file_.size_bytes() / blocks_.unit_size; }
  uint64_t count_blocks() const;

  // Returns the block that holds the unit.
  RecordInterval find_block(uint64_t unit_index) const;

  // Returns the first blocks that hold `units`: one, and as many more as fit in `max_bytes`.
  RecordInterval find_blocks(RecordInterval units, uint64_t max_bytes) const;

  // Fills `records` with `blocks`, one or more whole blocks. Returns kDataLoss if one is corrupt.
  // `workspace` is as for FrameReader::read_blocks.
  Status read_blocks(RecordInterval blocks, std::span<std::byte> records,
                     std::span<std::byte> workspace = {}) const;

  // These three do the work of read_blocks in steps. Require: the file has block checksums.
  // Returns the offsets for StoredBlocks.
  Result<std::vector<uint64_t>> locate_blocks(RecordInterval blocks) const;
  // Fills the checksums and the bytes.
  Status load_blocks(StoredBlocks& stored) const;
  // Makes no request. `blocks` are among those of `stored`.
  Status decode_blocks(const StoredBlocks& stored, RecordInterval blocks,
                       std::span<std::byte> records) const;

  // Only read_blocks shows that the entry is intact. Without a block index, it has only the
  // checksum. Requires: the file has block checksums.
  Result<BlockEntry> read_block_entry(uint64_t block_index) const;

  // Returns the offset of the first record that starts in or after the block, but at most
  // `max_offset`. As above, it is unchecked. Requires: the file has a block index.
  Result<uint64_t> find_record_start(uint64_t block_index, uint64_t max_offset) const;

  // Frees the pages of the checksum file if this is its last range. Otherwise a read would keep
  // 32 MB for each TB.
  void release_checksums() const;

 private:
  // `get_checksum` takes the index of a block in the file.
  Status check_blocks(RecordInterval blocks, std::span<const std::byte> records,
                      absl::FunctionRef<Result<uint64_t>(uint64_t)> get_checksum) const;
  Result<uint64_t> read_block_checksum(uint64_t block_index) const;
  // Returns the index of the block's first word in the checksum file.
  uint64_t locate_checksum(uint64_t block_index) const;

  proto::InputFile file_;
  RangeBlocks blocks_;
  std::unique_ptr<FrameReader> frames_;  // Null for a raw file.
};

}  // namespace rangesort::output
