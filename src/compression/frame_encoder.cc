#include "compression/frame_encoder.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>
#include <cstring>

#include "base/aligned_buffer.h"
#include "base/fault_injection.h"
#include "base/logging.h"
#include "compression/record_frame_encoder.h"
#include "compression/record_matcher.h"

namespace rangesort::compression {
namespace {

// Smaller records have too few equal bytes.
constexpr uint32_t kMinRecordSize = 16;
// A probe takes as long as RecordFrameEncoder saves on 8 frames. A file needs this many.
constexpr uint64_t kMinProbeInterval = 16;
constexpr uint64_t kMaxProbeInterval = 1024;
// A large frame is often alone, such as one with many small shippers. The chosen encoder is given
// up after this many in succession.
constexpr uint64_t kMaxDeclinedFrameCount = 4;

// Nanoseconds to store and read back a byte: journal/field-codec.md.
constexpr double kColumnStoredByteCost = 16;
// Learning a plan from a byte takes as long as encoding 50.
constexpr uint64_t kFileBytesPerSampleByte = 64;
constexpr uint64_t kMinSampleBytes = 32 * kKiB;

bool supports_record_size(RecordFrameFormat format, uint32_t record_size) {
  if (format == RecordFrameFormat::kColumns) return record_size >= columnar::kMinRecordSize;
  return has_avx2() && record_size >= kMinRecordSize &&
         record_size <= RecordMatcher::kMaxRecordSize;
}

}  // namespace

FrameEncoder::FrameEncoder(std::span<std::byte> workspace, uint32_t record_size,
                           RecordFrameFormat format)
    : record_size_(record_size),
      format_(format),
      workspace_(take_prefix(workspace, kWorkspaceBytes)),
      decoder_workspace_(workspace_.subspan(RecordMatcher::kWorkspaceBytes)),
      may_probe_(supports_record_size(format, record_size)) {}

FrameEncoder::RecordEncoder FrameEncoder::learn_record_encoder(std::span<const std::byte> content,
                                                               uint64_t known_file_bytes) const {
  using Content = std::span<const std::byte>;
  const size_t record_size = record_size_;
  const std::span<std::byte> workspace = workspace_;
  if (format_ == RecordFrameFormat::kZstd) {
    return
        [workspace, encoder = RecordFrameEncoder(record_size, choose_fields(content, record_size))](
            Content records, std::span<std::byte> output) mutable {
          return encoder.encode_frame(records, output, workspace);
        };
  }
  const size_t sample_bytes = std::min(
      content.size(), std::max(known_file_bytes / kFileBytesPerSampleByte, kMinSampleBytes));
  const columnar::Table sample = {content.data(), record_size,
                                  divide_rounding_up(sample_bytes, record_size)};
  return [=, plan = columnar::learn_plan(sample, kColumnStoredByteCost)](
             Content records, std::span<std::byte> output) {
    return encode_column_frame({records.data(), record_size, records.size() / record_size},
                               plan.fields, output, workspace);
  };
}

bool FrameEncoder::is_probe_due() const {
  // Another size shows that the records have changed.
  const auto [smaller_bytes, larger_bytes] = std::minmax(last_frame_bytes_, probe_frame_bytes_);
  const bool may_switch =
      !record_encoder_ && (record_frame_count_ > 0 || 4 * larger_bytes >= 5 * smaller_bytes);
  return frames_since_probe_ >= (may_switch ? min_probe_interval_ : kMaxProbeInterval);
}

Result<std::span<const std::byte>> FrameEncoder::encode_frame(std::span<const std::byte> content,
                                                              uint64_t known_file_bytes,
                                                              std::span<std::byte> output) {
  const bool is_worth_probing = format_ == RecordFrameFormat::kColumns ||
                                known_file_bytes >= kMinProbeInterval * kMaxFrameContentBytes;
  const bool probes = may_probe_ && is_worth_probing && is_probe_due();
  RS_ASSIGN_OR_RETURN(last_frame_bytes_, probes ? probe_encoders(content, known_file_bytes, output)
                                                : encode_with_chosen_encoder(content, output));
  if (probes) {
    probe_frame_bytes_ = last_frame_bytes_;
    frames_since_probe_ = 0;
    min_probe_interval_ = std::clamp(2 * min_probe_interval_, kMinProbeInterval, kMaxProbeInterval);
  }
  ++frames_since_probe_;
  return output.first(last_frame_bytes_);
}

Result<size_t> FrameEncoder::probe_encoders(std::span<const std::byte> content,
                                            uint64_t known_file_bytes,
                                            std::span<std::byte> output) {
  record_encoder_ = nullptr;
  declined_frame_count_ = 0;
  RS_ASSIGN_OR_RETURN(const size_t library_bytes, encode_with_library(content, output));
  // The library passes quickly over records that are mostly literals.
  if (library_bytes > content.size() / 2) return library_bytes;
  record_encoder_ = learn_record_encoder(content, known_file_bytes);
  // The library's time grows with its output, and both encoders take as long at a ratio of 24.
  // Where stored bytes cost the most, the time that is saved just pays for the extra bytes.
  const size_t max_bytes =
      std::min(library_bytes + content.size() / 128,
               std::max(9 * library_bytes, content.size() / 24) / 8 - content.size() / 24 / 8);
  if (const size_t size_bytes = encode_and_verify(content, output, max_bytes)) return size_bytes;
  record_encoder_ = nullptr;
  return encode_with_library(content, output);
}

Result<size_t> FrameEncoder::encode_with_chosen_encoder(std::span<const std::byte> content,
                                                        std::span<std::byte> output) {
  if (record_encoder_) {
    // A frame that is far larger than the probe's needs other fields. A smaller one, as with a hot
    // key, would give fields that suit few records.
    const size_t max_bytes = probe_frame_bytes_ * 3 / 2;
    if (const size_t size_bytes = encode_and_verify(content, output, max_bytes)) {
      declined_frame_count_ = 0;
      return size_bytes;
    }
    if (!may_probe_ || ++declined_frame_count_ == kMaxDeclinedFrameCount) record_encoder_ = nullptr;
  }
  return encode_with_library(content, output);
}

Result<size_t> FrameEncoder::encode_with_library(std::span<const std::byte> content,
                                                 std::span<std::byte> output) {
  if (!library_encoder_) {
    library_encoder_.emplace(workspace_, kMaxFrameContentBytes);
    decoder_ = nullptr;
  }
  RS_ASSIGN_OR_RETURN(const auto frame, library_encoder_->encode_frame(content, output));
  return frame.size();
}

bool FrameEncoder::decodes_to_content(std::span<const std::byte> frame,
                                      std::span<const std::byte> content) {
  if (format_ == RecordFrameFormat::kColumns) {
    const std::span<std::byte> decoded = workspace_.last(content.size());
    return decode_column_frame(frame, decoded, workspace_).ok() &&
           std::memcmp(decoded.data(), content.data(), content.size()) == 0;
  }
  if (decoder_ == nullptr) {
    decoder_ = ZSTD_initStaticDCtx(decoder_workspace_.data(), decoder_workspace_.size());
    // The comparison is stricter than the checksum, which is XXH64's own result, and faster.
    RS_CHECK(decoder_ != nullptr &&
             ZSTD_isError(ZSTD_DCtx_setParameter(decoder_, ZSTD_d_forceIgnoreChecksum,
                                                 ZSTD_d_ignoreChecksum)) == 0);
  }
  static_assert(kMaxFrameContentBytes <= RecordMatcher::kWorkspaceBytes);
  const size_t decoded_bytes =
      ZSTD_decompressDCtx(decoder_, workspace_.data(), content.size(), frame.data(), frame.size());
  return decoded_bytes == content.size() &&
         std::memcmp(workspace_.data(), content.data(), content.size()) == 0;
}

size_t FrameEncoder::encode_and_verify(std::span<const std::byte> content,
                                       std::span<std::byte> output, size_t max_frame_bytes) {
  library_encoder_.reset();
  const size_t size_bytes = record_encoder_(content, output);
  if (size_bytes == 0 || size_bytes > max_frame_bytes) return 0;
  if (!inject_fault("frame.encode").ok()) output[size_bytes / 2] ^= std::byte{1};
  if (decodes_to_content(output.first(size_bytes), content)) {
    ++record_frame_count_;
    return size_bytes;
  }
  log_warning(
      "frame does not decode to its records, so libzstd writes the rest of the file "
      "record_size={} content_bytes={} frame_bytes={}",
      record_size_, content.size(), size_bytes);
  may_probe_ = false;
  return 0;
}

}  // namespace rangesort::compression
