#pragma once

#include <poll.h>

#include <atomic>
#include <list>
#include <mutex>
#include <span>
#include <string>
#include <thread>

#include "net/socket.h"

namespace rangesort::net {

// A TCP proxy on loopback that records what the server sends and can flip one bit of it.
class TestProxy {
 public:
  // `corrupt_offset` counts the server's bytes on all connections.
  explicit TestProxy(const Address& target, size_t corrupt_offset = SIZE_MAX)
      : target_(resolve_address(target)->front()), corrupt_offset_(corrupt_offset) {}

  Address get_address() const { return get_socket_address(listener_.get()); }
  int get_connection_count() const { return connection_count_; }

  std::string get_recording() const {
    const std::lock_guard lock(mutex_);
    return recording_;
  }

 private:
  static bool wait_for_events(int socket, short events, const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(10);
      if (wait_for_socket(socket, events, deadline)) return true;
    }
    return false;
  }

  void accept_connections(const std::stop_token& stop) {
    std::list<FileDescriptor> sockets;
    std::list<std::jthread> threads;
    while (wait_for_events(listener_.get(), POLLIN, stop)) {
      const int client =
          sockets.emplace_back(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK)).get();
      const int server = sockets.emplace_back(open_connecting_socket(target_).value()).get();
      ++connection_count_;
      threads.emplace_back([=, this] { forward_bytes(client, server, false, stop); });
      threads.emplace_back([=, this] { forward_bytes(server, client, true, stop); });
    }
  }

  void forward_bytes(int source, int destination, bool is_from_server,
                     const std::stop_token& stop) {
    char buffer[16384];
    while (wait_for_events(source, POLLIN, stop)) {
      const ssize_t size = ::recv(source, buffer, sizeof buffer, 0);
      if (size <= 0) break;
      std::span<char> bytes(buffer, size);
      if (is_from_server) record_bytes(bytes);
      while (!bytes.empty() && wait_for_events(destination, POLLOUT, stop)) {
        const ssize_t sent_size = ::send(destination, bytes.data(), bytes.size(), MSG_NOSIGNAL);
        if (sent_size < 0) return;
        bytes = bytes.subspan(sent_size);
      }
    }
    ::shutdown(destination, SHUT_WR);
  }

  void record_bytes(std::span<char> bytes) {
    const std::lock_guard lock(mutex_);
    if (const size_t index = corrupt_offset_ - recording_.size(); index < bytes.size()) {
      bytes[index] ^= 1;
    }
    recording_.append(bytes.data(), bytes.size());
  }

  const SocketAddress target_;
  const size_t corrupt_offset_;
  const FileDescriptor listener_ =
      open_listening_socket(resolve_address({"127.0.0.1", 0})->front()).value();
  std::atomic<int> connection_count_ = 0;
  mutable std::mutex mutex_;
  std::string recording_;
  std::jthread thread_{[this](const std::stop_token& stop) { accept_connections(stop); }};
};

}  // namespace rangesort::net
