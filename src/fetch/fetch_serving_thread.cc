#include "fetch/fetch_serving_thread.h"

#include <poll.h>

#include <csignal>

#include "base/signals.h"
#include "base/threads.h"
#include "fetch/fetch_limits.h"
#include "net/socket.h"

namespace rangesort::fetch {
namespace {

using namespace std::chrono_literals;

constexpr auto kMaintenanceInterval = 500ms;
// Applies to transient connections, and only while another peer waits.
constexpr auto kSendTimeout = 2s;
// Bounds what one connection gets before the others are served.
constexpr int kMaxChunksPerEvent = 4;
// With shorter rounds, even 1,000 ready connections are each served in every confirmation interval.
constexpr auto kLongRoundDuration = 60ms;
// Fills whole TLS records, and leaves space for a frame header before it.
constexpr size_t kChunkBytes =
    kSendBufferBytes / net::Stream::kMaxRetryBytes * ResponseChannel::kMaxEncryptedPayloadBytes;

}  // namespace

FetchServingThread::FetchServingThread(std::string worker_id, ConnectionQuota& quota,
                                       ServingMeter& meter, DiskSweep& sweep, AlignedBuffer buffer)
    : worker_id_(std::move(worker_id)),
      quota_(quota),
      meter_(meter),
      sweep_(sweep),
      buffer_(std::move(buffer)),
      thread_(start_thread<std::thread>([this] { run_event_loop(); })) {}

FetchServingThread::~FetchServingThread() {
  is_stopping_ = true;
  poller_.wake();
  thread_.join();
  connections_.clear();  // Until then, the sweep can call back.
}

void FetchServingThread::add_stream(std::unique_ptr<net::Stream> stream) {
  {
    const MutexLock lock(&mutex_);
    const auto entry = channels_.try_emplace(next_token_++, std::move(stream)).first;
    new_channels_.emplace_back(entry->first, &entry->second);
  }
  poller_.wake();
}

void FetchServingThread::confirm_requests(Clock::time_point oldest_time) {
  if (!had_long_round_.exchange(false) && queued_count_ == 0 &&
      round_start_time_.load() > Clock::now() - kLongRoundDuration) {
    return;
  }
  const MutexLock lock(&mutex_);
  // A readable socket has a request that the serving thread has not seen yet.
  std::vector<pollfd> poll_entries;
  poll_entries.reserve(channels_.size());
  for (const auto& [token, channel] : channels_) {
    poll_entries.push_back({channel.get_socket(), POLLIN, 0});
  }
  ::poll(poll_entries.data(), poll_entries.size(), 0);
  auto poll_entry = poll_entries.begin();
  for (auto& [token, channel] : channels_) {
    if (poll_entry++->revents != 0 || !channel.is_idle()) channel.confirm_request(oldest_time);
  }
}

void FetchServingThread::run_event_loop() {
  block_signal(SIGPIPE);  // sendfile(2) has no MSG_NOSIGNAL.
  while (!is_stopping_) {
    const std::span<const epoll_event> events = poller_.wait_for_events(kMaintenanceInterval);
    if (events.empty() && !quota_.has_waiting_peer()) continue;
    const Clock::time_point start_time = Clock::now();
    round_start_time_ = start_time;
    meter_.begin_work(start_time);
    serve_events(events);
    const Clock::time_point end_time = Clock::now();
    meter_.end_work(end_time);
    if (end_time - start_time >= kLongRoundDuration) had_long_round_ = true;
    round_start_time_ = Clock::time_point::max();
  }
}

void FetchServingThread::serve_events(std::span<const epoll_event> events) {
  for (const epoll_event& event : events) {
    if (event.data.u64 == net::Poller::kWakeToken) {
      adopt_new_channels();
      resume_loaded_responses();
    } else {
      serve_connection(event.data.u64);
    }
  }
  if (quota_.has_waiting_peer() && Clock::now() >= maintenance_time_) {
    maintenance_time_ = Clock::now() + kMaintenanceInterval;
    close_stalled_connections();
  }
}

void FetchServingThread::adopt_new_channels() {
  std::vector<std::pair<uint64_t, ResponseChannel*>> channels;
  {
    const MutexLock lock(&mutex_);
    channels.swap(new_channels_);
  }
  for (const auto& [token, channel] : channels) {
    connections_.emplace(token, Connection{channel, Clock::now()});
    if (poller_.add_socket(channel->get_socket(), token, EPOLLIN)) {
      serve_connection(token);  // The handshake may have buffered the request.
    } else {
      close_connection(token);
    }
  }
}

void FetchServingThread::resume_loaded_responses() {
  std::vector<uint64_t> tokens;
  {
    const MutexLock lock(&mutex_);
    tokens.swap(loaded_tokens_);
  }
  for (const uint64_t token : tokens) serve_connection(token, true);
}

// After a load, the first chunk is sent even if it has been evicted, so that the response advances.
void FetchServingThread::serve_connection(uint64_t token, bool is_loaded) {
  const auto entry = connections_.find(token);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  if (connection.sweep_request && !is_loaded) {
    // The event may also be a stale one, from before the response was queued.
    if (net::wait_for_socket(connection.channel->get_socket(), POLLRDHUP, {}))
      close_connection(token);
    return;
  }
  leave_sweep(connection);
  if (!connection.response && !read_request(connection).ok()) return close_connection(token);
  for (int count = 0; connection.response && count < kMaxChunksPerEvent; ++count) {
    const Result<bool> is_writable = write_chunk(token, connection, is_loaded && count == 0);
    if (!is_writable.ok()) return close_connection(token);
    if (connection.response->is_complete()) {
      const Result<bool> is_finished = connection.channel->try_finish_response();
      if (!is_finished.ok()) return close_connection(token);
      if (!*is_finished) break;
      if (!connection.is_persistent) return close_connection(token);
      connection.response.reset();
    }
    if (!*is_writable) break;
  }
  const uint32_t events = connection.sweep_request ? EPOLLRDHUP
                          : connection.response    ? EPOLLOUT
                                                   : EPOLLIN;
  if (std::exchange(connection.awaited_events, events) != events) {
    poller_.modify_socket(connection.channel->get_socket(), token, events);
  }
}

void FetchServingThread::close_connection(uint64_t token) {
  const bool is_persistent = connections_.at(token).is_persistent;
  leave_sweep(connections_.at(token));
  connections_.erase(token);
  {
    const MutexLock lock(&mutex_);
    channels_.erase(token);
  }
  quota_.release_connection(is_persistent);
}

void FetchServingThread::close_stalled_connections() {
  const Clock::time_point oldest_allowed_time = Clock::now() - kSendTimeout;
  const auto is_stalled = [&](uint64_t token) {
    const auto entry = connections_.find(token);
    return entry != connections_.end() && !entry->second.is_persistent &&
           !entry->second.sweep_request && entry->second.progress_time < oldest_allowed_time;
  };
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    const uint64_t token = (entry++)->first;
    // A slow peer frees space in the send buffer long before the socket polls as writable.
    if (is_stalled(token)) serve_connection(token);
    if (is_stalled(token)) close_connection(token);
  }
}

