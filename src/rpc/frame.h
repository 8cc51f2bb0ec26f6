// A frame is a 4-byte little-endian payload size followed by the payload, a protobuf message.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

namespace rangesort {

// What the connecting side declares in the handshake.
enum class PeerRole : uint8_t { kWorker = 1, kClient = 2, kFetch = 3 };

inline constexpr size_t kFrameHeaderBytes = 4;
inline constexpr size_t kMaxFramePayloadBytes = size_t{1} << 30;

// Header and payload, serialized once and shared by any number of sessions.
using Frame = std::shared_ptr<const std::string>;

Frame make_frame(const google::protobuf::MessageLite& message);

}  // namespace rangesort
