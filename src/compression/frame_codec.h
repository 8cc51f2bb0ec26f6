// Single zstd frames with a content size and a checksum, encoded and decoded in memory.
#pragma once

#include <xxhash.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace rangesort::compression {

// Returns a bound of the size of a frame from any encoder of this directory.
size_t get_max_frame_bytes(size_t content_bytes);

// Encodes with libzstd. Allocates no memory. Not thread-safe.
class LibraryFrameEncoder {
 public:
  // `workspace` is 8-byte aligned and outlives the encoder. Requires that it is large enough for
  // frames of `max_content_bytes`.
  LibraryFrameEncoder(std::span<std::byte> workspace, size_t max_content_bytes);

  // Returns the frame, a prefix of `output`, which holds get_max_frame_bytes.
  Result<std::span<const std::byte>> encode_frame(std::span<const std::byte> content,
                                                  std::span<std::byte> output);

 private:
  ZSTD_CCtx_s* context_;  // In the workspace.
};

// Writes frames of raw blocks, whose size is known before their content. The library cannot. The
// content is produced directly in the output, so each block holds whole records.
class RawFrameEncoder {
 public:
  // Writes at least one record to a span that holds one, and returns the number of bytes.
  using ContentSource = std::function<Result<size_t>(std::span<std::byte>)>;

  explicit RawFrameEncoder(uint32_t record_size);

  size_t get_frame_bytes(size_t content_bytes) const;
  // Requires: `content_bytes` is a positive number of whole records, and !needs_content().
  void start_frame(size_t content_bytes);
  bool needs_content() const { return content_bytes_ > 0; }
  // Writes the next bytes to `space` and returns their count, which is 0 after the last frame.
  // Requires: `space` holds one record, and at least 16 bytes.
  Result<size_t> produce_bytes(std::span<std::byte> space, const ContentSource& produce_content);

 private:
  void add_field(uint64_t value, size_t size_bytes);
  void start_block();

  uint32_t record_size_;
  size_t max_block_bytes_;
  XXH64_state_t checksum_{};
  std::vector<std::byte> fields_;  // They precede the next content.
  // What remains of the frame and of its current block.
  size_t content_bytes_ = 0;
  size_t block_bytes_ = 0;
};

// Also decodes column frames. Needs no window beside the content, whatever a frame's header states.
// Not thread-safe.
class FrameDecoder {
 public:
  // Without `checks_checksums`, the caller must check the content of each frame.
  explicit FrameDecoder(bool checks_checksums = true);

  // Returns kDataLoss unless `frame` is valid and fills `content` exactly.
  Status decode_frame(std::span<const std::byte> frame, std::span<std::byte> content);

 private:
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> context_;
  std::unique_ptr<std::byte[]> column_workspace_;  // From the first column frame on.
};

}  // namespace rangesort::compression
