#include "rpc/frame.h"

#include <endian.h>
#include <google/protobuf/message_lite.h>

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

}  // namespace rangesort::rpc
