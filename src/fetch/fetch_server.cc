#include "fetch/fetch_server.h"

#include <random>

#include "base/threads.h"
#include "fetch/fetch_limits.h"
#include "fetch/fetch_serving_thread.h"
#include "fetch/overload_responder.h"
#include "net/acceptor.h"
#include "proto/fetch_timeouts.h"

namespace rangesort::fetch {
namespace {

using Clock = std::chrono::steady_clock;

// Each tick confirms the requests that have had no keepalive since the previous one.
constexpr auto kTickInterval = proto::kFetchTimeouts.confirmation_interval / 2;

// Authenticates connections and confirms requests on a thread that never waits for a disk.
class ThreadedFetchServer final : public FetchServer, private ConnectionQuota {
 public:
  ThreadedFetchServer(const FetchServerOptions& options, const net::ClusterSecret& secret)
      : limits_(options.serving_bytes, net::raise_open_file_limit()),
        acceptor_(
            poller_, secret,
            [this] { return get_free_connection_count() + overload_responder_.get_capacity(); },
            [this](std::unique_ptr<net::Stream> stream) { dispatch_stream(std::move(stream)); }) {}

  ~ThreadedFetchServer() override {
    is_stopping_ = true;
    poller_.wake();
    if (accepting_thread_.joinable()) accepting_thread_.join();
    serving_threads_.clear();
  }

  Status start_threads(const FetchServerOptions& options, DiskSweep& sweep) {
    RS_ASSIGN_OR_RETURN(address_, acceptor_.listen_on_tcp(options.listen_address));
    if (options.use_unix_socket) {
      RS_RETURN_IF_ERROR(
          acceptor_.listen_on_unix(format_endpoint_name(options.worker_id, address_.port)));
    }
    while (serving_threads_.size() < limits_.get_serving_thread_count(options.thread_count)) {
      RS_ASSIGN_OR_RETURN(AlignedBuffer buffer, AlignedBuffer::allocate(kServingThreadBytes));
      serving_threads_.push_back(std::make_unique<FetchServingThread>(
          options.worker_id, static_cast<ConnectionQuota&>(*this), meter_, sweep,
          std::move(buffer)));
    }
    accepting_thread_ = start_thread<std::thread>([this] { accept_connections(); });
    return {};
  }

  net::Address get_address() const override { return address_; }
  ServingTotals get_totals() override { return meter_.get_totals(Clock::now()); }

 private:
  void accept_connections() {
    Clock::time_point tick_time = Clock::now();
    while (!is_stopping_) {
      const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(tick_time - Clock::now());
      for (const epoll_event& event : poller_.wait_for_events(std::max(timeout, {}))) {
        const uint64_t token = event.data.u64;
        if (!acceptor_.handle_event(token)) overload_responder_.handle_event(token);
      }
      if (const Clock::time_point now = Clock::now(); now >= tick_time) {
        tick_time = now + kTickInterval;
        overload_responder_.record_backlog(has_waiting_peer(), now);
        for (const auto& thread : serving_threads_) thread->confirm_requests(now - kTickInterval);
      }
      acceptor_.maintain_listeners();
    }
  }

  uint64_t get_free_connection_count() const {
    return limits_.get_transient_connection_count() - transient_count_;
  }

  void dispatch_stream(std::unique_ptr<net::Stream> stream) {
    if (stream->get_role() != net::PeerRole::kFetch) return;
    if (get_free_connection_count() == 0) return overload_responder_.add_stream(std::move(stream));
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
  OverloadResponder overload_responder_{poller_};
  net::Acceptor acceptor_;
  ServingMeter meter_;
  std::vector<std::unique_ptr<FetchServingThread>> serving_threads_;
  std::atomic<bool> is_stopping_ = false;
  std::thread accepting_thread_;
};

}  // namespace

std::unique_ptr<DiskSweep> create_disk_sweep(const FetchServerOptions& options, RunSource& runs) {
  std::mt19937_64 random(std::hash<std::string>()(options.worker_id));
  const FetchLimits limits(options.serving_bytes, net::raise_open_file_limit());
  return std::make_unique<DiskSweep>(runs, std::uniform_real_distribution()(random),
                                     limits.get_sweep_thread_count(options.thread_count));
}

Result<std::unique_ptr<FetchServer>> FetchServer::start(const FetchServerOptions& options,
                                                        const net::ClusterSecret& secret,
                                                        DiskSweep& sweep) {
  auto server = std::make_unique<ThreadedFetchServer>(options, secret);
  if (const Status status = server->start_threads(options, sweep); !status.ok()) {
    return Status(StatusCode::kInvalidArgument, status.message());
  }
  return server;
}

}  // namespace rangesort::fetch
