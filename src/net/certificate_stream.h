// TLS streams to servers that identify themselves by a certificate.
#pragma once

#include <memory>
#include <string>

#include "net/stream.h"

struct ssl_ctx_st;

namespace rangesort::net {

using CertificateStore = std::shared_ptr<ssl_ctx_st>;

// Trusts the authorities in the PEM file `bundle_path`, or the system's if it is empty. Returns
// null if that file is unreadable or invalid.
CertificateStore load_certificate_store(const std::string& bundle_path);

// The handshake of the result returns kUnauthenticated unless the server has a valid certificate
// for `host`.
Result<std::unique_ptr<Stream>> make_certificate_stream(FileDescriptor socket,
                                                        const CertificateStore& certificates,
                                                        const std::string& host);

}  // namespace rangesort::net
