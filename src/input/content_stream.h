// The decompressed bytes of one input file, with its header and without its trailer.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "compression/decoder.h"
#include "compression/frame_checksums.h"
#include "input/checkpoint.h"
#include "input/hash_checker.h"
#include "input/prefetcher.h"
#include "proto/job.pb.h"
#include "sort/byte_hash.h"

namespace rangesort::input {

class ContentStream {
 public:
  // `start` is that of a frame, and of the request. See make_zstd_decoder for `workspace`. All
  // arguments must outlive this object.
  ContentStream(const proto::InputFile& file, const FrameBoundary& start, Prefetcher& prefetcher,
                size_t request_index, std::span<std::byte> workspace);

  // Continues a frame, from the RestartPoint that `start` is of. Call it first.
  Status restore_decoder_state(std::string_view state);

  // Fills `buffer`, unless the file ends first, and returns the number of bytes written. Errors are
  // those of input_errors.h and of storage.
  Result<size_t> read_content(std::span<std::byte> buffer);

  // Discards up to `size_bytes`, calling `on_skipped` meanwhile, whose error it returns.
  Status skip_content(uint64_t size_bytes, absl::FunctionRef<Status()> on_skipped);

  // Moves to the last member of bgzip that starts at or before `content_offset`, if the stated
  // sizes are true. Call it first, at the start of the file. `on_skipped` is as above.
  Status skip_bgzip_members(uint64_t content_offset, absl::FunctionRef<Status()> on_skipped);
  // Makes it an error if a member of bgzip has another size than it states.
  void require_stated_sizes() { requires_stated_sizes_ = true; }
  // Verifies the rest of an unfinished member of bgzip. Call it last.
  Status finish_bgzip_member();

  // Returns what read_content will return next, valid until then: at least `size_bytes`, unless the
  // file ends first.
  Result<std::string_view> peek_content(size_t size_bytes);

  // `callback` is called at the end of each frame.
  void set_frame_callback(std::function<void(const FrameBoundary&)> callback) {
    on_frame_end_ = std::move(callback);
  }
  // `callback` gets the first restart point after each `interval_bytes` of content.
  void set_restart_callback(uint64_t interval_bytes,
                            std::function<void(const RestartPoint&)> callback);
  // Unless it is null, `checker` gets the stored bytes as they are decoded.
  void set_hash_checker(HashChecker* checker) { hash_checker_ = checker; }
  // Includes what peek_content has returned, and up to the size of the trailer beyond that.
  StreamPosition get_decoded_position() const { return position_; }
  // Of the stored bytes from the start to that position.
  uint64_t get_stored_checksum() const { return stored_hasher_.get_hash(); }

 private:
  Result<size_t> decode_content(std::span<std::byte> buffer);
  Status end_frame();
  void report_restart_point();
  Status report_decoder_error(const Status& error) const;
  Status report_truncation() const;

  const proto::InputFile& file_;
  Prefetcher& prefetcher_;
  const size_t request_index_;
  const std::unique_ptr<compression::Decoder> decoder_;
  StreamPosition position_;
  std::span<const std::byte> input_;  // From `position_`.
  uint64_t frame_offset_;             // Compressed, of the unfinished or the next frame.
  std::string frame_start_;           // The first bytes there.
  std::string peeked_content_;
  std::function<void(const FrameBoundary&)> on_frame_end_;
  std::function<void(const RestartPoint&)> on_restart_point_;
  uint64_t restart_interval_bytes_ = 0;
  uint64_t next_restart_offset_ = UINT64_MAX;  // In the content.
  compression::FrameChecksums frame_checksums_;
  bool requires_stated_sizes_ = false;
  HashChecker* hash_checker_ = nullptr;
  sort::ByteHasher stored_hasher_;
};

// Returns `size_bytes` from `offset_bytes` after the header of a raw or compressed file, or fewer
// at its end. The size need not be known. Decompresses from the start, so keep `offset_bytes`
// small.
Result<std::string> read_content(const proto::InputFile& file, uint64_t offset_bytes,
                                 uint64_t size_bytes);

// As read_content, in pieces that fill `buffer`, except for the last.
Status visit_content(const proto::InputFile& file, uint64_t offset_bytes, uint64_t size_bytes,
                     std::span<std::byte> buffer,
                     absl::FunctionRef<Status(std::span<std::byte>)> visit);

}  // namespace rangesort::input
