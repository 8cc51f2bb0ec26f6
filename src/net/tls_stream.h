// Streams over TCP, encrypted and authenticated by TLS 1.3. `context` must outlive them.
#pragma once

#include <memory>

#include "net/socket.h"
#include "net/stream.h"
#include "net/tls_context.h"

namespace rangesort::net {

// A stream of role kFetch must be written to right after its handshake, whose last message waits
// to share a packet with that write.
Result<std::unique_ptr<Stream>> connect_tls_stream(const SocketAddress& address,
                                                   const TlsContext& context,
                                                   const Preamble& preamble);

std::unique_ptr<Stream> accept_tls_stream(FileDescriptor socket, const TlsContext& context);

}  // namespace rangesort::net
