#include "net/poller.h"

#include <sys/eventfd.h>

#include <cerrno>

#include "base/status.h"

namespace rangesort::net {

Poller::Poller()
    : epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!epoll_.is_open() || !wake_event_.is_open()) {
    exit_for_shortage("cannot create an epoll instance: raise the open-file limit (ulimit -Hn)");
  }
  // Each write is a new edge, so the counter never has to be read.
  RS_CHECK(add_socket(wake_event_.get(), kWakeToken, EPOLLIN | EPOLLET));
}

bool Poller::add_socket(int socket, uint64_t token, uint32_t events) {
  epoll_event event{events, {.u64 = token}};
  return ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event) == 0;
}

void Poller::modify_socket(int socket, uint64_t token, uint32_t events) {
  epoll_event event{events, {.u64 = token}};
  RS_CHECK(::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, socket, &event) == 0);
}

void Poller::remove_socket(int socket) {
  RS_CHECK(::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket, nullptr) == 0);
}

std::span<const epoll_event> Poller::wait_for_events(std::chrono::milliseconds timeout) {
  const int count = ::epoll_wait(epoll_.get(), events_.data(), events_.size(), timeout.count());
  RS_CHECK(count >= 0 || errno == EINTR);
  return std::span(events_).first(count < 0 ? 0 : count);
}

void Poller::wake() { RS_CHECK(::eventfd_write(wake_event_.get(), 1) == 0); }

}  // namespace rangesort::net
