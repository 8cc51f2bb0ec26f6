#include "compression/frame_codec.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/sizes.h"

namespace rangesort::compression {
namespace {

// Lower levels save little time on sorted records, and higher ones no space:
// journal/compressed-output.md.
constexpr int kLevel = 1;

// RFC 8878, section 3.1.1.1.1: a content size of 4 bytes, a single segment, and a checksum.
constexpr unsigned char kFrameDescriptor = 0b1010'0100;
// RFC 8878, section 3.1.1.2: a block header is the size, type 0 for raw, and a flag for the last.
constexpr int kBlockSizeShift = 3;

template <size_t Size>
std::span<const std::byte> get_bytes(const std::array<unsigned char, Size>& field) {
  return std::as_bytes(std::span(field));
}

}  // namespace

size_t get_max_frame_bytes(size_t content_bytes) { return ZSTD_compressBound(content_bytes); }

FrameEncoder::FrameEncoder(std::span<std::byte> workspace, size_t max_content_bytes)
    : context_(ZSTD_initStaticCCtx(workspace.data(), workspace.size())) {
  RS_CHECK(context_ != nullptr && ZSTD_estimateCCtxSize_usingCParams(ZSTD_getCParams(
                                      kLevel, max_content_bytes, 0)) <= workspace.size());
  RS_CHECK(ZSTD_isError(ZSTD_CCtx_setParameter(context_, ZSTD_c_compressionLevel, kLevel)) == 0);
  RS_CHECK(ZSTD_isError(ZSTD_CCtx_setParameter(context_, ZSTD_c_contentSizeFlag, 1)) == 0);
  RS_CHECK(ZSTD_isError(ZSTD_CCtx_setParameter(context_, ZSTD_c_checksumFlag, 1)) == 0);
}

Result<std::span<const std::byte>> FrameEncoder::encode_frame(std::span<const std::byte> content,
                                                              std::span<std::byte> output) {
  const size_t size_bytes =
      ZSTD_compress2(context_, output.data(), output.size(), content.data(), content.size());
  if (ZSTD_isError(size_bytes) == 0) return output.first(size_bytes);
  return make_error(StatusCode::kInternal, "zstd compression of size_bytes={} failed: {}",
                    content.size(), ZSTD_getErrorName(size_bytes));
}

size_t UncompressedFrame::get_frame_bytes(size_t content_bytes) {
  return sizeof frame_header_ + content_bytes + sizeof checksum_ +
         divide_rounding_up(content_bytes, ZSTD_BLOCKSIZE_MAX) * sizeof block_headers_[0];
}

ByteSpans UncompressedFrame::encode_frame(std::span<const std::byte> content) {
  boost::endian::store_little_u32(frame_header_.data(), ZSTD_MAGICNUMBER);
  frame_header_[sizeof(uint32_t)] = kFrameDescriptor;
  boost::endian::store_little_u32(&frame_header_[sizeof(uint32_t) + 1], content.size());
  boost::endian::store_little_u32(checksum_.data(), XXH64(content.data(), content.size(), 0));
  block_headers_.resize(divide_rounding_up(content.size(), ZSTD_BLOCKSIZE_MAX));
  ByteSpans parts = {get_bytes(frame_header_)};
  for (auto& header : block_headers_) {
    const auto block = content.first(std::min<size_t>(content.size(), ZSTD_BLOCKSIZE_MAX));
    content = content.subspan(block.size());
    boost::endian::store_little_u24(header.data(),
                                    block.size() << kBlockSizeShift | (content.empty() ? 1 : 0));
    parts.insert(parts.end(), {get_bytes(header), block});
  }
  parts.push_back(get_bytes(checksum_));
  return parts;
}

FrameDecoder::FrameDecoder() : context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  RS_CHECK(context_ != nullptr);
}

Status FrameDecoder::decode_frame(std::span<const std::byte> frame, std::span<std::byte> content) {
  const size_t size_bytes = ZSTD_decompressDCtx(context_.get(), content.data(), content.size(),
                                                frame.data(), frame.size());
  if (ZSTD_isError(size_bytes) != 0) return absl::DataLossError(ZSTD_getErrorName(size_bytes));
  if (size_bytes == content.size()) return {};
  return make_error(StatusCode::kDataLoss, "content_bytes={}, expected {}", size_bytes,
                    content.size());
}

}  // namespace rangesort::compression
