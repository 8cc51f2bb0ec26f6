#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "base/version.h"
#include "net/peer_role.h"

struct ssl_st;
struct ssl_ctx_st;

namespace rangesort::net {

// What a client declares in its first handshake message, which the pre-shared key authenticates.
struct Preamble {
  PeerRole role = PeerRole::kClient;
  uint32_t protocol_version = kProtocolVersion;
};

struct TlsSessionDeleter {
  void operator()(ssl_st* session) const;
};
using TlsSession = std::unique_ptr<ssl_st, TlsSessionDeleter>;

// For sessions that receive much data: lets one system call receive several TLS records.
inline constexpr size_t kBulkReadBufferBytes = 65536;

// Returns a new OpenSSL context with the modes that TlsSocket requires.
ssl_ctx_st* create_tls_socket_context();

// Makes TLS 1.3 sessions that use AES-128-GCM and a key derived from the cluster secret, and no
// certificates. Thread-safe. Must outlive its sessions.
class TlsContext {
 public:
  using Key = std::array<unsigned char, 32>;

  explicit TlsContext(std::string_view secret);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  TlsSession create_client_session(const Preamble& preamble) const;
  TlsSession create_server_session() const;

  // Returns the role that a completed handshake agreed on, or nothing if the handshake did not
  // use the pre-shared key or had no preamble.
  static std::optional<PeerRole> get_authenticated_role(ssl_st* session);

  // Returns HMAC-SHA256 of `label` under the secret.
  Key derive_key(std::string_view label) const;

  const Key& get_pre_shared_key() const { return pre_shared_key_; }

 private:
  Key secret_digest_{};
  Key pre_shared_key_{};
  ssl_ctx_st* context_;
};

}  // namespace rangesort::net
