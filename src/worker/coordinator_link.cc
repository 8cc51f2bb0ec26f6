#include "worker/coordinator_link.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>
#include <utility>

#include "base/backoff.h"
#include "base/logging.h"
#include "base/refusal_reason.h"
#include "base/threads.h"
#include "proto/client.pb.h"
#include "proto/worker_state.h"
#include "rpc/message_connection.h"

namespace rangesort::worker {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

// A coordinator that starts with its workers listens within milliseconds, and the longest delay is
// small beside a takeover.
constexpr milliseconds kMinRetryDelay(4);
constexpr milliseconds kMaxRetryDelay(200);
// As the silence timeout of a session. A successor waits no longer for this worker.
constexpr milliseconds kWelcomeTimeout(4000);
// All workers reach a successor at once. One that gave up would repeat its handshake, and first
// wait for the lost leader. An address gets this time again only after it has responded.
constexpr milliseconds kExtraHandshakeTime(2000);
constexpr milliseconds kInitialHeartbeatInterval(250);  // Until the first Welcome.
// Half the silence timeout, since the session reads no message during a query.
constexpr milliseconds kLeaderQueryTimeout(2000);
constexpr milliseconds kLeaderQueryInterval(500);
// The session of a crashed host lasts longer, and must not keep its successor from its runs.
constexpr double kMaxRunningSilenceSeconds = 4;
// A drained worker looks for a coordinator that can log its result for this long, which covers a
// restart or a takeover.
constexpr std::chrono::seconds kDrainReportTimeout(20);
constexpr size_t kMaxCancellationCount = 1000;  // As many as the job history holds.

// A paused coordinator accepts connections and never answers, and must not keep the worker from
// its successor for long. An occasional long timeout reaches one that is only overloaded.
milliseconds get_connect_timeout(size_t address_count, size_t failure_count) {
  const size_t round = failure_count / address_count;
  return milliseconds(address_count == 1 || round % 32 == 31 ? 5000 : 1000);
}

// Returns kUnavailable unless the coordinator at `address` confirms that it leads, which takes a
// write of its log. From `deadline` on, returns an interim reply instead of waiting for that.
Result<proto::ClientReply> query_leader(const net::Address& address,
                                        const net::ClusterSecret& secret,
                                        const proto::ClientRequest& request,
                                        Clock::time_point deadline = Clock::time_point::max()) {
  RS_ASSIGN_OR_RETURN(const auto connection,
                      rpc::MessageConnection::connect(address, secret, net::PeerRole::kClient,
                                                      kLeaderQueryTimeout));
  proto::ClientReply reply;
  Status status = connection->send_message(request);
  while (status.ok()) {
    status = connection->receive_message(reply, kLeaderQueryTimeout);
    if (!reply.is_interim() || Clock::now() >= deadline) break;
  }
  if (status.ok() && reply.error_code() == 0 && !reply.may_be_stale()) return reply;
  return make_error(StatusCode::kUnavailable, "coordinator {} does not confirm that it leads",
                    net::format_address(address));
}

// As query_leader, but a failure gives a reply with epoch 0.
proto::ClientReply query_leader_epoch(const net::Address& address, const net::ClusterSecret& secret,
                                      Clock::time_point deadline = Clock::time_point::max()) {
  proto::ClientRequest request;
  request.set_confirm_leader(true);
  return query_leader(address, secret, request, deadline).value_or(proto::ClientReply());
}

class CoordinatorLink {
 public:
  CoordinatorLink(const std::vector<net::Address>& addresses, const net::ClusterSecret& secret,
                  Outbox& outbox, SessionHandler& handler, std::stop_token stop_token)
      : addresses_(addresses),
        secret_(secret),
        outbox_(outbox),
        handler_(handler),
        stop_token_(std::move(stop_token)) {}

