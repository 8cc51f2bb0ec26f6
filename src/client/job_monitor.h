#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/status.h"
#include "client/coordinator_client.h"
#include "console/console.h"
#include "console/progress_display.h"
#include "proto/client.pb.h"

namespace rangesort::client {

// Follows one job and shows its progress, notices and warnings on standard error.
class JobMonitor {
 public:
  explicit JobMonitor(CoordinatorClient& client);
  JobMonitor(const JobMonitor&) = delete;
  JobMonitor& operator=(const JobMonitor&) = delete;
  ~JobMonitor();

  // Both methods set get_job() on success.
  Status submit_job(const proto::JobRequest& request);
  Status attach_to_job(const std::string& job_id);

  // Returns OK once the job has failed, or has ended and is cleaned up. Submits the job again if
  // it came from submit_job and a coordinator no longer knows it. Requires: has_job().
  Status wait_for_end();

  bool has_job() const { return !job_.job_id().empty(); }
  const proto::JobStatus& get_job() const { return job_; }  // The last status received.

 private:
  Status update_job(const proto::ClientRequest& request);
  void print_once(const std::string& message);
  void print_blocked_reason(const std::string& reason);

  CoordinatorClient& client_;
  console::ProgressDisplay display_;
  std::optional<proto::ClientRequest> submission_;
  proto::JobStatus job_;
  std::set<std::string> printed_messages_;
  std::map<std::string, std::chrono::steady_clock::time_point> next_blocked_print_times_;
};

// Prints the outcome of following a job: `status` is the result of wait_for_end and `job`
// the last status received. `next_step` is shown if the job has not ended.
console::ExitStatus report_job(const Status& status, const proto::JobStatus& job, bool json,
                               std::string_view next_step);

}  // namespace rangesort::client
