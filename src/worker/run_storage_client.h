#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "proto/worker.pb.h"
#include "worker/maintenance_thread.h"
#include "worker/run_store.h"

namespace rangesort::worker {

// Executes a worker's proto::RunStorageRequests in the background. Uploads run one at a time, so
// that a loss finds as many as possible complete. Not thread-safe.
class RunStorageClient {
 public:
  using Plan = std::shared_ptr<const run::RunPlan>;

  // `runs` must outlive this object. `send_report` is called on other threads.
  RunStorageClient(RunStore& runs, std::function<void(proto::RunStorageReport)> send_report)
      : runs_(runs), send_report_(std::move(send_report)) {}
  ~RunStorageClient() { abort_requests(); }

  // `plan` is that of the request's set.
  void add_request(const proto::RunStorageRequest& request, const Plan& plan);
  // Such a request gets no further report.
  void abort_requests() { std::exchange(stop_source_, {}).request_stop(); }

 private:
  void upload_run(const proto::RunStorageRequest& request, uint64_t run_name, const Plan& plan,
                  const std::stop_token& stop_token);
  void attach_run(uint64_t run_set_id, const proto::StoredRun& run,
                  const std::stop_token& stop_token);

  RunStore& runs_;
  const std::function<void(proto::RunStorageReport)> send_report_;
  std::stop_source stop_source_;
  // Started by the first request.
  std::unique_ptr<MaintenanceThread> upload_thread_;
  std::unique_ptr<MaintenanceThread> attachment_thread_;
};

// Returns the report of an attachment, or of a read of an attached run.
proto::RunStorageReport create_read_report(uint64_t run_set_id, const proto::StoredRun& run,
                                           const Status& status);

}  // namespace rangesort::worker