  Status run_sessions() {
    std::vector<Status> logged_errors(addresses_.size());
    std::vector<bool> has_timed_out(addresses_.size());
    for (size_t index = 0; !stop_token_.stop_requested(); index = (index + 1) % addresses_.size()) {
      const net::Address& address = addresses_[index];
      const milliseconds timeout = get_connect_timeout(addresses_.size(), failure_count_);
      const Clock::time_point start_time = Clock::now();
      const auto connection = rpc::MessageConnection::connect(
          address, secret_, net::PeerRole::kWorker, timeout,
          has_timed_out[index] ? milliseconds() : kExtraHandshakeTime);
      has_timed_out[index] = Clock::now() - start_time >= timeout;
      Status error = connection.status();
      if (connection.ok()) {
        RS_ASSIGN_OR_RETURN(proto::Hello hello,
                            handler_.create_hello((*connection)->get_local_address()));
        error = run_session(**connection, address, std::move(hello));
        if (error.ok() || stop_token_.stop_requested()) break;
        has_timed_out[index] = absl::IsDeadlineExceeded(error);
      } else if (!absl::IsUnavailable(error) && !drain_report_deadline_) {
        return error;
      }
      if (drain_report_deadline_ && Clock::now() > *drain_report_deadline_) break;
      if (std::exchange(logged_errors[index], error) != error || failure_count_ == 0) {
        log_warning("coordinator_unavailable address={}: {}", net::format_address(address),
                    get_message(error));
      }
      if (++failure_count_ % addresses_.size() == 0) {
        std::this_thread::sleep_for(backoff_.take_delay());
      }
    }
    return drain_status_.ok() ? drain_status_
                              : attach_reason(drain_status_, kReasonDrainIncomplete);
  }

 private:
  // Returns OK if the coordinator tells the worker to exit, and otherwise why the session ended.
  Status run_session(rpc::MessageConnection& connection, const net::Address& address,
                     proto::Hello hello) {
    hello.set_highest_epoch(highest_epoch_);
    *hello.mutable_cancellations() = cancellations_;
    outbox_.open_session(std::move(hello));
    const std::stop_callback close_on_stop(stop_token_, [&] { connection.close(); });
    const std::jthread sender = start_thread(
        [&](const std::stop_token& stop_token) { send_messages(connection, stop_token); });
    Status status = receive_messages(connection, address);
    connection.close();
    outbox_.close_session();
    return status;
  }

  Status receive_messages(rpc::MessageConnection& connection, const net::Address& address) {
    proto::CoordinatorMessage first_message;
    RS_RETURN_IF_ERROR(connection.receive_message(first_message, kWelcomeTimeout));
    if (!first_message.has_welcome()) {
      return make_error(StatusCode::kDataLoss,
                        "the session starts with message type={}, expected Welcome",
                        static_cast<int>(first_message.body_case()));
    }
    const proto::Welcome& welcome = first_message.welcome();
    if (welcome.epoch() < highest_epoch_) {
      return make_error(StatusCode::kFailedPrecondition,
                        "stale coordinator refused: epoch={} is below highest_epoch={}",
                        welcome.epoch(), highest_epoch_);
    }
    highest_epoch_ = welcome.epoch();
    heartbeat_interval_ = milliseconds(welcome.heartbeat_interval_ms());
    failure_count_ = 0;
    backoff_.reset_delay();
    log_info("coordinator_connected address={} epoch={}", net::format_address(address),
             welcome.epoch());
    const milliseconds silence_timeout(welcome.silence_timeout_ms());
    if (drain_report_deadline_) {
      send_drain_result(connection, silence_timeout);
      return absl::OkStatus();
    }
    RS_RETURN_IF_ERROR(handler_.handle_message(first_message));
    while (true) {
      proto::CoordinatorMessage message;
      RS_RETURN_IF_ERROR(connection.receive_message(message, silence_timeout));
      if (message.has_cancellations()) {
        store_cancellations(message.cancellations());
        continue;
      }
      if (message.has_exit()) {
        drain_status_ = handler_.handle_message(std::move(message));
        send_drain_result(connection, silence_timeout);
        // The session may also have ended with its coordinator.
        if (query_leader_epoch(address, secret_).epoch() == welcome.epoch())
          return absl::OkStatus();
        drain_report_deadline_ = Clock::now() + kDrainReportTimeout;
        return make_error(StatusCode::kUnavailable, "the result of the drain is unconfirmed");
      }
      if (message.has_log_blocked() && has_successor(address)) {
        return make_error(StatusCode::kUnavailable, "another coordinator has taken over");
      }
      RS_RETURN_IF_ERROR(handler_.handle_message(std::move(message)));
    }
  }

