// Plain streams of role kFetch between processes of one user on one host. Each side checks the
// other's user id with the kernel; the client then sends a token derived from the cluster secret.
// See journal/connections.md.
#pragma once

#include <memory>
#include <string_view>

#include "net/socket.h"
#include "net/stream.h"
#include "net/tls_context.h"

namespace rangesort::net {

struct UnixEndpoint {
  SocketAddress address;
  TlsContext::Key token{};
};

// Processes get the same endpoint only if their `name`, secret and protocol version are equal.
UnixEndpoint make_unix_endpoint(const TlsContext& context, std::string_view name);

// Fails at once if no process of this user on this host listens on `endpoint`.
Result<std::unique_ptr<Stream>> connect_unix_stream(const UnixEndpoint& endpoint);

std::unique_ptr<Stream> accept_unix_stream(FileDescriptor socket, const UnixEndpoint& endpoint);

}  // namespace rangesort::net
