// The decompressed bytes of one input file, header included.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/status.h"
#include "compression/decoder.h"
#include "input/prefetcher.h"
#include "proto/job.pb.h"

namespace rangesort::input {

struct StreamPosition {
  uint64_t compressed_offset = 0;
  uint64_t content_offset = 0;
};

class ContentStream {
 public:
  // `start` is that of a frame, and of the request. See make_zstd_decoder for `workspace`. All
  // arguments must outlive this object.
  ContentStream(const proto::InputFile& file, StreamPosition start, Prefetcher& prefetcher,
                size_t request_index, std::span<std::byte> workspace);

  // Fills `buffer`, unless a frame ends at `compressed_end` first. Returns the number of bytes
  // written. Errors are those of input_errors.h, of storage, and kResourceExhausted for a window
  // that exceeds the workspace.
  Result<size_t> read_content(std::span<std::byte> buffer, uint64_t compressed_end);
  Result<size_t> read_content(std::span<std::byte> buffer) {
    return read_content(buffer, file_.compressed_bytes());
  }

  // `callback` is called at the end of each frame.
  void set_frame_callback(std::function<void(StreamPosition)> callback) {
    on_frame_end_ = std::move(callback);
  }
  StreamPosition get_position() const { return position_; }
  const compression::Decoder& get_decoder() const { return *decoder_; }

 private:
  Status report_decoder_error(const Status& error) const;
  Status report_truncation(uint64_t compressed_end) const;

  const proto::InputFile& file_;
  Prefetcher& prefetcher_;
  const size_t request_index_;
  const std::unique_ptr<compression::Decoder> decoder_;
  StreamPosition position_;
  std::span<const std::byte> input_;  // From `position_`.
  uint64_t frame_offset_;             // Compressed, of the unfinished or the next frame.
  std::string frame_start_;           // The first bytes there.
  std::function<void(StreamPosition)> on_frame_end_;
};

// Returns `size_bytes` from `offset_bytes` after the header of a raw or compressed file, or fewer
// at its end. The size need not be known. Decompresses from the start, so keep `offset_bytes`
// small.
Result<std::string> read_content(const proto::InputFile& file, uint64_t offset_bytes,
                                 uint64_t size_bytes);

}  // namespace rangesort::input
