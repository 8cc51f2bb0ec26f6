#include "net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "net/tls_socket.h"

namespace rangesort::net {
namespace {

// Holds a typical response. With a smaller window, TCP withholds an acknowledgment until the
// reducer reads, and the holder repeats its last segment meanwhile: journal/shuffle-packets.md.
constexpr int kMinFetchWindowBytes = 1 << 19;

class TlsStream final : public TlsSocket {
 public:
  TlsStream(FileDescriptor socket, TlsSession session, bool defers_last_handshake_message)
      : TlsSocket(std::move(socket), std::move(session), defers_last_handshake_message) {}

  PeerRole get_role() const override { return role_; }

  // OpenSSL accepts the pre-shared key once it has verified the client's first message.
  bool is_peer_known() const override { return SSL_session_reused(get_session()) == 1; }

 private:
  Status finish_handshake() override {
    const std::optional<PeerRole> role = TlsContext::get_authenticated_role(get_session());
    if (!role) return make_error(StatusCode::kUnavailable, "the peer is not a rangesort process");
    role_ = *role;
    return {};
  }

  Status make_protocol_error(unsigned long error, std::string_view operation) const override {
    switch (ERR_GET_REASON(error)) {
      case SSL_R_BINDER_DOES_NOT_VERIFY:
      case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
      case SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER:  // What OpenSSL 3.0 sends for a wrong key.
        return make_error(StatusCode::kUnauthenticated,
                          "authentication failed: the peer has a different cluster secret "
                          "(--secret-file or RANGESORT_SECRET_FILE)");
      case SSL_R_NO_APPLICATION_PROTOCOL:
      case SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL:
        return make_error(StatusCode::kUnimplemented,
                          "incompatible protocol version: this process has protocol_version={} "
                          "(rangesort {}) and the peer has another; run one release everywhere",
                          kProtocolVersion, get_program_version());
      case SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC:
        return make_error(StatusCode::kDataLoss, "a TLS record was changed in transit");
      default:
        return TlsSocket::make_protocol_error(error, operation);
    }
  }

  PeerRole role_ = PeerRole::kClient;
};

}  // namespace

Result<std::unique_ptr<Stream>> connect_tls_stream(const SocketAddress& address,
                                                   const TlsContext& context,
                                                   const Preamble& preamble) {
  const bool is_fetch = preamble.role == PeerRole::kFetch;
  RS_ASSIGN_OR_RETURN(FileDescriptor socket,
                      open_connecting_socket(address, is_fetch ? kMinFetchWindowBytes : 0));
  return std::make_unique<TlsStream>(std::move(socket), context.create_client_session(preamble),
                                     is_fetch);
}

std::unique_ptr<Stream> accept_tls_stream(FileDescriptor socket, const TlsContext& context) {
  return std::make_unique<TlsStream>(std::move(socket), context.create_server_session(), false);
}

}  // namespace rangesort::net
