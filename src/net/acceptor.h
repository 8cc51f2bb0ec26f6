#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "net/cluster_secret.h"
#include "net/poller.h"
#include "net/stream.h"
#include "net/unix_stream.h"

namespace rangesort::net {

// Accepts connections and authenticates them on the thread that waits on a server's Poller. A peer
// that does not finish its handshake is dropped after 10 s, or after 2 s if others wait for
// capacity. Only peers of the cluster use capacity: connections that send nothing, or an incomplete
// first message, displace each other and delay nobody.
class Acceptor {
 public:
  // `on_stream` gets each authenticated stream, whose socket is in `poller`, and must call
  // modify_socket with a token of its own, below 2^63. `get_capacity` returns how many more
  // streams the server can take; other peers wait in the listen backlog.
  Acceptor(Poller& poller, ClusterSecret secret, std::function<size_t()> get_capacity,
           std::function<void(std::unique_ptr<Stream>)> on_stream);

  // Returns the address with its real port. Errors are kInvalidArgument.
  Result<Address> listen_on_tcp(const Address& address);

  // Listens on the UnixEndpoint of `name`.
  Status listen_on_unix(std::string_view name);

  // Returns false if `token` is not the acceptor's.
  bool handle_event(uint64_t token);

  // Applies timeouts and resumes accepting. Call it after each batch of events, and at least once
  // a second.
  void maintain_listeners();

  // Returns whether a peer waits in the listen backlog for capacity. Thread-safe.
  bool has_waiting_peer() const { return paused_listener_count_ > 0; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Listener {
    FileDescriptor socket;
    std::optional<UnixEndpoint> unix_endpoint;
    bool is_paused = false;
  };
  struct Handshake {
    std::unique_ptr<Stream> stream;
    Clock::time_point start_time;
  };
  using Handshakes = std::map<uint64_t, Handshake>;  // By token, so the oldest is first.

  Status add_listener(const SocketAddress& address, std::optional<UnixEndpoint> unix_endpoint);
  void set_listener_paused(size_t index, bool is_paused);
  bool has_capacity() const;
  void drop_oldest_handshake(Handshakes& handshakes);
  // Returns false if no further connection can be accepted now.
  bool try_accept_connection(size_t listener_index);
  void advance_handshake(uint64_t token);
  void log_failure(std::string_view event, const Status& status);

  Poller& poller_;
  const ClusterSecret secret_;
  const std::function<size_t()> get_capacity_;
  const std::function<void(std::unique_ptr<Stream>)> on_stream_;
  std::vector<Listener> listeners_;
  Handshakes known_handshakes_;  // See Stream::is_peer_known.
  Handshakes unknown_handshakes_;
  std::atomic<int> paused_listener_count_ = 0;
  uint64_t next_token_;
  Clock::time_point resume_time_;
  Clock::time_point next_log_time_;
};

}  // namespace rangesort::net
