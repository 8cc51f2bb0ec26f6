// Copies of the scheduler's statuses, which the HTTP thread formats.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/client.pb.h"

namespace rangesort::monitoring {

struct SnapshotQuery {
  bool includes_jobs = false;
  bool includes_workers = false;
  std::string details_job_id;  // Empty: no details.
};

// A submission that started no job.
struct Refusal {
  std::string output_url;
  std::string message;
};

struct ClusterSnapshot {
  int64_t unix_ms = 0;
  uint64_t epoch = 0;                  // 0: this coordinator is a standby.
  Status log_error;                    // Why an append or a takeover is being retried.
  std::vector<proto::JobStatus> jobs;  // In submission order.
  std::vector<Refusal> refusals;
  std::vector<proto::WorkerStatus> workers;
  std::optional<proto::JobDetails> details;
};

// Returns nullopt if the scheduler thread does not answer in time.
using SnapshotSource = std::function<std::optional<ClusterSnapshot>(const SnapshotQuery& query)>;

}  // namespace rangesort::monitoring
