#include "coordinator/coordinator.h"

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <memory>
#include <thread>

#include "base/fault_injection.h"
#include "base/logging.h"
#include "base/signals.h"
#include "base/units.h"
#include "coordinator/leader.h"
#include "monitoring/http_server.h"
#include "monitoring/http_token.h"
#include "monitoring/status_api.h"

namespace rangesort::coordinator {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// After a gap this long between iterations, a standby may have taken over.
constexpr auto kPauseThreshold = 2s;
// How long events wait for the log to tell the role, at the start and after a pause.
constexpr auto kRoleTimeout = 1s;
constexpr auto kInterimReplyInterval = 250ms;
constexpr auto kSnapshotTimeout = 2s;
constexpr auto kShutdownTimeout = 2s;

Status write_address_file(const std::string& path, const std::string& content) {
  const std::string temporary_path = path + ".tmp";
  std::ofstream stream(temporary_path);
  stream << content;
  stream.close();
  if (!stream || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error(errno, "write of --address-file", path);
  }
  return {};
}

// The scheduler thread's loop, and the sessions. A Leader exists while the log says so.
class Server {
 public:
  Server(const CoordinatorOptions& options, storage::Storage* state_storage)
      : options_(options),
        log_(state_log::StateLog(state_storage, options.state_url), {.standby = options.standby},
             threads_, [this] { events_.post_event([] {}); }) {}

  // Binds the ports. Comes before the first epoch, so that a coordinator started twice by mistake
  // fails without fencing the running one.
  Status start_listeners() {
    RS_ASSIGN_OR_RETURN(const net::Address address, net::parse_address(options_.listen_address));
    RS_ASSIGN_OR_RETURN(const net::ClusterSecret secret,
                        net::ClusterSecret::load(options_.secret_file));
    RS_ASSIGN_OR_RETURN(message_server_,
                        rpc::MessageServer::start(address, secret, make_callbacks()));
    const std::string bound_address = net::format_address(message_server_->get_address());
    std::string addresses = bound_address + "\n";
    if (!options_.http_address.empty()) {
      RS_RETURN_IF_ERROR(start_http_server(secret));
      addresses += net::format_address(http_server_->get_address()) + "\n";
    }
    log_info("coordinator listening address={} state={} standby={}", bound_address,
             options_.state_url, options_.standby);
    if (options_.address_file.empty()) return {};
    return write_address_file(options_.address_file, addresses);
  }

