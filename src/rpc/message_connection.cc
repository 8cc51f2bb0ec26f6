#include "rpc/message_connection.h"

#include <google/protobuf/message_lite.h>
#include <poll.h>

#include "base/mutex.h"
#include "net/tls_stream.h"
#include "rpc/frame.h"

namespace rangesort::rpc {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kSendTimeout(30);

class TlsMessageConnection final : public MessageConnection {
 public:
  TlsMessageConnection(net::ClusterSecret secret, std::unique_ptr<net::Stream> stream)
      : secret_(std::move(secret)), socket_(stream->get_socket()), stream_(std::move(stream)) {}

  Status send_message(const google::protobuf::MessageLite& message) override {
    const Frame frame = make_frame(message);
    const MutexLock send_lock(&send_mutex_);
    std::span<const std::byte> remainder = std::as_bytes(std::span(*frame));
    while (true) {
      const Result<size_t> size = write_some(remainder);
      if (!size.ok()) return close_with_error(size.status());
      remainder = remainder.subspan(*size);
      if (remainder.empty()) return {};
      if (!net::wait_for_socket(socket_, POLLOUT, Clock::now() + kSendTimeout)) {
        return close_with_error(make_error(StatusCode::kUnavailable,
                                           "the peer accepted no byte for timeout_seconds={}",
                                           kSendTimeout.count()));
      }
    }
  }

  Status receive_message(google::protobuf::MessageLite& message,
                         std::chrono::milliseconds timeout) override {
    do {
      const Result<std::optional<std::string>> result = read_frame();
      if (!result.ok()) return close_with_error(result.status());
      if (const std::optional<std::string>& payload = *result) {
        if (message.ParseFromString(*payload)) return {};
        return close_with_error(make_error(StatusCode::kDataLoss,
                                           "a frame of payload_bytes={} is not a valid {}",
                                           payload->size(), message.GetTypeName()));
      }
    } while (net::wait_for_socket(socket_, POLLIN, Clock::now() + timeout));
    return make_error(StatusCode::kDeadlineExceeded, "no byte arrived for timeout_ms={}",
                      timeout.count());
  }

  void close() override {
    close_with_error(make_error(StatusCode::kUnavailable, "the connection is closed"))
        .IgnoreError();
  }

  net::Address get_local_address() const override { return net::get_socket_address(socket_); }

 private:
  Result<size_t> write_some(std::span<const std::byte> bytes) {
    const MutexLock lock(&stream_mutex_);
    RS_RETURN_IF_ERROR(final_error_);
    return stream_->write_some(bytes, /*has_more=*/false);
  }

  Result<std::optional<std::string>> read_frame() {
    const MutexLock lock(&stream_mutex_);
    RS_RETURN_IF_ERROR(final_error_);
    return reader_.read_frame(*stream_);
  }

  // Wakes the threads that wait on the socket, and returns the connection's first error.
  Status close_with_error(const Status& error) {
    const MutexLock lock(&stream_mutex_);
    final_error_.Update(error);
    ::shutdown(socket_, SHUT_RDWR);
    return final_error_;
  }

  const net::ClusterSecret secret_;
  const int socket_;
  Mutex send_mutex_;    // Held for a whole frame.
  Mutex stream_mutex_;  // Never held while waiting.
  std::unique_ptr<net::Stream> stream_ ABSL_GUARDED_BY(stream_mutex_);
  FrameReader reader_ ABSL_GUARDED_BY(stream_mutex_){kMaxFramePayloadBytes,
                                                     /*accepts_compression=*/true};
  Status final_error_ ABSL_GUARDED_BY(stream_mutex_);
};

Result<std::unique_ptr<net::Stream>> connect_and_authenticate(
    const net::SocketAddress& address, const net::TlsContext& context, net::PeerRole role,
    std::chrono::milliseconds timeout, std::chrono::milliseconds extra_handshake_time) {
  RS_ASSIGN_OR_RETURN(std::unique_ptr<net::Stream> stream,
                      net::connect_tls_stream(address, context, {role}));
  if (!net::wait_for_socket(stream->get_socket(), POLLOUT, Clock::now() + timeout)) {
    return make_error(StatusCode::kUnavailable, "no connection within timeout_ms={}",
                      timeout.count());
  }
  RS_RETURN_IF_ERROR(net::complete_handshake(*stream, timeout + extra_handshake_time));
  return stream;
}

}  // namespace

Result<std::unique_ptr<MessageConnection>> MessageConnection::connect(
    const net::Address& address, const net::ClusterSecret& secret, net::PeerRole role,
    std::chrono::milliseconds timeout, std::chrono::milliseconds extra_handshake_time) {
  RS_RETURN_IF_ERROR(secret.check_address(address));
  RS_ASSIGN_OR_RETURN(const std::vector<net::SocketAddress> candidates,
                      net::resolve_address(address));
  Status error;
  for (const net::SocketAddress& candidate : candidates) {
    Result<std::unique_ptr<net::Stream>> stream =
        connect_and_authenticate(candidate, secret.get_tls_context(), role,
                                 timeout / std::ssize(candidates), extra_handshake_time);
    if (stream.ok()) return std::make_unique<TlsMessageConnection>(secret, *std::move(stream));
    if (error.ok() || !absl::IsUnavailable(stream.status())) error = stream.status();
  }
  return make_error(absl::IsDataLoss(error) ? StatusCode::kUnavailable : error.code(),
                    "cannot connect to address={}: {}", net::format_address(address),
                    get_message(error));
}

}  // namespace rangesort::rpc
