#include "net/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

namespace rangesort::net {
namespace {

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

Result<std::vector<SocketAddress>> resolve_address(const Address& address) {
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

Result<FileDescriptor> open_connecting_socket(const SocketAddress& address) {
  RS_ASSIGN_OR_RETURN(FileDescriptor socket, open_socket(address));
  if (::connect(socket.get(), get_pointer(address), address.size) != 0 && errno != EINPROGRESS) {
    return make_socket_error(errno, "connect");
  }
  return socket;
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

bool wait_for_socket(int socket, short events, std::chrono::steady_clock::time_point deadline) {
  while (true) {
    const auto remaining =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    pollfd entry{socket, events, 0};
    if (::poll(&entry, 1, std::clamp<int64_t>(remaining.count(), 0, INT32_MAX)) > 0) return true;
    if (std::chrono::steady_clock::now() >= deadline) return false;
  }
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
