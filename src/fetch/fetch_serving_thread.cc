#include "fetch/fetch_serving_thread.h"

#include <sys/sendfile.h>

#include <cerrno>
#include <csignal>

#include "base/signals.h"
#include "fetch/fetch_limits.h"

namespace rangesort::fetch {
namespace {

using namespace std::chrono_literals;

constexpr auto kMaintenanceInterval = 500ms;
// Applies to transient connections, and only while another peer waits.
constexpr auto kStallTimeout = 2s;
// These two bound what one connection gets before the others are served.
constexpr int kMaxChunksPerTurn = 8;
constexpr uint64_t kMaxSendfileBytes = kMiB;

}  // namespace

FetchServingThread::FetchServingThread(std::string worker_id, RunSource& runs,
                                       ConnectionQuota& quota, AlignedBuffer buffer)
    : worker_id_(std::move(worker_id)),
      runs_(runs),
      quota_(quota),
      buffer_(std::move(buffer)),
      thread_([this] { run_event_loop(); }) {}

FetchServingThread::~FetchServingThread() {
  is_stopping_ = true;
  poller_.wake();
  thread_.join();
}

void FetchServingThread::add_stream(std::unique_ptr<net::Stream> stream) {
  {
    const std::lock_guard lock(mutex_);
    new_streams_.push_back(std::move(stream));
  }
  poller_.wake();
}

void FetchServingThread::run_event_loop() {
  block_signal(SIGPIPE);  // sendfile(2) has no MSG_NOSIGNAL.
  Clock::time_point maintenance_time;
  while (!is_stopping_) {
    for (const epoll_event& event : poller_.wait_for_events(kMaintenanceInterval)) {
      if (event.data.u64 == net::Poller::kWakeToken) {
        adopt_new_streams();
      } else {
        serve_connection(event.data.u64);
      }
    }
    if (quota_.has_waiting_peer() && Clock::now() >= maintenance_time) {
      maintenance_time = Clock::now() + kMaintenanceInterval;
      close_stalled_connections();
    }
  }
}

void FetchServingThread::adopt_new_streams() {
  std::unique_lock lock(mutex_);
  std::vector<std::unique_ptr<net::Stream>> streams = std::exchange(new_streams_, {});
  lock.unlock();
  for (std::unique_ptr<net::Stream>& stream : streams) {
    const uint64_t token = next_token_++;
    const int socket = stream->get_socket();
    connections_.emplace(token, Connection{std::move(stream), Clock::now()});
    if (poller_.add_socket(socket, token, EPOLLIN)) {
      serve_connection(token);  // The handshake may have buffered the request.
    } else {
      close_connection(token);
    }
  }
}

void FetchServingThread::serve_connection(uint64_t token) {
  const auto entry = connections_.find(token);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  if (!connection.response && !read_request(connection).ok()) return close_connection(token);
  for (int count = 0; connection.response && count < kMaxChunksPerTurn; ++count) {
    const Result<bool> is_writable = write_chunk(connection);
    if (!is_writable.ok()) return close_connection(token);
    if (connection.response->is_complete()) {
      if (!connection.is_persistent) return close_connection(token);
      connection.response.reset();
    }
    if (!*is_writable) break;
  }
  const uint32_t events = connection.response ? EPOLLOUT : EPOLLIN;
  if (std::exchange(connection.awaited_events, events) != events) {
    poller_.modify_socket(connection.stream->get_socket(), token, events);
  }
}

void FetchServingThread::close_connection(uint64_t token) {
  const bool is_persistent = connections_.at(token).is_persistent;
  connections_.erase(token);
  quota_.release_connection(is_persistent);
}

void FetchServingThread::close_stalled_connections() {
  const Clock::time_point oldest_allowed_time = Clock::now() - kStallTimeout;
  const auto is_stalled = [&](uint64_t token) {
    const auto entry = connections_.find(token);
    return entry != connections_.end() && !entry->second.is_persistent &&
           entry->second.progress_time < oldest_allowed_time;
  };
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    const uint64_t token = (entry++)->first;
    // A slow peer frees space in the send buffer long before the socket polls as writable.
    if (is_stalled(token)) serve_connection(token);
    if (is_stalled(token)) close_connection(token);
  }
}

Status FetchServingThread::read_request(Connection& connection) {
  RS_ASSIGN_OR_RETURN(const std::optional<std::string> payload,
                      connection.request_reader.read_frame(*connection.stream));
  if (!payload) return {};
  proto::FetchRequest request;
  if (!request.ParseFromString(*payload) || request.worker_id() != worker_id_ ||
      request.run_ids().empty() || std::cmp_greater(request.run_ids_size(), kMaxRunsPerRequest)) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid fetch request: worker_id={} run_count={}", request.worker_id(),
                      request.run_ids_size());
  }
  if (!connection.is_persistent && request.keep_alive()) {
    connection.is_persistent = quota_.try_make_persistent();
  }
  request.set_keep_alive(connection.is_persistent);
  connection.response = std::make_unique<FetchResponse>(std::move(request), runs_);
  connection.use_sendfile = !connection.stream->is_encrypted();
  return {};
}

// Returns whether the socket may accept more bytes.
Result<bool> FetchServingThread::write_chunk(Connection& connection) {
  std::span<std::byte> workspace = buffer_.get_span();
  const std::span<std::byte> buffer = take_prefix(workspace, kSendBufferBytes);
  const auto record_progress = [&](size_t size_bytes) {
    connection.response->consume_bytes(size_bytes);
    if (size_bytes > 0) connection.progress_time = Clock::now();
  };
  RS_ASSIGN_OR_RETURN(const ResponseChunk chunk,
                      connection.response->peek_chunk(buffer, workspace, connection.use_sendfile));
  if (chunk.buffered_bytes > 0) {
    RS_ASSIGN_OR_RETURN(const size_t size,
                        connection.stream->write_some(buffer.first(chunk.buffered_bytes), false));
    record_progress(size);
    if (size < chunk.buffered_bytes) return false;
  }
  if (chunk.file_bytes == 0) return true;

  auto file_offset = static_cast<off_t>(chunk.file_offset);
  const size_t requested_bytes = std::min(chunk.file_bytes, kMaxSendfileBytes);
  const ssize_t size =
      ::sendfile(connection.stream->get_socket(), chunk.file_reader->get_file_descriptor(),
                 &file_offset, requested_bytes);
  if (size > 0) {
    record_progress(size);
    return std::cmp_equal(size, requested_bytes);
  }
  if (size < 0 && errno == EAGAIN) return false;
  // A separate read and write show whether the file or the socket failed.
  connection.use_sendfile = false;
  return true;
}

}  // namespace rangesort::fetch
