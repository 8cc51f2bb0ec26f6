#include "rpc/frame.h"

#include <endian.h>
#include <google/protobuf/message_lite.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>

#include "base/status.h"

namespace rangesort::rpc {
namespace {

constexpr uint32_t kCompressedFlag = uint32_t{1} << 31;
// A smaller payload fits in one TLS record, whose cost hardly depends on its size.
constexpr size_t kMinCompressedPayloadBytes = 16384;

Frame finish_frame(std::string frame, uint32_t flags) {
  const uint32_t header = htole32((frame.size() - kFrameHeaderBytes) | flags);
  std::memcpy(frame.data(), &header, sizeof(header));
  return std::make_shared<const std::string>(std::move(frame));
}

Result<std::string> decompress_payload(const std::string& payload, size_t max_payload_bytes) {
  // The values for an invalid or an unknown size exceed any limit.
  const uint64_t size_bytes = ZSTD_getFrameContentSize(payload.data(), payload.size());
  std::string message(size_bytes <= max_payload_bytes ? size_bytes : 0, '\0');
  if (size_bytes <= max_payload_bytes &&
      ZSTD_decompress(message.data(), size_bytes, payload.data(), payload.size()) == size_bytes) {
    return message;
  }
  return make_error(StatusCode::kDataLoss,
                    "frame payload_bytes={} is not a zstd frame of at most max_payload_bytes={}",
                    payload.size(), max_payload_bytes);
}

}  // namespace

Frame make_frame(const google::protobuf::MessageLite& message) {
  const size_t payload_size = message.ByteSizeLong();
  RS_CHECK(payload_size <= INT32_MAX);
  std::string frame(kFrameHeaderBytes + payload_size, '\0');
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(frame.data() + kFrameHeaderBytes));
  return finish_frame(std::move(frame), /*flags=*/0);
}

Frame compress_frame(Frame frame) {
  const std::string_view payload = std::string_view(*frame).substr(kFrameHeaderBytes);
  if (payload.size() < kMinCompressedPayloadBytes) return frame;
  std::string compressed(frame->size(), '\0');
  const size_t size_bytes = ZSTD_compress(compressed.data() + kFrameHeaderBytes, payload.size(),
                                          payload.data(), payload.size(), /*compressionLevel=*/1);
  if (ZSTD_isError(size_bytes) != 0) return frame;
  compressed.resize(kFrameHeaderBytes + size_bytes);
  return finish_frame(std::move(compressed), kCompressedFlag);
}

Result<std::optional<std::string>> FrameReader::read_frame(net::Stream& stream) {
  constexpr size_t kInitialPayloadCapacity = 65536;  // Holds most messages in one allocation.
  while (header_offset_ < kFrameHeaderBytes) {
    const auto remainder = std::as_writable_bytes(std::span(&header_, 1)).subspan(header_offset_);
    RS_ASSIGN_OR_RETURN(const size_t size, stream.read_some(remainder));
    if (size == 0) return std::nullopt;
    header_offset_ += size;
  }
  const uint32_t flags = accepts_compression_ ? le32toh(header_) & kCompressedFlag : 0;
  const size_t payload_size = le32toh(header_) - flags;
  if (payload_size > max_payload_bytes_) {
    return make_error(StatusCode::kDataLoss, "frame payload_bytes={} exceeds the limit of {}",
                      payload_size, max_payload_bytes_);
  }
  while (payload_offset_ < payload_size) {
    // Memory follows the bytes that arrived, not the size that the header declares.
    if (payload_offset_ == payload_.size()) {
      payload_.resize(std::min(payload_size, 2 * payload_offset_ + kInitialPayloadCapacity));
    }
    const auto remainder = std::as_writable_bytes(std::span(payload_)).subspan(payload_offset_);
    RS_ASSIGN_OR_RETURN(const size_t size, stream.read_some(remainder));
    if (size == 0) return std::nullopt;
    payload_offset_ += size;
  }
  header_offset_ = 0;
  payload_offset_ = 0;
  if (flags == 0) return std::exchange(payload_, {});
  return decompress_payload(std::exchange(payload_, {}), max_payload_bytes_);
}

}  // namespace rangesort::rpc
