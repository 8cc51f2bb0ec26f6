#include "rpc/message_server.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <thread>

#include "base/logging.h"
#include "base/mutex.h"
#include "base/threads.h"
#include "net/acceptor.h"
#include "rpc/frame.h"

namespace rangesort::rpc {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kCloseTimeout = 5s;
constexpr auto kLimitLogInterval = 60s;
constexpr auto kPollTimeout = 200ms;
// Frames read from one session before the others are served.
constexpr int kMaxFramesPerBatch = 64;

class EpollMessageServer final : public MessageServer {
 public:
  EpollMessageServer(const net::ClusterSecret& secret, Callbacks callbacks,
                     size_t max_session_count)
      : callbacks_(std::move(callbacks)),
        max_session_count_(max_session_count),
        acceptor_(
            poller_, secret, [this] { return get_free_session_count(); },
            [this](std::unique_ptr<net::Stream> stream) { open_session(std::move(stream)); }) {}

  ~EpollMessageServer() override {
    is_stopping_ = true;
    poller_.wake();
    if (thread_.joinable()) thread_.join();
  }

  Status start_listening(const net::Address& address) {
    RS_ASSIGN_OR_RETURN(address_, acceptor_.listen_on_tcp(address));
    thread_ = start_thread<std::thread>([this] { run_event_loop(); });
    return {};
  }

  net::Address get_address() const override { return address_; }

  void send_frame(SessionId session_id, Frame frame) override {
    RS_CHECK(frame != nullptr);
    post_command({session_id, std::move(frame)});
  }

  void close_session(SessionId session_id) override { post_command({session_id, nullptr}); }

 private:
  struct Command {
    SessionId session_id;
    Frame frame;  // Null closes the session.
  };

  struct Session {
    std::unique_ptr<net::Stream> stream;
    FrameReader reader;
    std::deque<Frame> queue;
    size_t queued_bytes = 0;
    size_t front_offset = 0;
    bool is_write_blocked = false;
    bool is_closing = false;
  };

  void post_command(Command command) {
    const MutexLock lock(&mutex_);
    commands_.push_back(std::move(command));
    // The event loop reads the flag without the lock, so it must be set before the wake-up.
    if (!has_commands_.exchange(true)) poller_.wake();
  }

  void run_event_loop() {
    while (!is_stopping_) {
      for (const epoll_event& event :
           poller_.wait_for_events(readable_sessions_.empty() ? kPollTimeout : 0ms)) {
        if (acceptor_.handle_event(event.data.u64)) continue;
        if ((event.events & EPOLLOUT) != 0) write_frames(event.data.u64);
        if ((event.events & ~EPOLLOUT) != 0) readable_sessions_.push_back(event.data.u64);
      }
      apply_commands();
      for (const SessionId session_id : std::exchange(readable_sessions_, {})) {
        read_frames(session_id);
      }
      while (!close_deadlines_.empty() && close_deadlines_.front().first < Clock::now()) {
        remove_session(close_deadlines_.front().second, {});
        close_deadlines_.pop_front();
      }
      acceptor_.maintain_listeners();
      log_session_limit();
    }
    apply_commands();
  }

  // A peer whose first message was incomplete uses no capacity, so it can exceed the limit later.
  size_t get_free_session_count() const {
    return max_session_count_ - std::min(sessions_.size(), max_session_count_);
  }

  void log_session_limit() {
    if (sessions_.size() < max_session_count_ || Clock::now() < next_limit_log_time_) return;
    next_limit_log_time_ = Clock::now() + kLimitLogInterval;
    log_warning(
        "no further worker or client can connect: the hard open-file limit (ulimit -Hn) allows "
        "session_count={}",
        max_session_count_);
  }

  void open_session(std::unique_ptr<net::Stream> stream) {
    const net::PeerRole role = stream->get_role();
    if (role == net::PeerRole::kFetch) return;
    const SessionId session_id = next_session_id_++;
    poller_.modify_socket(stream->get_socket(), session_id, EPOLLIN | EPOLLOUT | EPOLLET);
    sessions_[session_id] = std::make_unique<Session>(Session{std::move(stream)});
    readable_sessions_.push_back(session_id);  // The handshake may have buffered a frame.
    callbacks_.on_open(session_id, role);
  }

  Session* find_session(SessionId session_id) {
    const auto entry = sessions_.find(session_id);
    return entry == sessions_.end() ? nullptr : entry->second.get();
  }

  void remove_session(SessionId session_id, const Status& reason) {
    const auto node = sessions_.extract(session_id);
    if (node.empty() || is_stopping_) return;
    callbacks_.on_close(session_id, node.mapped()->is_closing ? Status() : reason);
  }

