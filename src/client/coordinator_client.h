#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "client/stop_source.h"
#include "net/address.h"
#include "net/cluster_secret.h"
#include "proto/client.pb.h"
#include "rpc/message_connection.h"

namespace rangesort::client {

struct ClientOptions {
  std::string coordinator_addresses;  // HOST:PORT[,HOST:PORT]...; empty: $RANGESORT_COORDINATOR.
  std::string secret_file;
  // How long a request is retried while no coordinator leads. Absent: without limit.
  std::optional<std::chrono::milliseconds> connect_timeout = std::chrono::seconds(10);
  std::optional<std::chrono::milliseconds> timeout;  // For all requests together.
  bool json = false;
  // Requests return kResourceExhausted once the disk of the state log has stayed full for 5 s.
  bool fails_on_full_state_disk = false;
  // Gets the reason when a request is delayed or a reply may be stale.
  std::function<void(const std::string&)> on_warning = [](const std::string&) {};
};

// Sends requests to whichever of several coordinators leads. Every request is idempotent, so one
// whose outcome is unknown is sent again. Not thread-safe.
class CoordinatorClient {
 public:
  // Does not connect. `stop` outlives the result.
  static Result<CoordinatorClient> create(const ClientOptions& options, StopSource& stop);

  // Returns the reply, or the error that it carries. Other errors: kUnavailable after
  // connect_timeout without a leader or without storage for a submission, kDeadlineExceeded after
  // timeout, the reason of a stop request, and the permanent errors of MessageConnection::connect.
  // A reply that may be stale is returned, with a warning, only if no other coordinator leads.
  // With `warns_of_outage`, on_warning gets the cause once if no address has a leader.
  Result<proto::ClientReply> send_request(proto::ClientRequest request,
                                          bool warns_of_outage = false);

  // Sends a request for the worker list.
  using WorkerPredicate = std::function<bool(const proto::WorkerStatus&)>;

  // Without `is_counted`, counts every alive worker.
  Result<uint32_t> count_alive_workers(const WorkerPredicate& is_counted = {});

  // Blocks until count_alive_workers returns at least `worker_count`.
  Status wait_for_workers(uint32_t worker_count, const WorkerPredicate& is_counted = {});

  // Lifts connect_timeout for later requests.
  void retry_without_limit() { options_.connect_timeout.reset(); }

  // `callback` gets the fraction of a batch that is done, several times a second.
  void set_progress_callback(std::function<void(double)> callback) {
    on_progress_ = std::move(callback);
  }

 private:
  using Clock = std::chrono::steady_clock;

  CoordinatorClient(ClientOptions options, std::vector<net::Address> addresses,
                    net::ClusterSecret secret, StopSource& stop)
      : options_(std::move(options)),
        addresses_(std::move(addresses)),
        secret_(std::move(secret)),
        stop_(&stop) {}

  Result<proto::ClientReply> send_to_current_address(const proto::ClientRequest& request);
  Result<proto::ClientReply> exchange_messages(const proto::ClientRequest& request);
  Result<std::unique_ptr<rpc::MessageConnection>> open_connection() const;
  Status check_deadline() const;
  Status handle_log_error(const proto::ClientReply& reply);
  void report_slow_inspection(const proto::ClientReply& reply, Clock::duration elapsed);
  void report_warning_once(bool& has_warned, const std::string& warning) const;

  ClientOptions options_;
  std::vector<net::Address> addresses_;
  net::ClusterSecret secret_;
  StopSource* stop_;
  Clock::time_point creation_time_ = Clock::now();
  std::function<void(double)> on_progress_;
  std::optional<Clock::time_point> full_state_disk_time_;  // When it was first reported.
  size_t address_index_ = 0;
  bool has_reply_ = false;
  bool has_warned_of_log_error_ = false;
  bool has_warned_of_storage_error_ = false;
  bool has_warned_of_slow_listing_ = false;
  std::unique_ptr<rpc::MessageConnection> connection_;
};

}  // namespace rangesort::client
