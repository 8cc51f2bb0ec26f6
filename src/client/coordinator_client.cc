#include "client/coordinator_client.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/backoff.h"
#include "base/refusal_reason.h"
#include "proto/worker_state.h"

namespace rangesort::client {
namespace {

using std::chrono::milliseconds;

// A coordinator that completes no handshake within this time counts as unreachable.
constexpr milliseconds kResponseTimeout{3000};
constexpr milliseconds kFullStateDiskTimeout{5000};
constexpr milliseconds kMinRetryDelay{2};
constexpr milliseconds kMaxRetryDelay{250};
// A shorter storage error is usually one failed request, whose retry succeeds.
constexpr milliseconds kStorageErrorWarningDelay{1000};
// A store that drops packets gives no error until a request times out, which takes longer.
constexpr milliseconds kSlowListingWarningDelay{5000};

Status extract_error(const proto::ClientReply& reply) {
  if (reply.error_code() == 0) return {};
  const Status error(static_cast<StatusCode>(reply.error_code()), reply.error_message());
  return attach_reason(attach_path(error, reply.error_path()), reply.error_reason());
}

// A successor may have continued such a job, so a stale reply does not show its outcome.
bool is_resumable(const proto::JobStatus& job) {
  return job.state() == proto::FAILED || job.state() == proto::PREPARED;
}

Status make_stale_outcome_error(const net::Address& address, const proto::JobStatus& job) {
  return make_error(StatusCode::kUnavailable, "coordinator={} may have been replaced{}",
                    net::format_address(address),
                    job.has_error() ? fmt::format(", and if not, the job has failed with {}: {}",
                                                  job.error().code(), job.error().message())
                                    : "");
}

}  // namespace

Result<CoordinatorClient> CoordinatorClient::create(const ClientOptions& options,
                                                    StopSource& stop) {
  const char* address_list = options.coordinator_addresses.empty()
                                 ? std::getenv("RANGESORT_COORDINATOR")
                                 : options.coordinator_addresses.c_str();
  if (address_list == nullptr) {
    return make_error(StatusCode::kInvalidArgument,
                      "--coordinator is required, or RANGESORT_COORDINATOR");
  }
  RS_ASSIGN_OR_RETURN(std::vector<net::Address> addresses, net::parse_address_list(address_list));
  RS_ASSIGN_OR_RETURN(net::ClusterSecret secret, net::ClusterSecret::load(options.secret_file));
  for (const net::Address& address : addresses) RS_RETURN_IF_ERROR(secret.check_address(address));
  return CoordinatorClient(options, std::move(addresses), std::move(secret), stop);
}

Result<proto::ClientReply> CoordinatorClient::send_request(proto::ClientRequest request,
                                                           bool warns_of_outage) {
  request.set_has_other_coordinators(addresses_.size() > 1);
  std::optional<Clock::time_point> outage_start;
  bool has_seen_storage_error = false;
  for (Backoff backoff(kMinRetryDelay, kMaxRetryDelay);;) {
    const Clock::time_point round_start = Clock::now();
    std::string causes;
    std::string storage_error;
    std::optional<proto::ClientReply> stale_reply;
    for (size_t attempt = 0; attempt < addresses_.size(); ++attempt) {
      Result<proto::ClientReply> reply = send_to_current_address(request);
      Status error = reply.ok() ? extract_error(*reply) : reply.status();
      if (error.ok() && reply->may_be_stale() && request.has_wait() && addresses_.size() > 1 &&
          std::ranges::any_of(reply->jobs(), is_resumable)) {
        error = make_stale_outcome_error(addresses_[address_index_], reply->jobs(0));
      }
      if (error.ok()) {
        if (!reply->may_be_stale()) return reply;
        stale_reply = *std::move(reply);
      } else {
        RS_RETURN_IF_ERROR(stop_->get_stop_reason());
        if (!absl::IsUnavailable(error)) return error;
        causes += (causes.empty() ? "" : "; ") + get_message(error);
        if (reply.ok() && !reply->storage_error().empty()) storage_error = reply->storage_error();
      }
      // The leader would have to confirm a new session by another write of its slow log.
      if (stale_reply && addresses_.size() == 1) break;
      connection_.reset();
      address_index_ = (address_index_ + 1) % addresses_.size();
    }
    if (stale_reply) return *std::move(stale_reply);
    Status outage =
        absl::UnavailableError(storage_error.empty() ? "no coordinator is available: " + causes
                                                     : "storage is unavailable: " + storage_error);
    // Even a client that expects restarts of its coordinator cannot expect storage to return.
    const bool is_first_storage_error =
        !storage_error.empty() && !std::exchange(has_seen_storage_error, true);
    if ((!outage_start && warns_of_outage) || is_first_storage_error) {
      options_.on_warning(get_message(outage));
    }
    // The leader has already retried its storage requests for the whole round.
    if (!outage_start) outage_start = storage_error.empty() ? Clock::now() : round_start;
    const std::optional<milliseconds> timeout = options_.connect_timeout;
    if (timeout && Clock::now() - *outage_start >= *timeout) return outage;
    if (!check_deadline().ok()) return outage;
    RS_RETURN_IF_ERROR(stop_->wait_for_stop(backoff.take_delay()));
  }
}

Result<uint32_t> CoordinatorClient::count_alive_workers(const WorkerPredicate& is_counted) {
  proto::ClientRequest request;
  request.set_list_workers(true);
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, send_request(request));
  return std::ranges::count_if(reply.workers(), [&](const proto::WorkerStatus& worker) {
    return worker.state() == proto::kWorkerAlive && (!is_counted || is_counted(worker));
  });
}

