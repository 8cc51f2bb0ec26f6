#include "fetch/fetch_server.h"

#include "fetch/fetch_limits.h"
#include "fetch/fetch_serving_thread.h"
#include "net/acceptor.h"

namespace rangesort::fetch {
namespace {

constexpr std::chrono::milliseconds kPollTimeout(500);

// Authenticates connections on its own thread, so that no handshake waits for a disk read.
class ThreadedFetchServer final : public FetchServer, private ConnectionQuota {
 public:
  ThreadedFetchServer(const FetchServerOptions& options, const net::ClusterSecret& secret)
      : limits_(options.serving_bytes, net::raise_open_file_limit()),
        acceptor_(
            poller_, secret,
            [this] { return limits_.get_transient_connection_count() - transient_count_; },
            [this](std::unique_ptr<net::Stream> stream) { dispatch_stream(std::move(stream)); }) {}

  ~ThreadedFetchServer() override {
    is_stopping_ = true;
    poller_.wake();
    if (accepting_thread_.joinable()) accepting_thread_.join();
    serving_threads_.clear();
  }

  Status start_threads(const FetchServerOptions& options, RunSource& runs) {
    RS_ASSIGN_OR_RETURN(address_, acceptor_.listen_on_tcp(options.listen_address));
    if (options.use_unix_socket) {
      RS_RETURN_IF_ERROR(
          acceptor_.listen_on_unix(format_endpoint_name(options.worker_id, address_.port)));
    }
    while (serving_threads_.size() < limits_.get_serving_thread_count(options.thread_count)) {
      RS_ASSIGN_OR_RETURN(AlignedBuffer buffer, AlignedBuffer::allocate(kServingThreadBytes));
      serving_threads_.push_back(std::make_unique<FetchServingThread>(
          options.worker_id, runs, static_cast<ConnectionQuota&>(*this), std::move(buffer)));
    }
    accepting_thread_ = std::thread([this] { accept_connections(); });
    return {};
  }

  net::Address get_address() const override { return address_; }

 private:
  void accept_connections() {
    while (!is_stopping_) {
      for (const epoll_event& event : poller_.wait_for_events(kPollTimeout)) {
        acceptor_.handle_event(event.data.u64);
      }
      acceptor_.maintain_listeners();
    }
  }

  void dispatch_stream(std::unique_ptr<net::Stream> stream) {
    if (stream->get_role() != net::PeerRole::kFetch) return;
    poller_.remove_socket(stream->get_socket());
    ++transient_count_;
    serving_threads_[accepted_count_++ % serving_threads_.size()]->add_stream(std::move(stream));
  }

  bool try_make_persistent() override {
    const bool has_capacity = ++persistent_count_ <= limits_.get_persistent_connection_count();
    release_connection(!has_capacity);
    return has_capacity;
  }

  void release_connection(bool is_persistent) override {
    --(is_persistent ? persistent_count_ : transient_count_);
    if (!is_persistent && has_waiting_peer()) poller_.wake();
  }

  bool has_waiting_peer() const override { return acceptor_.has_waiting_peer(); }

  const FetchLimits limits_;
  std::atomic<uint64_t> transient_count_ = 0;
  std::atomic<uint64_t> persistent_count_ = 0;
  uint64_t accepted_count_ = 0;
  net::Address address_;
  net::Poller poller_;
  net::Acceptor acceptor_;
  std::vector<std::unique_ptr<FetchServingThread>> serving_threads_;
  std::atomic<bool> is_stopping_ = false;
  std::thread accepting_thread_;
};

}  // namespace

Result<std::unique_ptr<FetchServer>> FetchServer::start(const FetchServerOptions& options,
                                                        const net::ClusterSecret& secret,
                                                        RunSource& runs) {
  auto server = std::make_unique<ThreadedFetchServer>(options, secret);
  if (const Status status = server->start_threads(options, runs); !status.ok()) {
    return Status(StatusCode::kInvalidArgument, status.message());
  }
  return server;
}

}  // namespace rangesort::fetch
