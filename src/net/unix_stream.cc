#include "net/unix_stream.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <poll.h>

#include "net/plain_stream.h"

namespace rangesort::net {
namespace {

constexpr size_t kSocketNameDigestBytes = 16;

class UnixStream final : public PlainStream {
 public:
  // Without `expected_token`, the stream is authenticated already.
  UnixStream(FileDescriptor socket, std::optional<TlsContext::Key> expected_token)
      : PlainStream(std::move(socket)), expected_token_(expected_token) {}

  Result<short> advance_handshake() override {
    if (!expected_token_) return 0;
    // The client writes the token in one call, so it arrives whole.
    TlsContext::Key token{};
    RS_ASSIGN_OR_RETURN(const size_t size, read_some(std::as_writable_bytes(std::span(token))));
    if (size == 0) return POLLIN;
    if (size != token.size() || !is_peer_same_user(get_socket()) ||
        CRYPTO_memcmp(token.data(), expected_token_->data(), token.size()) != 0) {
      return make_error(StatusCode::kUnauthenticated,
                        "authentication failed: the peer has a different user id or secret");
    }
    expected_token_.reset();
    enlarge_send_buffer(get_socket());
    return 0;
  }

  PeerRole get_role() const override { return PeerRole::kFetch; }

  bool is_peer_known() const override { return is_peer_same_user(get_socket()); }

 private:
  std::optional<TlsContext::Key> expected_token_;
};

}  // namespace

UnixEndpoint make_unix_endpoint(const TlsContext& context, std::string_view name) {
  // Every user of the host can list socket names, so the name and the token use separate labels.
  const TlsContext::Key digest =
      context.derive_key(fmt::format("socket/{}/{}", kProtocolVersion, name));
  return {make_unix_address(fmt::format(
              "rangesort-{:02x}", fmt::join(std::span(digest).first(kSocketNameDigestBytes), ""))),
          context.derive_key(fmt::format("token/{}/{}", kProtocolVersion, name))};
}

Result<std::unique_ptr<Stream>> connect_unix_stream(const UnixEndpoint& endpoint) {
  RS_ASSIGN_OR_RETURN(FileDescriptor socket, open_connecting_socket(endpoint.address));
  if (!is_peer_same_user(socket.get())) {
    return make_error(StatusCode::kUnavailable, "the Unix socket belongs to another user");
  }
  auto stream = std::make_unique<UnixStream>(std::move(socket), std::nullopt);
  // The send buffer of a new socket is empty, so it takes the whole token.
  RS_RETURN_IF_ERROR(stream->write_some(std::as_bytes(std::span(endpoint.token)), true).status());
  return stream;
}

std::unique_ptr<Stream> accept_unix_stream(FileDescriptor socket, const UnixEndpoint& endpoint) {
  return std::make_unique<UnixStream>(std::move(socket), endpoint.token);
}

}  // namespace rangesort::net
