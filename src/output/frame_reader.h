// Decompresses the blocks of a compressed range file, each of which is one zstd frame.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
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
  // `file` has been passed to describe_range_content.
  FrameReader(proto::InputFile file, uint64_t block_bytes)
      : file_(std::move(file)), block_bytes_(block_bytes) {}

  // Fills `records` with whole blocks from `offset_bytes` of the decompressed file. Returns
  // kDataLoss if a frame or the seek table is corrupt. `workspace` is empty, so that the heap is
  // used, or holds two blocks.
  Status read_blocks(uint64_t offset_bytes, std::span<std::byte> records,
                     std::span<std::byte> workspace = {});

 private:
  // The start of each frame, and then that of the seek table.
  using FrameOffsets = std::shared_ptr<const std::vector<uint64_t>>;

  Result<FrameOffsets> get_frame_offsets(bool is_last_read);
  Result<FrameOffsets> read_seek_table() const;

  const proto::InputFile file_;
  const uint64_t block_bytes_;
  Mutex mutex_;
  FrameOffsets frame_offsets_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::output
