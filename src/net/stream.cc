#include "net/stream.h"

#include <absl/strings/cord.h>

#include "net/socket.h"

namespace rangesort::net {
namespace {

constexpr char kEndOfStreamPayload[] = "rangesort/end_of_stream";

}  // namespace

Status make_end_of_stream_error() {
  Status status = make_error(StatusCode::kUnavailable, "the peer closed the connection");
  status.SetPayload(kEndOfStreamPayload, absl::Cord());
  return status;
}

bool is_end_of_stream(const Status& status) {
  return status.GetPayload(kEndOfStreamPayload).has_value();
}

Status complete_handshake(Stream& stream, std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    RS_ASSIGN_OR_RETURN(const short events, stream.advance_handshake());
    if (events == 0) return {};
    if (!wait_for_socket(stream.get_socket(), events, deadline)) {
      return make_error(StatusCode::kUnavailable, "no handshake within timeout_ms={}",
                        timeout.count());
    }
  }
}

}  // namespace rangesort::net
