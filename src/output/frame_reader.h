// Decompresses the blocks of a compressed range file, each of which is one zstd frame.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::output {

// Checks each frame against its own checksum, which does not depend on its position. Thread-safe.
class FrameReader {
 public:
  // `file` has been passed to describe_range_content. The reader keeps the offsets of a read's
  // frames and of `max_cached_count` more on each side, and reads the seek table again for others.
  // `checks_checksums` is as for FrameDecoder.
  FrameReader(proto::InputFile file, uint64_t block_bytes, uint64_t max_cached_count = UINT32_MAX,
              bool checks_checksums = true)
      : file_(std::move(file)),
        block_bytes_(block_bytes),
        max_cached_count_(max_cached_count),
        checks_checksums_(checks_checksums) {}

  // Fills `records` with whole blocks from `offset_bytes` of the decompressed file. Returns
  // kDataLoss if a frame or the seek table is corrupt. `workspace` is empty, so that the heap is
  // used, or holds two blocks.
  Status read_blocks(uint64_t offset_bytes, std::span<std::byte> records,
                     std::span<std::byte> workspace = {});

  // Returns the start of each of these frames, and then the end of the last.
  Result<std::vector<uint64_t>> locate_frames(size_t begin_index, size_t end_index);

  // Fills `records` from `frames`, which are the stored bytes between `offsets`.
  Status decode_frames(std::span<const uint64_t> offsets, std::span<const std::byte> frames,
                       std::span<std::byte> records) const;

 private:
  // As locate_frames, for all frames.
  Result<std::vector<uint64_t>> read_seek_table() const;

  const proto::InputFile file_;
  const uint64_t block_bytes_;
  const uint64_t max_cached_count_;
  const bool checks_checksums_;
  Mutex mutex_;
  size_t first_cached_index_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<uint64_t> cached_offsets_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::output
