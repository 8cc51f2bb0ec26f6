// A frame is a 4-byte little-endian payload size followed by the payload, a protobuf message.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <memory>
#include <string>

namespace rangesort::rpc {

inline constexpr size_t kFrameHeaderBytes = 4;
inline constexpr size_t kMaxFramePayloadBytes = size_t{1} << 30;

// Header and payload, serialized once and shared by any number of sessions.
using Frame = std::shared_ptr<const std::string>;

Frame make_frame(const google::protobuf::MessageLite& message);

}  // namespace rangesort::rpc
