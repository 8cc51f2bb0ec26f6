#include "net/tls_context.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>
#include <string>

#include "base/status.h"

namespace rangesort::net {
namespace {

constexpr char kKeyIdentity[] = "rangesort";

// The preamble travels as the name of an application protocol (ALPN).
std::string format_protocol_name(const Preamble& preamble) {
  return fmt::format("rangesort/{}/{}", preamble.protocol_version, static_cast<int>(preamble.role));
}

std::optional<PeerRole> parse_protocol_name(const unsigned char* name, size_t size) {
  for (const PeerRole role : {PeerRole::kFetch, PeerRole::kWorker, PeerRole::kClient}) {
    if (format_protocol_name({role}) == std::string_view(reinterpret_cast<const char*>(name), size))
      return role;
  }
  return std::nullopt;
}

// `offered` is a list of names, each preceded by its size; OpenSSL has validated the sizes.
int select_protocol(SSL*, const unsigned char** selected, unsigned char* selected_size,
                    const unsigned char* offered, unsigned int, void*) {
  if (!parse_protocol_name(offered + 1, offered[0])) return SSL_TLSEXT_ERR_ALERT_FATAL;
  *selected = offered + 1;
  *selected_size = offered[0];
  return SSL_TLSEXT_ERR_OK;
}

unsigned int copy_pre_shared_key(SSL* session, unsigned char* key, unsigned int capacity) {
  const auto* context = static_cast<TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
  RS_CHECK(capacity >= sizeof(TlsContext::Key));
  std::ranges::copy(context->get_pre_shared_key(), key);
  return sizeof(TlsContext::Key);
}

unsigned int get_client_key(SSL* session, const char*, char* identity,
                            unsigned int identity_capacity, unsigned char* key,
                            unsigned int key_capacity) {
  RS_CHECK(identity_capacity >= sizeof(kKeyIdentity));
  std::memcpy(identity, kKeyIdentity, sizeof(kKeyIdentity));
  return copy_pre_shared_key(session, key, key_capacity);
}

unsigned int get_server_key(SSL* session, const char*, unsigned char* key, unsigned int capacity) {
  return copy_pre_shared_key(session, key, capacity);
}

}  // namespace

void TlsSessionDeleter::operator()(ssl_st* session) const { SSL_free(session); }

ssl_ctx_st* create_tls_socket_context() {
  // Threads can still be in a handshake when the process exits.
  RS_CHECK(OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  RS_CHECK(context != nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_read_ahead(context, 1);
  return context;
}

TlsContext::TlsContext(std::string_view secret) : context_(create_tls_socket_context()) {
  RS_CHECK(SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(),
                  secret_digest_.data()) != nullptr);
  pre_shared_key_ = derive_key("tls");

  RS_CHECK(SSL_CTX_set_min_proto_version(context_, TLS1_3_VERSION) == 1);
  RS_CHECK(SSL_CTX_set_ciphersuites(context_, "TLS_AES_128_GCM_SHA256") == 1);
  // Each session copies the list of ciphers for older protocol versions, so keep it short.
  RS_CHECK(SSL_CTX_set_cipher_list(context_, "PSK-AES128-GCM-SHA256") == 1);
  RS_CHECK(SSL_CTX_set1_groups_list(context_, "X25519") == 1);
  RS_CHECK(SSL_CTX_set1_sigalgs_list(context_, "ed25519") == 1);
  RS_CHECK(SSL_CTX_set_num_tickets(context_, 0) == 1);
  SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context_, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context_, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_app_data(context_, this);
  SSL_CTX_set_psk_client_callback(context_, get_client_key);
  SSL_CTX_set_psk_server_callback(context_, get_server_key);
  SSL_CTX_set_alpn_select_cb(context_, select_protocol, nullptr);
}

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

TlsSession TlsContext::create_client_session(const Preamble& preamble) const {
  TlsSession session(SSL_new(context_));
  RS_CHECK(session != nullptr);
  std::string protocols = format_protocol_name(preamble);
  protocols.insert(protocols.begin(), static_cast<char>(protocols.size()));
  RS_CHECK(SSL_set_alpn_protos(session.get(), reinterpret_cast<unsigned char*>(protocols.data()),
                               protocols.size()) == 0);
  // No authority is trusted, so a server that presents a certificate fails.
  SSL_set_verify(session.get(), SSL_VERIFY_PEER, nullptr);
  if (preamble.role == PeerRole::kFetch) {
    SSL_set_default_read_buffer_len(session.get(), kBulkReadBufferBytes);
  }
  SSL_set_connect_state(session.get());
  return session;
}

TlsSession TlsContext::create_server_session() const {
  TlsSession session(SSL_new(context_));
  RS_CHECK(session != nullptr);
  SSL_set_accept_state(session.get());
  return session;
}

std::optional<PeerRole> TlsContext::get_authenticated_role(ssl_st* session) {
  const unsigned char* name = nullptr;
  unsigned int size = 0;
  SSL_get0_alpn_selected(session, &name, &size);
  if (SSL_session_reused(session) != 1 || size == 0) return std::nullopt;
  return parse_protocol_name(name, size);
}

TlsContext::Key TlsContext::derive_key(std::string_view label) const {
  Key key{};
  RS_CHECK(HMAC(EVP_sha256(), secret_digest_.data(), secret_digest_.size(),
                reinterpret_cast<const unsigned char*>(label.data()), label.size(), key.data(),
                nullptr) != nullptr);
  return key;
}

}  // namespace rangesort::net
