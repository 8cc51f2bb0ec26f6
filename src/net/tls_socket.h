#pragma once

#include <atomic>
#include <string_view>

#include "net/stream.h"
#include "net/tls_context.h"

struct bio_st;
struct bio_method_st;

namespace rangesort::net {

// The transfers of a TLS stream. A subclass decides who the peer must be.
class TlsSocket : public Stream {
 public:
  ~TlsSocket() override { --instance_count_; }

  // Returns the number of TLS streams that this process has open.
  static size_t get_instance_count() { return instance_count_; }

  Result<short> advance_handshake() override;
  Result<size_t> read_some(std::span<std::byte> buffer) override;
  Result<size_t> write_some(std::span<const std::byte> bytes, bool has_more) override;
  bool is_encrypted() const override { return true; }

 protected:
  // A deferred last handshake message waits to share a packet with the first write.
  TlsSocket(FileDescriptor socket, TlsSession session, bool defers_last_handshake_message);

  ssl_st* get_session() const { return session_.get(); }

  // Called when OpenSSL has completed the handshake.
  virtual Status finish_handshake() { return {}; }

  // Returns the status for OpenSSL's code `error`.
  virtual Status make_protocol_error(unsigned long error, std::string_view operation) const;

 private:
  static bio_method_st* create_socket_method();
  static int read_socket(bio_st* socket_io, char* buffer, int capacity);
  static int write_socket(bio_st* socket_io, const char* bytes, int byte_count);
  // Interprets the `result` of an OpenSSL call that did not complete.
  Result<short> get_awaited_events(int result, std::string_view operation);

  static inline std::atomic<size_t> instance_count_ = 0;

  TlsSession session_;
  bool defers_last_handshake_message_;
  bool has_more_ = false;
  int socket_error_ = 0;
};

}  // namespace rangesort::net