Status FetchServingThread::read_request(Connection& connection) {
  RS_ASSIGN_OR_RETURN(const std::optional<std::string> payload, connection.channel->read_request());
  if (!payload) return {};
  proto::FetchRequest request;
  if (!request.ParseFromString(*payload) || request.worker_id() != worker_id_ ||
      request.run_ids().empty() || std::cmp_greater(request.run_ids_size(), kMaxRunsPerRequest) ||
      std::cmp_greater_equal(request.inner_cuts_size(), kMaxWindowsPerRequest) ||
      !std::ranges::is_sorted(list_request_cuts(request))) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid fetch request: worker_id={} run_count={} inner_cut_count={}",
                      request.worker_id(), request.run_ids_size(), request.inner_cuts_size());
  }
  if (!connection.is_persistent && request.keep_alive()) {
    connection.is_persistent = quota_.try_make_persistent();
  }
  request.set_keep_alive(connection.is_persistent);
  connection.response = std::make_unique<FetchResponse>(std::move(request), sweep_);
  connection.use_sendfile = !connection.channel->is_encrypted();
  return {};
}

// Returns false if the next bytes of the response are cached after all.
bool FetchServingThread::try_queue_response(uint64_t token, Connection& connection,
                                            std::span<std::byte> workspace) {
  connection.sweep_request = connection.response->request_load(workspace, [this, token] {
    const MutexLock lock(&mutex_);
    if (loaded_tokens_.empty()) poller_.wake();
    loaded_tokens_.push_back(token);
  });
  if (!connection.sweep_request) return false;
  ++queued_count_;
  meter_.begin_work(Clock::now());
  // Lets the reducer ask its other holders meanwhile.
  connection.channel->confirm_request(Clock::now());
  return true;
}

void FetchServingThread::leave_sweep(Connection& connection) {
  if (!connection.sweep_request) return;
  connection.sweep_request.reset();
  connection.progress_time = Clock::now();
  meter_.end_work(connection.progress_time);
  --queued_count_;
}

// Returns whether the connection can take another chunk at once.
Result<bool> FetchServingThread::write_chunk(uint64_t token, Connection& connection,
                                             bool allow_disk_read) {
  std::span<std::byte> workspace = buffer_.get_span();
  const std::span<std::byte> buffer = take_prefix(workspace, kSendBufferBytes).last(kChunkBytes);
  const auto record_progress = [&](size_t size_bytes) {
    if (size_bytes == 0) return;
    connection.response->consume_bytes(size_bytes);
    connection.progress_time = Clock::now();
    meter_.add_served_bytes(size_bytes);
    if (connection.response->is_complete())
      meter_.add_served_bytes(connection.response->get_slice_count() * kSliceOverheadBytes);
  };
  RS_ASSIGN_OR_RETURN(const ResponseChunk chunk,
                      connection.response->peek_chunk(buffer, workspace,
                                                      {connection.use_sendfile, allow_disk_read}));
  if (chunk.needs_disk) {
    if (try_queue_response(token, connection, workspace)) return false;
    return write_chunk(token, connection, true);
  }
  const size_t file_bytes = chunk.file_bytes;
  RS_ASSIGN_OR_RETURN(
      const size_t taken_bytes,
      connection.channel->write_bytes(buffer.first(chunk.buffered_bytes), file_bytes));
  record_progress(taken_bytes);
  if (taken_bytes < chunk.buffered_bytes) return false;
  if (file_bytes == 0) return true;

  const std::optional<size_t> sent_bytes = connection.channel->write_file_range(
      chunk.file_reader->get_file_descriptor(), chunk.file_offset, file_bytes);
  if (!sent_bytes) {
    // A separate read and write show whether the file or the socket failed.
    connection.use_sendfile = false;
    return true;
  }
  record_progress(*sent_bytes);
  return *sent_bytes == file_bytes;
}

}  // namespace rangesort::fetch
