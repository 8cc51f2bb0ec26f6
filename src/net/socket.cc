#include "net/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <nss.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

namespace rangesort::net {
namespace {

using Clock = std::chrono::steady_clock;

// The delay that RFC 8305 recommends between connection attempts.
constexpr std::chrono::milliseconds kNextAddressDelay{250};
constexpr int kBacklog = 8192;
constexpr int kKeepAliveIdleSeconds = 120;
constexpr int kKeepAliveIntervalSeconds = 15;
// The kernel lowers this to net.core.wmem_max.
constexpr int kUnixSendBufferBytes = 1 << 20;

void set_socket_option(int socket, int level, int name, int value) {
  RS_CHECK(::setsockopt(socket, level, name, &value, sizeof(value)) == 0);
}

const sockaddr* get_pointer(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

// Accepted TCP sockets inherit these options from the listening socket.
Result<FileDescriptor> open_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return make_socket_error(errno, "socket");
  if (address.storage.ss_family != AF_UNIX) {
    set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
    // Also on connecting sockets, whose ephemeral ports would otherwise block a restarting server.
    set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  }
  return socket;
}

Status get_connect_status(int socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  RS_CHECK(::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size) == 0);
  return error_number == 0 ? Status() : make_socket_error(error_number, "connect");
}

// Returns false at the deadline.
bool wait_for_any_socket(std::span<pollfd> entries, Clock::time_point deadline) {
  while (true) {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    const int timeout_ms = std::clamp<int64_t>(remaining.count(), 0, INT32_MAX);
    if (::poll(entries.data(), entries.size(), timeout_ms) > 0) return true;
    if (Clock::now() >= deadline) return false;
  }
}

Address query_address(int socket, int (*query)(int, sockaddr*, socklen_t*)) {
  SocketAddress address;
  char host[NI_MAXHOST];
  char port[NI_MAXSERV];
  if (query(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size) != 0 ||
      address.storage.ss_family == AF_UNIX ||
      ::getnameinfo(get_pointer(address), address.size, host, sizeof(host), port, sizeof(port),
                    NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return {host, static_cast<uint16_t>(std::stoi(port))};
}

}  // namespace

bool SocketAddress::operator==(const SocketAddress& other) const {
  return size == other.size && std::memcmp(&storage, &other.storage, size) == 0;
}

Result<std::vector<SocketAddress>> resolve_address(const Address& address) {
  // These two sources are part of libc. A static program would load the others that nsswitch.conf
  // names as shared libraries, which crash it unless they were built for the same libc.
  static const bool kIsLookupConfigured = ::__nss_configure_lookup("hosts", "files dns") == 0;
  RS_CHECK(kIsLookupConfigured);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &entries);
  if (error != 0) {
    return make_error(StatusCode::kUnavailable, "cannot resolve host={}: {}", address.host,
                      ::gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& resolved = addresses.emplace_back();
    std::memcpy(&resolved.storage, entry->ai_addr, entry->ai_addrlen);
    resolved.size = entry->ai_addrlen;
  }
  ::freeaddrinfo(entries);
  std::stable_partition(addresses.begin(), addresses.end(), [](const SocketAddress& entry) {
    return entry.storage.ss_family == AF_INET;
  });
  return addresses;
}

SocketAddress make_unix_address(std::string_view name) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  RS_CHECK(name.size() < sizeof(unix_address.sun_path));
  std::ranges::copy(name, unix_address.sun_path + 1);
  SocketAddress address;
  std::memcpy(&address.storage, &unix_address, sizeof(unix_address));
  address.size = offsetof(sockaddr_un, sun_path) + 1 + name.size();
  return address;
}

Result<FileDescriptor> open_listening_socket(const SocketAddress& address) {
  RS_ASSIGN_OR_RETURN(FileDescriptor socket, open_socket(address));
  if (address.storage.ss_family != AF_UNIX) {
    set_socket_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
    set_socket_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
    set_socket_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
  }
  if (::bind(socket.get(), get_pointer(address), address.size) != 0) {
    return make_socket_error(errno, "bind");
  }
  if (::listen(socket.get(), kBacklog) != 0) return make_socket_error(errno, "listen");
  return socket;
}

Result<FileDescriptor> open_connecting_socket(const SocketAddress& address, int min_window_bytes) {
  RS_ASSIGN_OR_RETURN(FileDescriptor socket, open_socket(address));
  if (min_window_bytes > 0) {
    // Linux grows the buffer to hold the low-water mark. Unlike SO_RCVBUF, that is not limited by
    // net.core.rmem_max, and the buffer can still grow by itself.
    set_socket_option(socket.get(), SOL_SOCKET, SO_RCVLOWAT, min_window_bytes);
    set_socket_option(socket.get(), SOL_SOCKET, SO_RCVLOWAT, 1);
  }
  if (::connect(socket.get(), get_pointer(address), address.size) != 0 && errno != EINPROGRESS) {
    return make_socket_error(errno, "connect");
  }
  return socket;
}

Result<ConnectedSocket> connect_to_any(std::span<const SocketAddress> candidates,
                                       std::chrono::milliseconds timeout,
                                       const std::stop_token& stop_token) {
  const Clock::time_point deadline = Clock::now() + timeout;
  std::vector<FileDescriptor> sockets;
  std::vector<pollfd> entries;  // poll ignores those of failed attempts, which are negative.
  Status error;
  while (!stop_token.stop_requested()) {
    if (sockets.size() < candidates.size()) {
      Result<FileDescriptor> socket = open_connecting_socket(candidates[sockets.size()]);
      if (!socket.ok()) error = socket.status();
      sockets.push_back(std::move(socket).value_or(FileDescriptor()));
      entries.push_back({sockets.back().get(), POLLOUT, 0});
      if (!sockets.back().is_open()) continue;
    }
    if (std::ranges::all_of(entries, [](const pollfd& entry) { return entry.fd < 0; }))
      return error;
    if (!wait_for_any_socket(entries, std::min(deadline, Clock::now() + kNextAddressDelay))) {
      if (Clock::now() >= deadline) return make_socket_error(ETIMEDOUT, "connect");
      continue;
    }
    for (size_t index = 0; index < entries.size(); ++index) {
      if (entries[index].revents == 0) continue;
      error = get_connect_status(std::exchange(entries[index].fd, -1));
      if (error.ok()) return ConnectedSocket{std::move(sockets[index]), index};
    }
  }
  return make_socket_error(ECANCELED, "connect");
}

void defer_silent_connections(int socket, std::chrono::seconds timeout) {
  set_socket_option(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, timeout.count());
}

Address get_socket_address(int socket) { return query_address(socket, ::getsockname); }

Address get_peer_address(int socket) { return query_address(socket, ::getpeername); }

bool is_peer_same_user(int socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == ::geteuid();
}

void enlarge_send_buffer(int socket) {
  set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes);
}

void set_corked(int socket, bool is_corked) {
  set_socket_option(socket, IPPROTO_TCP, TCP_CORK, is_corked ? 1 : 0);
}

bool wait_for_socket(int socket, short events, std::chrono::steady_clock::time_point deadline) {
  pollfd entry{socket, events, 0};
  return wait_for_any_socket({&entry, 1}, deadline);
}

Status make_socket_error(int error_number, std::string_view operation) {
  return make_error(StatusCode::kUnavailable, "{} failed: {}", operation,
                    std::strerror(error_number));
}

uint64_t raise_open_file_limit() {
  rlimit limit{};
  RS_CHECK(::getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return ::setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

}  // namespace rangesort::net
