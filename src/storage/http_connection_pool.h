#pragma once

#include <chrono>
#include <list>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/mutex.h"
#include "net/certificate_stream.h"
#include "net/socket.h"
#include "storage/http_stream.h"

namespace rangesort::storage {

struct HttpConnection {
  net::Address server;
  net::SocketAddress peer;  // One of the addresses of the server's name.
  HttpStream stream;
};

// Keeps idle connections, and opens new ones to whichever address of a server failed longest ago.
// Thread-safe.
class HttpConnectionPool {
 public:
  // Uses HTTPS unless `certificates` is null.
  explicit HttpConnectionPool(net::CertificateStore certificates)
      : certificates_(std::move(certificates)) {}

  std::optional<HttpConnection> take_idle_connection(const net::Address& server);

  // The caller completes the handshake.
  Result<HttpConnection> open_connection(const net::Address& server,
                                         std::chrono::milliseconds timeout,
                                         const std::stop_token& stop_token);

  void add_idle_connection(HttpConnection connection);

  // Makes `peer` the last choice for new connections.
  void demote_peer(const net::SocketAddress& peer);

  // Demotes `peer`, and closes the idle connections to it.
  void record_failure(const net::SocketAddress& peer);

 private:
  using Clock = std::chrono::steady_clock;

  struct IdleConnection {
    HttpConnection connection;
    Clock::time_point expiry_time;
  };

  void sort_by_last_failure(std::vector<net::SocketAddress>& peers);

  const net::CertificateStore certificates_;
  Mutex mutex_;
  std::list<IdleConnection> idle_connections_ ABSL_GUARDED_BY(mutex_);    // Newest first.
  std::vector<net::SocketAddress> failed_peers_ ABSL_GUARDED_BY(mutex_);  // Newest failure last.
};

}  // namespace rangesort::storage
