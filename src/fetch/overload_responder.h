#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>

#include "fetch/response_channel.h"
#include "net/poller.h"

namespace rangesort::fetch {

// Keeps a holder whose connections all wait for a disk from being silent to the reducers in its
// listen backlog: once a backlog has lasted, it takes their connections, answers kOverloadedFrame
// and closes them. Belongs to the thread that waits on `poller`.
class OverloadResponder {
 public:
  using Clock = std::chrono::steady_clock;

  explicit OverloadResponder(net::Poller& poller) : poller_(poller) {}

  // Call it at least once in every confirmation interval.
  void record_backlog(bool has_waiting_peer, Clock::time_point now);

  // Returns how many more streams it can take; 0 unless the backlog has lasted.
  size_t get_capacity() const;

  // Takes a stream whose socket is in the poller.
  void add_stream(std::unique_ptr<net::Stream> stream);

  void handle_event(uint64_t token);

 private:
  struct Connection {
    std::unique_ptr<ResponseChannel> channel;
    Clock::time_point expiry_time;
  };

  net::Poller& poller_;
  std::map<uint64_t, Connection> connections_;  // By token.
  uint64_t next_token_ = net::Poller::kWakeToken + 1;
  std::optional<Clock::time_point> backlog_start_time_;
  bool is_refusing_ = false;
};

}  // namespace rangesort::fetch
