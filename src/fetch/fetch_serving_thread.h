#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/mutex.h"
#include "fetch/disk_sweep.h"
#include "fetch/fetch_response.h"
#include "fetch/response_channel.h"
#include "fetch/serving_meter.h"
#include "net/poller.h"
#include "net/stream.h"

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

// Answers the requests of any number of connections on one thread, with one buffer. A request
// whose next bytes are not cached waits in the DiskSweep, while the others continue.
class FetchServingThread {
 public:
  using Clock = std::chrono::steady_clock;

  // `buffer` holds kServingThreadBytes.
  FetchServingThread(std::string worker_id, ConnectionQuota& quota, ServingMeter& meter,
                     DiskSweep& sweep, AlignedBuffer buffer);
  ~FetchServingThread();

  // Takes a stream that the quota counts as transient. Thread-safe.
  void add_stream(std::unique_ptr<net::Stream> stream);

  // If the thread is behind or has queued a request in the sweep, gives a keepalive on each
  // connection that has a request and has had none since `oldest_time`. Called on another thread;
  // never waits for a disk.
  void confirm_requests(Clock::time_point oldest_time);

 private:
  struct Connection {
    ResponseChannel* channel;  // Owned by `channels_`.
    Clock::time_point progress_time;
    std::unique_ptr<FetchResponse> response;
    DiskSweep::RequestHandle sweep_request;  // Set while the response waits for the disk.
    uint32_t awaited_events = EPOLLIN;
    bool is_persistent = false;
    bool use_sendfile = false;
  };

  void run_event_loop();
  void serve_events(std::span<const epoll_event> events);
  void adopt_new_channels();
  void resume_loaded_responses();
  void serve_connection(uint64_t token, bool is_loaded = false);
  void close_connection(uint64_t token);
  void close_stalled_connections();
  Status read_request(Connection& connection);
  Result<bool> write_chunk(uint64_t token, Connection& connection, bool allow_disk_read);
  bool try_queue_response(uint64_t token, Connection& connection, std::span<std::byte> workspace);
  void leave_sweep(Connection& connection);

  const std::string worker_id_;
  ConnectionQuota& quota_;
  ServingMeter& meter_;
  DiskSweep& sweep_;
  const AlignedBuffer buffer_;
  net::Poller poller_;
  std::map<uint64_t, Connection> connections_;  // By token.
  Clock::time_point maintenance_time_;

  // A round is the work for one batch of events. The start time is Time::max() between rounds.
  std::atomic<Clock::time_point> round_start_time_ = Clock::time_point::max();
  std::atomic<bool> had_long_round_ = false;  // Since the last confirm_requests.
  std::atomic<size_t> queued_count_ = 0;      // Of the connections with a sweep handle.

  Mutex mutex_;
  std::map<uint64_t, ResponseChannel> channels_ ABSL_GUARDED_BY(mutex_);  // By token.
  std::vector<std::pair<uint64_t, ResponseChannel*>> new_channels_ ABSL_GUARDED_BY(mutex_);
  std::vector<uint64_t> loaded_tokens_ ABSL_GUARDED_BY(mutex_);
  uint64_t next_token_ ABSL_GUARDED_BY(mutex_) = net::Poller::kWakeToken + 1;

  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace rangesort::fetch
