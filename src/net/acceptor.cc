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
  if (!poller_.add_socket(socket.get(), kFirstListenerToken + listeners_.size(), EPOLLIN)) {
    return make_socket_error(errno, "epoll_ctl");
  }
  listeners_.push_back({std::move(socket), unix_endpoint});
  return {};
}

bool Acceptor::handle_event(uint64_t token) {
  if (token < kFirstListenerToken) return false;
  if (token < kFirstHandshakeToken) {
    accept_connection(token - kFirstListenerToken);
  } else {
    advance_handshake(token);
  }
  return true;
}

void Acceptor::maintain_listeners() {
  const Clock::time_point now = Clock::now();
  while (!handshakes_.empty() &&
         now - handshakes_.begin()->second.start_time >
             (has_capacity() ? kHandshakeTimeout : kContendedHandshakeTimeout)) {
    // The peer may have answered while this process was paused.
    const uint64_t token = handshakes_.begin()->first;
    advance_handshake(token);
    handshakes_.erase(token);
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
  return handshakes_.size() < std::min(kMaxHandshakeCount, get_capacity_());
}

void Acceptor::accept_connection(size_t listener_index) {
  if (!has_capacity()) return set_listener_paused(listener_index, true);
  const Listener& listener = listeners_[listener_index];
  FileDescriptor socket(
      ::accept4(listener.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  const uint64_t token = next_token_++;
  if (!socket.is_open() || !poller_.add_socket(socket.get(), token, EPOLLONESHOT)) {
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    // After EMFILE the listener stays readable, so polling it would spin.
    log_failure("accept failed", make_socket_error(errno, "accept"));
    resume_time_ = Clock::now() + kAcceptRetryDelay;
    return set_listener_paused(listener_index, true);
  }
  handshakes_[token] = {listener.unix_endpoint
                            ? accept_unix_stream(std::move(socket), *listener.unix_endpoint)
                            : accept_tls_stream(std::move(socket), secret_.get_tls_context()),
                        Clock::now()};
  advance_handshake(token);
}

void Acceptor::advance_handshake(uint64_t token) {
  const auto entry = handshakes_.find(token);
  if (entry == handshakes_.end()) return;
  const int socket = entry->second.stream->get_socket();
  const Result<short> events = entry->second.stream->advance_handshake();
  if (events.ok() && *events != 0) {
    return poller_.modify_socket(socket, token, *events | EPOLLONESHOT);
  }
  std::unique_ptr<Stream> stream = std::move(entry->second.stream);
  handshakes_.erase(entry);
  if (events.ok()) {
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