Status CoordinatorClient::wait_for_workers(uint32_t worker_count,
                                           const WorkerPredicate& is_counted) {
  for (Backoff backoff(kMinRetryDelay, kMaxRetryDelay);;) {
    RS_ASSIGN_OR_RETURN(const uint32_t alive_count, count_alive_workers(is_counted));
    if (alive_count >= worker_count) return {};
    RS_RETURN_IF_ERROR(stop_->wait_for_stop(backoff.take_delay()));
  }
}

Result<proto::ClientReply> CoordinatorClient::send_to_current_address(
    const proto::ClientRequest& request) {
  if (!connection_) {
    RS_ASSIGN_OR_RETURN(connection_, open_connection());
  }
  Result<proto::ClientReply> reply = exchange_messages(request);
  if (!reply.ok()) {
    connection_.reset();  // A late reply must not be taken for that of the next request.
    // Data that was damaged in transit says nothing about the job.
    if (absl::IsDataLoss(reply.status())) return absl::UnavailableError(reply.status().message());
  }
  return reply;
}

Result<proto::ClientReply> CoordinatorClient::exchange_messages(
    const proto::ClientRequest& request) {
  const std::stop_callback close_on_stop(stop_->get_token(), [this] { connection_->close(); });
  // Even after the deadline, one request is sent: `wait --timeout 0s` reports a finished job.
  if (has_reply_) RS_RETURN_IF_ERROR(check_deadline());
  RS_RETURN_IF_ERROR(connection_->send_message(request));
  const Clock::time_point start_time = Clock::now();
  proto::ClientReply reply;
  while (true) {
    const Status status = connection_->receive_message(reply, kResponseTimeout);
    if (!absl::IsDeadlineExceeded(status)) {
      RS_RETURN_IF_ERROR(status);
      RS_RETURN_IF_ERROR(handle_log_error(reply));
      if (!reply.is_interim()) break;
      if (request.has_submit() || request.has_dry_run()) {
        report_slow_inspection(reply, Clock::now() - start_time);
      }
      if (on_progress_) on_progress_(reply.batch_progress());
      if (Clock::now() - start_time >= kResponseTimeout) RS_RETURN_IF_ERROR(check_deadline());
      continue;
    }
    RS_RETURN_IF_ERROR(check_deadline());
    // A listing or a batch may take any time, so a handshake shows whether the coordinator runs.
    // A Wait request has its own, shorter timeout.
    if (request.has_wait() || !open_connection().ok()) {
      return make_error(StatusCode::kUnavailable, "coordinator={} does not respond",
                        net::format_address(addresses_[address_index_]));
    }
  }
  has_reply_ = true;
  return reply;
}

Status CoordinatorClient::handle_log_error(const proto::ClientReply& reply) {
  Status error(static_cast<StatusCode>(reply.log_error_code()), reply.log_error_message());
  if (!error.ok()) {
    report_warning_once(
        has_warned_of_log_error_,
        fmt::format("coordinator {} cannot write its state log, so jobs wait and replies "
                    "may be stale: {}",
                    net::format_address(addresses_[address_index_]), get_message(error)));
  }
  if (!options_.fails_on_full_state_disk || !absl::IsResourceExhausted(error)) {
    full_state_disk_time_.reset();
    return {};
  }
  if (!full_state_disk_time_) full_state_disk_time_ = Clock::now();
  return Clock::now() - *full_state_disk_time_ < kFullStateDiskTimeout ? Status() : error;
}

void CoordinatorClient::report_slow_inspection(const proto::ClientReply& reply,
                                               Clock::duration elapsed) {
  if (!reply.storage_error().empty() && elapsed >= kStorageErrorWarningDelay) {
    report_warning_once(
        has_warned_of_storage_error_,
        "storage is unavailable, and the coordinator is retrying: " + reply.storage_error());
  } else if (elapsed >= kSlowListingWarningDelay && !has_warned_of_storage_error_ &&
             !has_warned_of_log_error_) {
    report_warning_once(has_warned_of_slow_listing_,
                        "the coordinator is still waiting for storage: the input has many files, "
                        "or the store is slow");
  }
}

void CoordinatorClient::report_warning_once(bool& has_warned, const std::string& warning) const {
  if (!std::exchange(has_warned, true)) options_.on_warning(warning);
}

Result<std::unique_ptr<rpc::MessageConnection>> CoordinatorClient::open_connection() const {
  return rpc::MessageConnection::connect(addresses_[address_index_], secret_,
                                         net::PeerRole::kClient, kResponseTimeout);
}

Status CoordinatorClient::check_deadline() const {
  if (!options_.timeout || Clock::now() - creation_time_ < *options_.timeout) return {};
  return make_error(StatusCode::kDeadlineExceeded, "--timeout expired");
}

}  // namespace rangesort::client
