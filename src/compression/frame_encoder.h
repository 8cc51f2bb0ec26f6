// Encodes the frames of one file with the encoder that suits its records, as measured on occasional
// probe frames. Measurements: journal/record-frames.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "base/status.h"
#include "compression/column_frame.h"
#include "compression/frame_codec.h"

namespace rangesort::compression {

// What is written instead of libzstd's frames, where it suits the records.
enum class RecordFrameFormat : uint8_t { kZstd, kColumns };

// Returns only frames that libzstd has written, or that the readers' decoder has decoded to their
// content, so that a hash of the stored bytes proves the content. Not thread-safe.
class FrameEncoder {
 public:
  static constexpr size_t kWorkspaceBytes = kColumnWorkspaceBytes;

  // `workspace` is 8-byte aligned and outlives the encoder.
  FrameEncoder(std::span<std::byte> workspace, uint32_t record_size,
               RecordFrameFormat format = RecordFrameFormat::kZstd);

  // Returns the frame, a prefix of `output`, which holds get_max_frame_bytes. `content` is whole
  // records, of at most kMaxFrameContentBytes. The file has at least `known_file_bytes` of content.
  Result<std::span<const std::byte>> encode_frame(std::span<const std::byte> content,
                                                  uint64_t known_file_bytes,
                                                  std::span<std::byte> output);

  // Returns the number of frames so far that libzstd did not write.
  uint64_t get_record_frame_count() const { return record_frame_count_; }

 private:
  // Returns the size of a frame of its content in its output, or 0.
  using RecordEncoder = std::function<size_t(std::span<const std::byte>, std::span<std::byte>)>;

  bool is_probe_due() const;
  RecordEncoder learn_record_encoder(std::span<const std::byte> content,
                                     uint64_t known_file_bytes) const;
  bool decodes_to_content(std::span<const std::byte> frame, std::span<const std::byte> content);
  Result<size_t> probe_encoders(std::span<const std::byte> content, uint64_t known_file_bytes,
                                std::span<std::byte> output);
  Result<size_t> encode_with_chosen_encoder(std::span<const std::byte> content,
                                            std::span<std::byte> output);
  Result<size_t> encode_with_library(std::span<const std::byte> content,
                                     std::span<std::byte> output);
  // Returns 0 if the frame exceeds `max_frame_bytes` or is wrong.
  size_t encode_and_verify(std::span<const std::byte> content, std::span<std::byte> output,
                           size_t max_frame_bytes);

  const uint32_t record_size_;
  const RecordFrameFormat format_;
  // The two encoders and the decoded content use this in turn.
  std::span<std::byte> workspace_;
  std::span<std::byte> decoder_workspace_;
  std::optional<LibraryFrameEncoder> library_encoder_;  // Present while it has the workspace.
  RecordEncoder record_encoder_;                        // Present while it is chosen.
  ZSTD_DCtx_s* decoder_ = nullptr;

  bool may_probe_;
  uint64_t record_frame_count_ = 0;
  uint64_t declined_frame_count_ = 0;  // By the chosen encoder, in succession.
  uint64_t frames_since_probe_ = 0;
  uint64_t min_probe_interval_ = 0;  // In frames.
  size_t probe_frame_bytes_ = 0;
  size_t last_frame_bytes_ = 0;
};

}  // namespace rangesort::compression
