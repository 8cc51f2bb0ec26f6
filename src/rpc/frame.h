// A frame is a 4-byte little-endian payload size followed by the payload, a protobuf message.
// If the highest bit of the size is set, the payload is a zstd frame of that message.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "net/stream.h"

namespace rangesort::rpc {

inline constexpr size_t kFrameHeaderBytes = 4;
inline constexpr size_t kMaxFramePayloadBytes = size_t{1} << 30;

// Header and payload, serialized once and shared by any number of sessions.
using Frame = std::shared_ptr<const std::string>;

Frame make_frame(const google::protobuf::MessageLite& message);
// Returns the smaller of `frame` and its compressed form, which only a MessageConnection accepts.
Frame compress_frame(Frame frame);

// Assembles frames from a stream. Reads no byte beyond a frame, and owns no buffer between frames.
class FrameReader {
 public:
  FrameReader() = default;
  explicit FrameReader(size_t max_payload_bytes, bool accepts_compression = false)
      : max_payload_bytes_(max_payload_bytes), accepts_compression_(accepts_compression) {}

  // Returns the next payload, or nothing if the caller must wait for POLLIN. A size above
  // `max_payload_bytes` is kDataLoss. Errors are final.
  Result<std::optional<std::string>> read_frame(net::Stream& stream);

 private:
  size_t max_payload_bytes_ = kMaxFramePayloadBytes;
  bool accepts_compression_ = false;
  uint32_t header_ = 0;
  size_t header_offset_ = 0;
  std::string payload_;
  size_t payload_offset_ = 0;
};

}  // namespace rangesort::rpc
