#pragma once

#include <chrono>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "net/address.h"
#include "net/tls_context.h"

namespace rangesort::storage {

using CertificateStore = std::shared_ptr<ssl_ctx_st>;

// Trusts the authorities in the PEM file `bundle_path`, or the system's if it is empty.
Result<CertificateStore> load_certificate_store(const std::string& bundle_path);

// A blocking TCP or TLS connection to an HTTP server. Errors are kUnavailable, except for a
// rejected certificate (kUnauthenticated). The process must ignore SIGPIPE. Not thread-safe,
// except for interrupt().
class HttpStream {
 public:
  // Uses TLS, and verifies the certificate and its host name, unless `certificates` is null.
  static Result<HttpStream> connect(const net::Address& address,
                                    const CertificateStore& certificates,
                                    std::chrono::milliseconds timeout);

  // Limits each later wait for the server, not a whole transfer.
  void set_timeout(std::chrono::milliseconds timeout) { timeout_ = timeout; }

  Status write_fully(std::string_view data);

  // Returns 0 at the end of the stream.
  Result<size_t> read_some(std::span<char> buffer);

  // Returns whether the server has sent something or closed the connection.
  bool is_readable() const;

  // Makes current and later transfers fail.
  void interrupt() const;

 private:
  HttpStream() = default;

  Status wait_for_event(short event) const;
  Status start_tls(const std::string& host, const CertificateStore& certificates);
  // Repeats `call`, a system or OpenSSL function on the socket, while it would block.
  template <typename Call>
  Result<size_t> run_blocking_call(std::string_view name, short event, const Call& call);

  FileDescriptor socket_;
  net::TlsSession session_;
  std::chrono::milliseconds timeout_{};
};

}  // namespace rangesort::storage
