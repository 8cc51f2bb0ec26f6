// Non-blocking, close-on-exec stream sockets.
#pragma once

#include <sys/socket.h>

#include <chrono>
#include <cstdint>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "net/address.h"

namespace rangesort::net {

struct SocketAddress {
  bool operator==(const SocketAddress& other) const;

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

// Returns one or more addresses, IPv4 first, or kUnavailable. Blocks to look up a name in
// /etc/hosts and DNS.
Result<std::vector<SocketAddress>> resolve_address(const Address& address);

// Returns an address in the abstract namespace of Unix sockets, which has no file to clean up.
SocketAddress make_unix_address(std::string_view name);

Result<FileDescriptor> open_listening_socket(const SocketAddress& address);

// Starts to connect. A failure can also surface in the first read or write. A TCP socket receives
// up to `min_window_bytes` from the start, without waiting for the application to read.
Result<FileDescriptor> open_connecting_socket(const SocketAddress& address,
                                              int min_window_bytes = 0);

struct ConnectedSocket {
  FileDescriptor socket;
  size_t candidate_index = 0;
};

// Returns the first connection that succeeds. Tries the candidates in order, each as soon as its
// predecessor fails or is late. Requires at least one.
Result<ConnectedSocket> connect_to_any(std::span<const SocketAddress> candidates,
                                       std::chrono::milliseconds timeout,
                                       const std::stop_token& stop_token);

// Keeps each connection of a listening TCP socket in the kernel until it has sent something, or for
// at least `timeout`.
void defer_silent_connections(int socket, std::chrono::seconds timeout);

// Both return a numeric address, or one with an empty host if the socket has no IP address.
Address get_socket_address(int socket);
Address get_peer_address(int socket);

// Returns whether the other end of a Unix socket has our effective user id.
bool is_peer_same_user(int socket);

// Unix sockets do not size their send buffers by themselves, as TCP sockets do.
void enlarge_send_buffer(int socket);

// While a TCP socket is corked, it sends only full segments. MSG_MORE lasts only until the next
// acknowledgment arrives. Measurements: journal/shuffle-packets.md.
void set_corked(int socket, bool is_corked);

// Waits for poll(2) `events`, an error or a hang-up. Returns false at the deadline.
bool wait_for_socket(int socket, short events, std::chrono::steady_clock::time_point deadline);

// Returns kUnavailable with "OPERATION failed: DESCRIPTION".
Status make_socket_error(int error_number, std::string_view operation);

// Raises the soft limit on open files to the hard limit, and returns it.
uint64_t raise_open_file_limit();

}  // namespace rangesort::net
