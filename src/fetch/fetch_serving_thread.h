#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/aligned_buffer.h"
#include "fetch/fetch_response.h"
#include "net/poller.h"
#include "net/stream.h"
#include "rpc/frame_reader.h"

namespace rangesort::fetch {

// Counts the connections of a fetch server. Each starts as transient. Thread-safe.
class ConnectionQuota {
 public:
  virtual ~ConnectionQuota() = default;

  // Counts a transient connection as persistent instead. Returns false at the limit.
  virtual bool try_make_persistent() = 0;
  virtual void release_connection(bool is_persistent) = 0;
  // Returns whether a peer waits for a transient connection to close.
  virtual bool has_waiting_peer() const = 0;
};

// Answers the requests of any number of connections on one thread, with one buffer.
class FetchServingThread {
 public:
  // `buffer` holds kServingThreadBytes.
  FetchServingThread(std::string worker_id, RunSource& runs, ConnectionQuota& quota,
                     AlignedBuffer buffer);
  ~FetchServingThread();

  // Takes a stream that the quota counts as transient. Thread-safe.
  void add_stream(std::unique_ptr<net::Stream> stream);

 private:
  using Clock = std::chrono::steady_clock;

  struct Connection {
    std::unique_ptr<net::Stream> stream;
    Clock::time_point progress_time;
    rpc::FrameReader request_reader{kMaxFetchRequestBytes};
    std::unique_ptr<FetchResponse> response;
    uint32_t awaited_events = EPOLLIN;
    bool is_persistent = false;
    bool use_sendfile = false;
  };

  void run_event_loop();
  void adopt_new_streams();
  void serve_connection(uint64_t token);
  void close_connection(uint64_t token);
  void close_stalled_connections();
  Status read_request(Connection& connection);
  Result<bool> write_chunk(Connection& connection);

  const std::string worker_id_;
  RunSource& runs_;
  ConnectionQuota& quota_;
  const AlignedBuffer buffer_;
  net::Poller poller_;
  std::map<uint64_t, Connection> connections_;  // By token.
  uint64_t next_token_ = net::Poller::kWakeToken + 1;

  std::mutex mutex_;
  std::vector<std::unique_ptr<net::Stream>> new_streams_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace rangesort::fetch
