#include "rpc/frame.h"

#include <endian.h>
#include <google/protobuf/message_lite.h>

#include <algorithm>
#include <cstring>

#include "base/status.h"

namespace rangesort::rpc {

Frame make_frame(const google::protobuf::MessageLite& message) {
  const size_t payload_size = message.ByteSizeLong();
  RS_CHECK(payload_size <= INT32_MAX);
  std::string frame(kFrameHeaderBytes + payload_size, '\0');
  const uint32_t header = htole32(payload_size);
  std::memcpy(frame.data(), &header, sizeof(header));
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(frame.data() + kFrameHeaderBytes));
  return std::make_shared<const std::string>(std::move(frame));
}

Result<std::optional<std::string>> FrameReader::read_frame(net::Stream& stream) {
  constexpr size_t kInitialPayloadCapacity = 65536;  // Holds most messages in one allocation.
  while (header_offset_ < kFrameHeaderBytes) {
    const auto remainder = std::as_writable_bytes(std::span(&header_, 1)).subspan(header_offset_);
    RS_ASSIGN_OR_RETURN(const size_t size, stream.read_some(remainder));
    if (size == 0) return std::nullopt;
    header_offset_ += size;
  }
  const size_t payload_size = le32toh(header_);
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
  return std::exchange(payload_, {});
}

}  // namespace rangesort::rpc
