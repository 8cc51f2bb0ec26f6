#include "storage/http_connection_pool.h"

#include <algorithm>

#include "net/plain_stream.h"

namespace rangesort::storage {
namespace {

// The concurrent small reads of two tasks.
constexpr size_t kMaxIdleConnectionCount = 32;
constexpr std::chrono::seconds kIdleTimeout{15};  // Amazon S3 closes connections after about 20 s.
// More than one DNS reply holds. Amazon S3's addresses change, so the list needs a bound.
constexpr size_t kMaxFailedPeerCount = 256;

}  // namespace

std::optional<HttpConnection> HttpConnectionPool::take_idle_connection(const net::Address& server) {
  const MutexLock lock(&mutex_);
  for (auto entry = idle_connections_.begin(); entry != idle_connections_.end();) {
    if (entry->connection.server != server) {
      ++entry;
      continue;
    }
    IdleConnection idle = std::move(*entry);
    entry = idle_connections_.erase(entry);
    if (Clock::now() < idle.expiry_time && !idle.connection.stream.is_readable()) {
      return std::move(idle.connection);
    }
  }
  return std::nullopt;
}

Result<HttpConnection> HttpConnectionPool::open_connection(const net::Address& server,
                                                           std::chrono::milliseconds timeout,
                                                           const std::stop_token& stop_token) {
  RS_ASSIGN_OR_RETURN(std::vector<net::SocketAddress> peers, net::resolve_address(server));
  sort_by_last_failure(peers);
  RS_ASSIGN_OR_RETURN(net::ConnectedSocket connected,
                      net::connect_to_any(peers, timeout, stop_token));
  for (size_t index = 0; index < connected.candidate_index; ++index) record_failure(peers[index]);
  RS_ASSIGN_OR_RETURN(
      std::unique_ptr<net::Stream> stream,
      certificates_ == nullptr
          ? std::make_unique<net::PlainStream>(std::move(connected.socket))
          : net::make_certificate_stream(std::move(connected.socket), certificates_, server.host));
  return HttpConnection{server, peers[connected.candidate_index], HttpStream(std::move(stream))};
}

void HttpConnectionPool::add_idle_connection(HttpConnection connection) {
  const MutexLock lock(&mutex_);
  idle_connections_.push_front({std::move(connection), Clock::now() + kIdleTimeout});
  if (idle_connections_.size() > kMaxIdleConnectionCount) idle_connections_.pop_back();
}

void HttpConnectionPool::record_failure(const net::SocketAddress& peer) {
  demote_peer(peer);
  const MutexLock lock(&mutex_);
  std::erase_if(idle_connections_,
                [&](const IdleConnection& idle) { return idle.connection.peer == peer; });
}

void HttpConnectionPool::demote_peer(const net::SocketAddress& peer) {
  const MutexLock lock(&mutex_);
  std::erase(failed_peers_, peer);
  failed_peers_.push_back(peer);
  if (failed_peers_.size() > kMaxFailedPeerCount) failed_peers_.erase(failed_peers_.begin());
}

void HttpConnectionPool::sort_by_last_failure(std::vector<net::SocketAddress>& peers) {
  const MutexLock lock(&mutex_);
  for (const net::SocketAddress& failed_peer : failed_peers_) {
    if (std::erase(peers, failed_peer) > 0) peers.push_back(failed_peer);
  }
}

}  // namespace rangesort::storage
