#pragma once

#include <optional>
#include <string>

#include "base/status.h"
#include "client/coordinator_client.h"
#include "proto/client.pb.h"

namespace rangesort::client {

bool has_ended(const proto::JobStatus& job);

// Receives what a JobMonitor learns, on the monitor's thread.
class JobObserver {
 public:
  virtual ~JobObserver() = default;

  // The reply to a submission or an attachment, and each later status.
  virtual void handle_status(const proto::JobStatus& job) = 0;
  // Follows handle_status several times a second while wait_for_end waits for the job to end.
  virtual void handle_progress(const proto::JobStatus& job) = 0;
  virtual void handle_notice(const std::string& notice) = 0;
  virtual void handle_warning(const std::string& warning) = 0;
  // wait_for_end is about to return.
  virtual void handle_wait_ended() = 0;
};

// Follows one job.
class JobMonitor {
 public:
  // `client` and `observer` outlive the monitor.
  JobMonitor(CoordinatorClient& client, JobObserver& observer);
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

  CoordinatorClient& client_;
  JobObserver& observer_;
  std::optional<proto::ClientRequest> submission_;
  proto::JobStatus job_;
};

}  // namespace rangesort::client