  Status run_until_stopped() {
    threads_.start_thread([this] { log_.run_until_stopped(); });
    log_.confirm_role(kRoleTimeout);
    Status status;
    while (status.ok() && !is_stop_requested_) status = run_iteration();

    log_.request_stop();
    message_server_.reset();
    http_server_.reset();
    if (!threads_.wait_for_threads(kShutdownTimeout)) {
      // Safe: the state is recovered as after a crash.
      log_warning("exiting during a storage call: {}", status.ToString());
      std::_Exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    return status;
  }

  // Thread-safe.
  void request_stop() {
    events_.post_event([this] { is_stop_requested_ = true; });
  }

 private:
  rpc::MessageServer::Callbacks make_callbacks() {
    return {
        .on_open =
            [this](scheduler::SessionId session_id, net::PeerRole role,
                   const net::Address& /*peer*/) {
              events_.post_event([this, session_id, role] { open_session(session_id, role); });
            },
        .on_frame =
            [this](scheduler::SessionId session_id, std::string payload) {
              events_.post_event([this, session_id, payload = std::move(payload)] {
                handle_frame(session_id, payload);
              });
            },
        .on_close =
            [this](scheduler::SessionId session_id, const Status& /*reason*/) {
              events_.post_event([this, session_id] { remove_session(session_id); });
            },
    };
  }

  Status start_http_server(const net::ClusterSecret& secret) {
    RS_ASSIGN_OR_RETURN(const net::Address address, net::parse_address(options_.http_address));
    RS_ASSIGN_OR_RETURN(const monitoring::HttpToken token,
                        monitoring::load_http_token(options_.http_token_file, secret));
    const monitoring::SnapshotSource source = [this](const monitoring::SnapshotQuery& query) {
      return request_snapshot(query);
    };
    RS_ASSIGN_OR_RETURN(
        http_server_, monitoring::HttpServer::start(
                          address, [token, source](const monitoring::HttpRequest& request) {
                            return monitoring::handle_status_request(request, token.value, source);
                          }));
    log_info("status page url=http://{}/ token_file={}",
             net::format_address(http_server_->get_address()), token.path);
    return {};
  }

  // Called on the HTTP thread.
  std::optional<monitoring::ClusterSnapshot> request_snapshot(
      const monitoring::SnapshotQuery& query) {
    auto promise = std::make_shared<std::promise<monitoring::ClusterSnapshot>>();
    std::future<monitoring::ClusterSnapshot> future = promise->get_future();
    events_.post_event([this, query, promise] { promise->set_value(make_snapshot(query)); });
    if (future.wait_for(kSnapshotTimeout) != std::future_status::ready) return std::nullopt;
    return future.get();
  }

  monitoring::ClusterSnapshot make_snapshot(const monitoring::SnapshotQuery& query) {
    monitoring::ClusterSnapshot snapshot{.unix_ms = get_scheduler_time_ms(Clock::now()),
                                         .log_error = log_error_};
    if (!leader_) return snapshot;
    const scheduler::Scheduler& scheduler = leader_->get_scheduler();
    snapshot.epoch = leader_->get_epoch();
    if (query.includes_jobs) snapshot.jobs = scheduler.get_job_statuses();
    if (query.includes_workers) snapshot.workers = scheduler.get_worker_statuses();
    snapshot.details = scheduler.get_job_details(query.details_job_id);
    return snapshot;
  }

  Status run_iteration() {
    const std::vector<EventQueue::Event> events = events_.take_events(next_tick_time_);
    if (leader_ && Clock::now() - iteration_time_ > kPauseThreshold) {
      log_.confirm_role(kRoleTimeout);
    }
    iteration_time_ = Clock::now();
    RS_RETURN_IF_ERROR(follow_log());
    for (const EventQueue::Event& event : events) event();
    if (iteration_time_ >= next_tick_time_) {
      next_tick_time_ = iteration_time_ + std::chrono::milliseconds(scheduler::kTickIntervalMs);
      if (leader_) leader_->get_scheduler().handle_tick();
    }
    if (leader_) leader_->apply_effects();
    if (leader_ && iteration_time_ >= next_interim_reply_time_) {
      next_interim_reply_time_ = iteration_time_ + kInterimReplyInterval;
      leader_->send_interim_replies();
    }
    return {};
  }

  // Adopts the role that the log gives this process, and passes on time and log progress.
  Status follow_log() {
    state_log::LogProgress progress = log_.take_progress();
    RS_RETURN_IF_ERROR(progress.fatal_error);
    log_error_ = progress.append_error;
    if (leader_ && leader_->get_epoch() != progress.epoch) {
      leader_.reset();
      for (const auto& [session_id, role] : sessions_) message_server_->close_session(session_id);
      sessions_.clear();
    }
    const int64_t now_ms = get_scheduler_time_ms(iteration_time_);
    if (progress.election) {
      const scheduler::SchedulerOptions options{
          .epoch = progress.epoch,
          .epoch_id = progress.election->epoch_id,
          .retain_failed_ms = options_.retain_failed_ms,
          .discard_sample = !inject_fault("coordinator.sample").ok(),
          .force_map_merge = !inject_fault("coordinator.map_merge").ok()};
      leader_ =
          std::make_shared<Leader>(Leader::Services{*message_server_, log_, events_, threads_},
                                   options, std::move(progress.election->state), now_ms);
    }
    if (leader_) {
      leader_->get_scheduler().set_time(now_ms);
      leader_->handle_log_progress(progress);
    }
    return {};
  }

  // Unix time that never steps.
  int64_t get_scheduler_time_ms(Clock::time_point time) const {
    return start_unix_ms_ + (time - start_time_) / 1ms;
  }

  void open_session(scheduler::SessionId session_id, net::PeerRole role) {
    if (role == net::PeerRole::kClient || (role == net::PeerRole::kWorker && leader_)) {
      sessions_[session_id] = role;
    } else {
      message_server_->close_session(session_id);
    }
  }

  void handle_frame(scheduler::SessionId session_id, const std::string& payload) {
    const auto session = sessions_.find(session_id);
    if (session == sessions_.end()) return;
    const bool is_valid = session->second == net::PeerRole::kWorker
                              ? handle_worker_frame(session_id, payload)
                              : handle_client_frame(session_id, payload);
    if (is_valid) return;
    log_warning("malformed message session_id={} size_bytes={}", session_id, payload.size());
    message_server_->close_session(session_id);
    remove_session(session_id);
  }

  bool handle_worker_frame(scheduler::SessionId session_id, const std::string& payload) {
    proto::WorkerMessage message;
    if (!message.ParseFromString(payload)) return false;
    leader_->get_scheduler().handle_worker_message(session_id, message);
    return true;
  }

  bool handle_client_frame(scheduler::SessionId session_id, const std::string& payload) {
    proto::ClientRequest request;
    if (!request.ParseFromString(payload)) return false;
    if (leader_) {
      leader_->handle_request(session_id, request);
    } else {
      const Status error = make_error(StatusCode::kUnavailable, "coordinator {} is not the leader",
                                      net::format_address(message_server_->get_address()));
      message_server_->send_frame(session_id,
                                  make_reply_frame(make_error_reply(error), log_error_));
    }
    return true;
  }

  void remove_session(scheduler::SessionId session_id) {
    const auto session = sessions_.extract(session_id);
    if (session.empty() || !leader_) return;
    if (session.mapped() == net::PeerRole::kWorker) {
      leader_->get_scheduler().handle_session_closed(session_id);
    } else {
      leader_->handle_client_closed(session_id);
    }
  }

  const CoordinatorOptions options_;
  const Clock::time_point start_time_ = Clock::now();
  const int64_t start_unix_ms_ = get_unix_ms();
  Clock::time_point iteration_time_ = start_time_;
  Clock::time_point next_tick_time_ = start_time_;
  Clock::time_point next_interim_reply_time_ = start_time_;
  bool is_stop_requested_ = false;
  Status log_error_;

  EventQueue events_;
  BackgroundThreads threads_;
  state_log::LogDriver log_;
  std::unique_ptr<rpc::MessageServer> message_server_;
  std::unique_ptr<monitoring::HttpServer> http_server_;
  std::map<scheduler::SessionId, net::PeerRole>
      sessions_;  // Worker sessions exist only while leader_ does.
  std::shared_ptr<Leader> leader_;
};

}  // namespace

Status run_coordinator(const CoordinatorOptions& options) {
  RS_ASSIGN_OR_RETURN(storage::Storage * state_storage, storage::get_storage(options.state_url));
  Server server(options, state_storage);
  const StopSignalHandler signal_handler([&](int /*signal_number*/) { server.request_stop(); });
  RS_RETURN_IF_ERROR(server.start_listeners());
  return server.run_until_stopped();
}

}  // namespace rangesort::coordinator