  // Only a frame for several sessions is worth the time. See journal/coordinator-waits.md.
  Frame compress_if_repeated(Frame frame) {
    if (frame != std::exchange(last_frame_, frame).lock()) {
      compressed_frame_.reset();
      return frame;
    }
    if (compressed_frame_ == nullptr) compressed_frame_ = compress_frame(std::move(frame));
    return compressed_frame_;
  }

  // Queues all posted frames before writing any, so that a session's frames share packets.
  void apply_commands() {
    if (!has_commands_) return;
    std::vector<Command> commands;
    {
      const MutexLock lock(&mutex_);
      commands.swap(commands_);
      has_commands_ = false;
    }
    for (Command& command : commands) {
      Session* session = find_session(command.session_id);
      if (session == nullptr || session->is_closing) continue;
      if (command.frame == nullptr) {
        session->is_closing = true;
        close_deadlines_.emplace_back(Clock::now() + kCloseTimeout, command.session_id);
      } else if (session->queued_bytes > kMaxQueuedBytes) {
        remove_session(command.session_id,
                       make_error(StatusCode::kResourceExhausted,
                                  "the peer is not reading: queued_bytes={} exceeds {}",
                                  session->queued_bytes, kMaxQueuedBytes));
      } else {
        session->queue.push_back(compress_if_repeated(std::move(command.frame)));
        session->queued_bytes += session->queue.back()->size();
      }
    }
    for (const Command& command : commands) {
      const Session* session = find_session(command.session_id);
      if (session != nullptr && !session->is_write_blocked) write_frames(command.session_id);
    }
  }

  void write_frames(SessionId session_id) {
    Session* session = find_session(session_id);
    if (session == nullptr) return;
    session->is_write_blocked = false;
    while (!session->queue.empty()) {
      const auto frame = std::as_bytes(std::span(*session->queue.front()));
      const Result<size_t> size = session->stream->write_some(frame.subspan(session->front_offset),
                                                              session->queue.size() > 1);
      if (!size.ok()) return remove_session(session_id, size.status());
      session->front_offset += *size;
      session->is_write_blocked = session->front_offset < frame.size();
      if (session->is_write_blocked) return;
      session->queued_bytes -= frame.size();
      session->front_offset = 0;
      session->queue.pop_front();
    }
    if (session->is_closing) remove_session(session_id, {});
  }

  void read_frames(SessionId session_id) {
    for (int count = 0; count < kMaxFramesPerBatch; ++count) {
      Session* session = find_session(session_id);
      if (session == nullptr) return;
      Result<std::optional<std::string>> result = session->reader.read_frame(*session->stream);
      if (!result.ok()) return remove_session(session_id, result.status());
      std::optional<std::string>& payload = *result;
      if (!payload) return;
      // A closing session is still read: closing a socket with unread bytes discards its output.
      if (!session->is_closing) callbacks_.on_frame(session_id, std::move(*payload));
      apply_commands();
    }
    readable_sessions_.push_back(session_id);
  }

  const Callbacks callbacks_;
  const size_t max_session_count_;
  net::Poller poller_;
  net::Address address_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;

  Mutex mutex_;
  std::vector<Command> commands_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> has_commands_ = false;

  // Used only by the event thread.
  net::Acceptor acceptor_;
  absl::flat_hash_map<SessionId, std::unique_ptr<Session>> sessions_;
  std::weak_ptr<const std::string> last_frame_;
  Frame compressed_frame_;  // Of last_frame_, or null.
  SessionId next_session_id_ = 1;
  Clock::time_point next_limit_log_time_;
  std::vector<SessionId> readable_sessions_;
  std::deque<std::pair<Clock::time_point, SessionId>> close_deadlines_;
};

}  // namespace

size_t MessageServer::compute_reserved_descriptor_count() {
  const uint64_t limit = net::raise_open_file_limit();
  return std::min(std::max<uint64_t>(64, limit / 16), limit / 2);
}

size_t MessageServer::compute_max_session_count() {
  return net::raise_open_file_limit() - compute_reserved_descriptor_count();
}

Result<std::unique_ptr<MessageServer>> MessageServer::start(const net::Address& address,
                                                            const net::ClusterSecret& secret,
                                                            Callbacks callbacks,
                                                            size_t max_session_count) {
  auto server =
      std::make_unique<EpollMessageServer>(secret, std::move(callbacks), max_session_count);
  RS_RETURN_IF_ERROR(server->start_listening(address));
  return server;
}

}  // namespace rangesort::rpc
