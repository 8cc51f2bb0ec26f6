#pragma once

#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/memory_layout.h"
#include "fetch/fetch_server.h"
#include "monitoring/http_server.h"
#include "worker/coordinator_link.h"
#include "worker/maintenance_thread.h"
#include "worker/probe_timer.h"
#include "worker/run_storage_client.h"
#include "worker/task_executor.h"
#include "worker/worker.h"

namespace rangesort::worker {

// Owns the parts of a worker and applies the coordinator's messages to them. Destruction aborts
// the tasks and waits for them.
class WorkerService final : private SessionHandler {
 public:
  // Checks `options`, locks the scratch directories and maps the memory budget. Waits for a leader
  // if the choice of a subdirectory needs one, and returns kCancelled after a stop request.
  static Result<std::unique_ptr<WorkerService>> create(const WorkerOptions& options,
                                                       const std::stop_token& stop_token);

  // See run_coordinator_link. A request of `drain_token` alone asks the coordinator for a drain.
  Status serve_coordinator(const std::stop_token& drain_token, const std::stop_token& stop_token);

 private:
  struct InventoryRequest {
    uint64_t run_set_id = 0;
    std::shared_ptr<const run::RunPlan> plan;
    uint32_t attempt_count = 0;
  };

  WorkerService(WorkerOptions options, net::ClusterSecret secret);

  Status parse_addresses();
  Status open_scratch(const std::stop_token& stop_token);
  Status create_components();
  Status start_fetch_server(const net::Address& address);
  void maintain_scratch();
  void delete_expired_runs();

  Result<proto::Hello> create_hello(const net::Address& local_address) override;
  proto::WorkerMessage create_heartbeat() const override;
  Status handle_message(proto::CoordinatorMessage message) override;

  Status apply_context(const proto::JobContext& context);
  Status apply_ranks(const proto::RunRanks& ranks);
  void deactivate_run_set();
  void request_inventory();
  void try_send_inventory();
  void send_split_results(const proto::SplitRequest& request);
  Status delete_scratch_data();
  void delete_runs(const proto::RunDeletion& deletion);

  const WorkerOptions options_;
  const net::ClusterSecret secret_;
  const MemoryLayout memory_layout_;
  const std::string incarnation_;
  std::atomic<uint64_t> excess_cut_bytes_ = 0;  // Taken from the read cache.
  std::atomic<bool> requests_drain_ = false;
  std::atomic<bool> has_run_storage_ = false;  // The active set may have attached runs.
  std::vector<net::Address> coordinator_addresses_;
  std::optional<net::Address> listen_address_;
  std::optional<net::Address> advertise_address_;
  fetch::FetchServerOptions server_options_;

  // Used only by the thread in serve_coordinator.
  std::set<uint64_t> abandoned_run_set_ids_;  // Of stopped workers, when this one started.
  std::shared_ptr<ActiveRunSet> run_set_;
  std::shared_ptr<const run::RunPlan> plan_;  // Of `run_set_`, without cuts until it has them.
  std::shared_ptr<const ActiveJob> job_;      // Null until `run_set_` has ranks.

  // Used only by the maintenance thread.
  uint64_t maintenance_count_ = 0;
  std::optional<InventoryRequest> inventory_request_;  // Until its reply is sent.

  // Zero until a coordinator has named its --retain-failed.
  std::atomic<std::chrono::seconds> run_retention_{};
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();

  ProbeTimer probe_timer_;

  // Each uses only those before it.
  Outbox outbox_;
  std::unique_ptr<monitoring::HttpServer> health_server_;
  std::unique_ptr<ScratchSpace> scratch_;
  std::unique_ptr<RunStore> runs_;
  std::unique_ptr<TaskArena> arena_;
  std::unique_ptr<fetch::DiskSweep> sweep_;
  std::unique_ptr<fetch::FetchServer> fetch_server_;
  std::unique_ptr<fetch::FetchClient> fetch_client_;
  std::unique_ptr<TaskExecutor> executor_;
  std::unique_ptr<RunStorageClient> run_storage_;
  std::unique_ptr<MaintenanceThread> maintenance_thread_;
};

}  // namespace rangesort::worker
