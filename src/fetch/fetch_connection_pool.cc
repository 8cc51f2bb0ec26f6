#include "fetch/fetch_connection_pool.h"

#include "fetch/fetch_protocol.h"
#include "net/tls_stream.h"
#include "net/unix_stream.h"

namespace rangesort::fetch {
namespace {

constexpr std::chrono::minutes kIdleTimeout(3);

std::string format_pool_key(const RunHolder& holder) {
  return holder.worker_id + '@' + net::format_address(holder.address);
}

}  // namespace

Result<std::unique_ptr<net::Stream>> FetchConnectionPool::open_stream(
    const RunHolder& holder) const {
  const net::TlsContext& context = secret_.get_tls_context();
  Result<std::unique_ptr<net::Stream>> unix_stream =
      net::connect_unix_stream(net::make_unix_endpoint(
          context, format_endpoint_name(holder.worker_id, holder.address.port)));
  if (unix_stream.ok()) return unix_stream;
  RS_RETURN_IF_ERROR(secret_.check_address(holder.address));
  RS_ASSIGN_OR_RETURN(const std::vector<net::SocketAddress> addresses,
                      net::resolve_address(holder.address));
  return net::connect_tls_stream(addresses.front(), context, {net::PeerRole::kFetch});
}

std::unique_ptr<net::Stream> FetchConnectionPool::take_idle_stream(const RunHolder& holder) {
  const std::string key = format_pool_key(holder);
  const MutexLock lock(&mutex_);
  const auto node = idle_streams_.extract(key);
  return node.empty() ? nullptr : std::move(node.mapped().stream);
}

void FetchConnectionPool::add_idle_stream(const RunHolder& holder,
                                          std::unique_ptr<net::Stream> stream) {
  const MutexLock lock(&mutex_);
  if (idle_streams_.size() >= max_idle_count_) return;
  idle_streams_.emplace(
      format_pool_key(holder),
      IdleStream{std::move(stream), std::chrono::steady_clock::now() + kIdleTimeout});
}

bool FetchConnectionPool::has_capacity() const {
  const MutexLock lock(&mutex_);
  return idle_streams_.size() < max_idle_count_;
}

void FetchConnectionPool::close_expired_streams() {
  const auto now = std::chrono::steady_clock::now();
  const MutexLock lock(&mutex_);
  std::erase_if(idle_streams_, [&](const auto& entry) { return entry.second.expiry_time < now; });
}

}  // namespace rangesort::fetch
