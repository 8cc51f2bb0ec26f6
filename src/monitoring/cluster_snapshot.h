// Copies of the scheduler's statuses, which the HTTP thread formats.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/late_output.h"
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

struct PartitionSummary {
  std::string name;
  std::string state;  // As in `dataset status`, or "sorting" if it only awaits a transaction.
  uint64_t record_count = 0;
  uint64_t pending_file_count = 0;
  std::vector<std::string> problems;
  std::vector<std::string> causes;  // The message of one pending file for each reason.
};

// A dataset for which this cluster has had a submission.
struct DatasetSummary {
  std::string url;
  std::string dataset_id;
  int64_t last_job_unix_ms = 0;
  std::set<std::string> running_transaction_ids;  // Those of the cluster's unfinished jobs.
  // Why the log cannot be read. It then has no `partitions`, and the counts of the last read.
  std::string error;
  int64_t read_unix_ms = 0;  // When the last successful read started.
  uint64_t version = 0;
  int64_t version_unix_ms = 0;
  uint64_t partition_count = 0;
  uint64_t pending_file_count = 0;
  uint64_t incomplete_partition_count = 0;  // Those with problems, other than "sorting".
  int64_t last_partition_unix_ms = 0;       // Of the first commit of the last one that has had any.
  int64_t expected_interval_ms = 0;
  std::vector<PartitionSummary>
      partitions;  // The newest, and the newest incomplete ones, in order.
  // Of the partitions that have expired, or whose problems are all acknowledged.
  std::set<std::string> settled_urls;
};

struct ClusterSnapshot {
  int64_t unix_ms = 0;
  uint64_t epoch = 0;                  // 0: this coordinator is a standby.
  Status log_error;                    // Why an append or a takeover is being retried.
  std::vector<proto::JobStatus> jobs;  // In submission order.
  std::vector<Refusal> refusals;
  std::vector<DatasetSummary> datasets;
  std::vector<proto::WorkerStatus> workers;
  std::optional<proto::JobDetails> details;
};

// Whether an operator has given up what the partition of the output at `url` lacks.
inline bool is_output_settled(const std::vector<DatasetSummary>& datasets, std::string_view url) {
  const std::string first_url(get_first_output_url(url));
  return std::ranges::any_of(datasets, [&](const DatasetSummary& dataset) {
    return dataset.settled_urls.contains(first_url);
  });
}

// Returns nullopt if the scheduler thread does not answer in time.
using SnapshotSource = std::function<std::optional<ClusterSnapshot>(const SnapshotQuery& query)>;

}  // namespace rangesort::monitoring
