#include "compression/frame_codec.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>
#include <climits>

#include "base/sizes.h"
#include "compression/column_frame.h"
#include "compression/frame_format.h"

namespace rangesort::compression {
namespace {

// Lower levels save little time on sorted records, and higher ones no space:
// journal/compressed-output.md.
constexpr int kLevel = 1;
// A table of 16 KiB stays in the L1 cache, unlike the level's own 64 KiB:
// journal/reduce-cost.md.
constexpr int kHashLog = 12;

}  // namespace

size_t get_max_frame_bytes(size_t content_bytes) { return ZSTD_compressBound(content_bytes); }

LibraryFrameEncoder::LibraryFrameEncoder(std::span<std::byte> workspace, size_t max_content_bytes)
    : context_(ZSTD_initStaticCCtx(workspace.data(), workspace.size())) {
  RS_CHECK(context_ != nullptr && ZSTD_estimateCCtxSize_usingCParams(ZSTD_getCParams(
                                      kLevel, max_content_bytes, 0)) <= workspace.size());
  RS_CHECK(ZSTD_isError(ZSTD_CCtx_setParameter(context_, ZSTD_c_compressionLevel, kLevel)) == 0);
  RS_CHECK(ZSTD_isError(ZSTD_CCtx_setParameter(context_, ZSTD_c_hashLog, kHashLog)) == 0);
  RS_CHECK(ZSTD_isError(ZSTD_CCtx_setParameter(context_, ZSTD_c_contentSizeFlag, 1)) == 0);
  RS_CHECK(ZSTD_isError(ZSTD_CCtx_setParameter(context_, ZSTD_c_checksumFlag, 1)) == 0);
}

Result<std::span<const std::byte>> LibraryFrameEncoder::encode_frame(
    std::span<const std::byte> content, std::span<std::byte> output) {
  const size_t size_bytes =
      ZSTD_compress2(context_, output.data(), output.size(), content.data(), content.size());
  if (ZSTD_isError(size_bytes) == 0) return output.first(size_bytes);
  return make_error(StatusCode::kInternal, "zstd compression of size_bytes={} failed: {}",
                    content.size(), ZSTD_getErrorName(size_bytes));
}

RawFrameEncoder::RawFrameEncoder(uint32_t record_size)
    : record_size_(record_size),
      max_block_bytes_(kMaxBlockContentBytes / record_size * record_size) {}

size_t RawFrameEncoder::get_frame_bytes(size_t content_bytes) const {
  return kFramePrefixBytes + kContentSizeBytes + content_bytes +
         divide_rounding_up(content_bytes, max_block_bytes_) * kBlockHeaderBytes + kChecksumBytes;
}

void RawFrameEncoder::add_field(uint64_t value, size_t size_bytes) {
  for (; size_bytes > 0; --size_bytes, value >>= CHAR_BIT) {
    fields_.push_back(static_cast<std::byte>(value));
  }
}

void RawFrameEncoder::start_frame(size_t content_bytes) {
  add_field(kFramePrefix, kFramePrefixBytes);
  add_field(content_bytes, kContentSizeBytes);
  XXH64_reset(&checksum_, 0);
  content_bytes_ = content_bytes;
  start_block();
}

void RawFrameEncoder::start_block() {
  block_bytes_ = std::min(content_bytes_, max_block_bytes_);
  add_field(make_block_header(BlockType::kRaw, block_bytes_, block_bytes_ == content_bytes_),
            kBlockHeaderBytes);
}

Result<size_t> RawFrameEncoder::produce_bytes(std::span<std::byte> space,
                                              const ContentSource& produce_content) {
  const size_t field_bytes = fields_.size();
  std::ranges::copy(fields_, space.begin());
  fields_.clear();
  space = space.subspan(field_bytes, std::min(space.size() - field_bytes, block_bytes_));
  if (space.size() < record_size_) return field_bytes;
  RS_ASSIGN_OR_RETURN(const size_t size_bytes,
                      produce_content(space.first(space.size() / record_size_ * record_size_)));
  XXH64_update(&checksum_, space.data(), size_bytes);
  content_bytes_ -= size_bytes;
  block_bytes_ -= size_bytes;
  if (content_bytes_ == 0) {
    add_field(XXH64_digest(&checksum_), kChecksumBytes);
  } else if (block_bytes_ == 0) {
    start_block();
  }
  return field_bytes + size_bytes;
}

FrameDecoder::FrameDecoder(bool checks_checksums) : context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  RS_CHECK(context_ != nullptr);
  if (checks_checksums) return;
  RS_CHECK(ZSTD_isError(ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_forceIgnoreChecksum,
                                               ZSTD_d_ignoreChecksum)) == 0);
}

Status FrameDecoder::decode_frame(std::span<const std::byte> frame, std::span<std::byte> content) {
  if (starts_column_frame(frame)) {
    if (column_workspace_ == nullptr) {
      column_workspace_ = std::make_unique_for_overwrite<std::byte[]>(kColumnWorkspaceBytes);
    }
    return decode_column_frame(frame, content, {column_workspace_.get(), kColumnWorkspaceBytes});
  }
  const size_t size_bytes = ZSTD_decompressDCtx(context_.get(), content.data(), content.size(),
                                                frame.data(), frame.size());
  if (ZSTD_isError(size_bytes) != 0) return absl::DataLossError(ZSTD_getErrorName(size_bytes));
  if (size_bytes == content.size()) return {};
  return make_error(StatusCode::kDataLoss, "content_bytes={}, expected {}", size_bytes,
                    content.size());
}

}  // namespace rangesort::compression
