// Single zstd frames with a content size and a checksum, encoded and decoded in memory.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace rangesort::compression {

using ByteSpans = std::vector<std::span<const std::byte>>;

// Returns a bound of the size of a frame from FrameEncoder or UncompressedFrame.
size_t get_max_frame_bytes(size_t content_bytes);

// Allocates no memory. Not thread-safe.
class FrameEncoder {
 public:
  // `workspace` is 8-byte aligned and outlives the encoder. Requires that it is large enough for
  // frames of `max_content_bytes`.
  FrameEncoder(std::span<std::byte> workspace, size_t max_content_bytes);

  // Returns the frame, a prefix of `output`, which holds get_max_frame_bytes.
  Result<std::span<const std::byte>> encode_frame(std::span<const std::byte> content,
                                                  std::span<std::byte> output);

 private:
  ZSTD_CCtx_s* context_;  // In the workspace.
};

// A frame of raw blocks, whose size is known before its content. The library cannot write one.
class UncompressedFrame {
 public:
  static size_t get_frame_bytes(size_t content_bytes);

  // Returns the parts of the frame in order. They refer to `content`, which is not empty, and to
  // this object until the next call.
  ByteSpans encode_frame(std::span<const std::byte> content);

 private:
  std::array<unsigned char, 9> frame_header_{};
  std::vector<std::array<unsigned char, 3>> block_headers_;
  std::array<unsigned char, 4> checksum_{};
};

// Needs no window beside the content, whatever a frame's header states. Not thread-safe.
class FrameDecoder {
 public:
  FrameDecoder();

  // Returns kDataLoss unless `frame` is valid and fills `content` exactly.
  Status decode_frame(std::span<const std::byte> frame, std::span<std::byte> content);

 private:
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> context_;
};

}  // namespace rangesort::compression