  void store_cancellations(const proto::Cancellations& cancellations) {
    cancellations_.MergeFrom(cancellations);
    auto& times = *cancellations_.mutable_submission_unix_ms();
    while (times.size() > kMaxCancellationCount) {
      times.erase(std::min_element(times.begin(), times.end(), [](const auto& a, const auto& b) {
        return a.second < b.second;
      }));
    }
  }

  // Waits until the coordinator closes the session, since closing it first could discard the
  // result.
  void send_drain_result(rpc::MessageConnection& connection, milliseconds silence_timeout) {
    proto::WorkerMessage reply;
    reply.mutable_drain_result()->set_error(drain_status_.ok() ? "" : get_message(drain_status_));
    outbox_.add_message(std::move(reply));
    for (proto::CoordinatorMessage ignored;
         connection.receive_message(ignored, silence_timeout).ok();) {
    }
  }

  // A leader that is partitioned from storage cannot learn of its successor. The session stays open
  // meanwhile, so a storage outage of all coordinators costs no work.
  bool has_successor(const net::Address& address) {
    if (Clock::now() < next_leader_query_time_) return false;
    const bool is_replaced = std::ranges::any_of(addresses_, [&](const net::Address& other) {
      if (&other == &address) return false;
      const proto::ClientReply reply =
          query_leader_epoch(other, secret_, Clock::now() + kLeaderQueryTimeout);
      // A higher epoch has fenced this session's leader, whether or not it is the latest.
      return reply.epoch() > (reply.is_interim() ? highest_epoch_ : 0);
    });
    next_leader_query_time_ = Clock::now() + kLeaderQueryInterval;
    return is_replaced;
  }

  void send_messages(rpc::MessageConnection& connection, const std::stop_token& stop_token) {
    Clock::time_point heartbeat_time = Clock::now() + heartbeat_interval_.load();
    while (!stop_token.stop_requested()) {
      if (const auto message = outbox_.take_message(heartbeat_time, stop_token)) {
        if (!connection.send_message(*message).ok()) return;
      }
      if (Clock::now() < heartbeat_time) continue;
      outbox_.add_message(handler_.create_heartbeat());
      heartbeat_time = Clock::now() + heartbeat_interval_.load();
    }
  }

  const std::vector<net::Address>& addresses_;
  const net::ClusterSecret& secret_;
  Outbox& outbox_;
  SessionHandler& handler_;
  const std::stop_token stop_token_;
  uint64_t highest_epoch_ = 0;
  proto::Cancellations cancellations_;
  Status drain_status_;
  std::optional<Clock::time_point> drain_report_deadline_;  // Set if one more session must get it.
  Clock::time_point next_leader_query_time_;
  size_t failure_count_ = 0;                         // Since the last Welcome.
  Backoff backoff_{kMinRetryDelay, kMaxRetryDelay};  // Between rounds over all addresses.
  std::atomic<milliseconds> heartbeat_interval_ = kInitialHeartbeatInterval;
};

}  // namespace

Result<ClusterMembers> query_cluster_members(const std::vector<net::Address>& addresses,
                                             const net::ClusterSecret& secret) {
  proto::ClientRequest request;
  request.set_list_workers(true);
  Result<proto::ClientReply> reply = absl::UnavailableError("there is no coordinator");
  for (const net::Address& address : addresses) {
    if (absl::IsUnavailable(reply.status())) reply = query_leader(address, secret, request);
  }
  RS_RETURN_IF_ERROR(reply.status());
  ClusterMembers members{parse_id(reply->cluster_id())};
  for (const proto::WorkerStatus& worker : reply->workers()) {
    if (worker.state() != proto::kWorkerLost && worker.state() != proto::kWorkerDrained &&
        worker.heartbeat_age_seconds() < kMaxRunningSilenceSeconds) {
      members.running_worker_ids.insert(parse_id(worker.worker_id()));
    }
  }
  return members;
}

Status run_coordinator_link(const std::vector<net::Address>& addresses,
                            const net::ClusterSecret& secret, Outbox& outbox,
                            SessionHandler& handler, const std::stop_token& stop_token) {
  return CoordinatorLink(addresses, secret, outbox, handler, stop_token).run_sessions();
}

}  // namespace rangesort::worker
