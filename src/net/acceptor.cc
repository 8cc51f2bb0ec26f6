#include "net/acceptor.h"

#include <cerrno>

#include "base/logging.h"
#include "net/tls_stream.h"

namespace rangesort::net {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFirstListenerToken = uint64_t{1} << 63;
constexpr uint64_t kFirstHandshakeToken = kFirstListenerToken + 1024;
// An unfinished TLS handshake holds about 64 KiB.
constexpr size_t kMaxHandshakeCount = 128;
// The kernel holds back a connection until it has data, and a peer's first message fits in one
// packet, so these are hardly ever peers of the cluster. Few suffice, at any limit on open files.
constexpr size_t kMaxUnknownHandshakeCount = 16;
constexpr auto kHandshakeTimeout = 10s;
constexpr auto kContendedHandshakeTimeout = 2s;
constexpr auto kAcceptRetryDelay = 50ms;
constexpr auto kLogInterval = 1s;

}  // namespace

Acceptor::Acceptor(Poller& poller, ClusterSecret secret, std::function<size_t()> get_capacity,
                   std::function<void(std::unique_ptr<Stream>)> on_stream)
    : poller_(poller),
      secret_(std::move(secret)),
      get_capacity_(std::move(get_capacity)),
      on_stream_(std::move(on_stream)),
      next_token_(kFirstHandshakeToken) {}

Result<Address> Acceptor::listen_on_tcp(const Address& address) {
  RS_RETURN_IF_ERROR(secret_.check_address(address));
  const Result<std::vector<SocketAddress>> resolved = resolve_address(address);
  const Status status = resolved.ok() ? add_listener(resolved->front(), {}) : resolved.status();
  if (!status.ok()) {
    return make_error(StatusCode::kInvalidArgument, "cannot listen on address={}: {}",
                      format_address(address), get_message(status));
  }
  return Address{address.host, get_socket_address(listeners_.back().socket.get()).port};
}

Status Acceptor::listen_on_unix(std::string_view name) {
  const UnixEndpoint endpoint = make_unix_endpoint(secret_.get_tls_context(), name);
  return add_listener(endpoint.address, endpoint);
}

Status Acceptor::add_listener(const SocketAddress& address,
                              std::optional<UnixEndpoint> unix_endpoint) {
  RS_ASSIGN_OR_RETURN(FileDescriptor socket, open_listening_socket(address));
  if (!unix_endpoint) defer_silent_connections(socket.get(), kHandshakeTimeout);
  if (!poller_.add_socket(socket.get(), kFirstListenerToken + listeners_.size(), EPOLLIN)) {
    return make_socket_error(errno, "epoll_ctl");
  }
  listeners_.push_back({std::move(socket), unix_endpoint});
  return {};
}

bool Acceptor::handle_event(uint64_t token) {
  if (token < kFirstListenerToken) return false;
  if (token < kFirstHandshakeToken) {
    // The owner's other events take time, in which the waiting peers' timeouts would expire.
    for (size_t count = 0; count < kMaxHandshakeCount; ++count) {
      if (!try_accept_connection(token - kFirstListenerToken)) break;
    }
  } else {
    advance_handshake(token);
  }
  return true;
}

void Acceptor::maintain_listeners() {
  const Clock::time_point now = Clock::now();
  const auto is_oldest_expired = [&](const Handshakes& handshakes, Clock::duration timeout) {
    return !handshakes.empty() && now - handshakes.begin()->second.start_time > timeout;
  };
  while (is_oldest_expired(unknown_handshakes_, kHandshakeTimeout)) {
    drop_oldest_handshake(unknown_handshakes_);
  }
  while (is_oldest_expired(known_handshakes_,
                           has_capacity() ? kHandshakeTimeout : kContendedHandshakeTimeout)) {
    drop_oldest_handshake(known_handshakes_);
  }
  for (size_t index = 0; index < listeners_.size(); ++index) {
    if (listeners_[index].is_paused && now >= resume_time_ && has_capacity()) {
      set_listener_paused(index, false);
    }
  }
}

void Acceptor::set_listener_paused(size_t index, bool is_paused) {
  listeners_[index].is_paused = is_paused;
  paused_listener_count_ += is_paused ? 1 : -1;
  poller_.modify_socket(listeners_[index].socket.get(), kFirstListenerToken + index,
                        is_paused ? 0U : EPOLLIN);
}

bool Acceptor::has_capacity() const {
  return known_handshakes_.size() < std::min(kMaxHandshakeCount, get_capacity_());
}

void Acceptor::drop_oldest_handshake(Handshakes& handshakes) {
  // The peer may have sent more since the last events, or while this process was paused.
  const uint64_t token = handshakes.begin()->first;
  advance_handshake(token);
  handshakes.erase(token);
}

bool Acceptor::try_accept_connection(size_t listener_index) {
  if (!has_capacity()) {
    set_listener_paused(listener_index, true);
    return false;
  }
  const Listener& listener = listeners_[listener_index];
  FileDescriptor socket(
      ::accept4(listener.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  const uint64_t token = next_token_++;
  if (!socket.is_open() || !poller_.add_socket(socket.get(), token, EPOLLONESHOT)) {
    if (errno == EAGAIN || errno == ECONNABORTED) return false;
    // After EMFILE the listener stays readable, so polling it would spin.
    log_failure("accept failed", make_socket_error(errno, "accept"));
    resume_time_ = Clock::now() + kAcceptRetryDelay;
    set_listener_paused(listener_index, true);
    return false;
  }
  unknown_handshakes_[token] = {
      listener.unix_endpoint ? accept_unix_stream(std::move(socket), *listener.unix_endpoint)
                             : accept_tls_stream(std::move(socket), secret_.get_tls_context()),
      Clock::now()};
  advance_handshake(token);
  if (unknown_handshakes_.size() > kMaxUnknownHandshakeCount) {
    drop_oldest_handshake(unknown_handshakes_);
  }
  return true;
}

void Acceptor::advance_handshake(uint64_t token) {
  Handshakes::node_type entry = unknown_handshakes_.extract(token);
  if (entry.empty()) entry = known_handshakes_.extract(token);
  if (entry.empty()) return;
  std::unique_ptr<Stream>& stream = entry.mapped().stream;
  const int socket = stream->get_socket();
  const Result<short> events = stream->advance_handshake();
  if (events.ok() && *events != 0) {
    poller_.modify_socket(socket, token, *events | EPOLLONESHOT);
    Handshakes& handshakes = stream->is_peer_known() ? known_handshakes_ : unknown_handshakes_;
    handshakes.insert(std::move(entry));
  } else if (events.ok()) {
    on_stream_(std::move(stream));
  } else if (!absl::IsUnavailable(events.status())) {
    log_failure(fmt::format("connection refused peer={}", format_address(get_peer_address(socket))),
                events.status());
  }
}

void Acceptor::log_failure(std::string_view event, const Status& status) {
  if (Clock::now() < next_log_time_) return;
  next_log_time_ = Clock::now() + kLogInterval;
  log_warning("{} reason=\"{}\"", event, get_message(status));
}

}  // namespace rangesort::net
