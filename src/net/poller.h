#pragma once

#include <sys/epoll.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <span>

#include "base/file_descriptor.h"

namespace rangesort::net {

// An epoll instance. One thread waits; the other methods are thread-safe. Closing a socket
// removes it.
class Poller {
 public:
  // The token of the event that `wake` causes.
  static constexpr uint64_t kWakeToken = 0;

  Poller();

  // Returns false if the kernel has no memory or watch left for the socket.
  [[nodiscard]] bool add_socket(int socket, uint64_t token, uint32_t events);
  void modify_socket(int socket, uint64_t token, uint32_t events);
  void remove_socket(int socket);

  // Returns the ready events, whose token is `data.u64`. Valid until the next call.
  std::span<const epoll_event> wait_for_events(std::chrono::milliseconds timeout);

  // Ends the current or the next wait.
  void wake();

 private:
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  std::array<epoll_event, 128> events_{};
};

}  // namespace rangesort::net
