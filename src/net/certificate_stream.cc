#include "net/certificate_stream.h"

#include <openssl/ssl.h>

#include "net/tls_socket.h"

namespace rangesort::net {
namespace {

class CertificateStream final : public TlsSocket {
 public:
  CertificateStream(FileDescriptor socket, TlsSession session)
      : TlsSocket(std::move(socket), std::move(session), /*defers_last_handshake_message=*/false) {}

 private:
  Status make_protocol_error(unsigned long error, std::string_view operation) const override {
    const long code = SSL_get_verify_result(get_session());
    if (code == X509_V_OK) return TlsSocket::make_protocol_error(error, operation);
    return make_error(StatusCode::kUnauthenticated, "certificate verification failed: {}",
                      X509_verify_cert_error_string(code));
  }
};

}  // namespace

CertificateStore load_certificate_store(const std::string& bundle_path) {
  CertificateStore store(create_tls_socket_context(), SSL_CTX_free);
  RS_CHECK(SSL_CTX_set_min_proto_version(store.get(), TLS1_2_VERSION) == 1);
  SSL_CTX_set_verify(store.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_default_read_buffer_len(store.get(), kBulkReadBufferBytes);
  const int result = bundle_path.empty()
                         ? SSL_CTX_set_default_verify_paths(store.get())
                         : SSL_CTX_load_verify_file(store.get(), bundle_path.c_str());
  return result == 1 ? store : nullptr;
}

Result<std::unique_ptr<Stream>> make_certificate_stream(FileDescriptor socket,
                                                        const CertificateStore& certificates,
                                                        const std::string& host) {
  TlsSession session(SSL_new(certificates.get()));
  RS_CHECK(session != nullptr);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session.get()), host.c_str()) != 1 &&
      (SSL_set1_host(session.get(), host.c_str()) != 1 ||
       SSL_set_tlsext_host_name(session.get(), host.c_str()) != 1)) {
    return make_error(StatusCode::kInvalidArgument, "host={} is not a valid TLS name", host);
  }
  SSL_set_connect_state(session.get());
  return std::make_unique<CertificateStream>(std::move(socket), std::move(session));
}

}  // namespace rangesort::net
