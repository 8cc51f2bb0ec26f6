// Brings one partition up to date: plans a step, takes it, and repeats.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"
#include "proto/client.pb.h"
#include "sync/job_cluster.h"
#include "sync/partition_plan.h"

namespace rangesort::sync {

struct PartitionResult {
  // Keeps the most significant action, and the last plan's findings.
  void add_plan(const PartitionPlan& plan);

  enum class Action : uint8_t { kNone, kRecord, kPrepare, kSort, kRetract, kRebuild };
  std::string name;
  bool is_requested = false;  // It is primary, or `dataset sync` names it.
  Action action = Action::kNone;
  size_t sorted_file_count = 0;  // As planned.
  bool has_input = false;
  uint64_t listing_hash = 0;
  std::vector<std::string> withdrawn_urls;
  std::set<std::string> deleted_paths;
  std::vector<proto::JobStatus> jobs;
  Status status;
  bool has_unknown_job = false;  // No other job should be submitted.
  uint64_t version = 0;          // Of the dataset afterwards.
  // The leases of the transactions that had ended by this version are deleted.
  std::optional<uint64_t> lease_deletion_version;
};

// Continues an open transaction of `cluster`, and aborts another's once its lease has expired.
// Appends nothing, and does not use `cluster`, if the partition is up to date. Adds to `result`.
void sync_partition(dataset::Log& log, JobCluster& cluster, const PartitionTarget& target,
                    const std::stop_token& stop_token, PartitionResult& result,
                    std::optional<Result<PartitionPlan>> first_plan = std::nullopt);

// Returns a `first_plan` for sync_partition at this version of `log`. Requires: the partition has
// no open transaction.
Result<PartitionPlan> make_first_plan(const dataset::Log& log, const JobCluster& cluster,
                                      PartitionTarget target, const std::stop_token& stop_token);

// If the command has exclusions, records them and the files that the partition lacks, so that the
// next command skips the same files. Does not use `cluster`.
Status record_unreached_partition(dataset::Log& log, JobCluster& cluster,
                                  const PartitionTarget& target, const Status& cause,
                                  const std::stop_token& stop_token);

// Returns the begin, the empty claim and the commit of a transaction that has no job or output.
dataset::Changes make_metadata_transaction(const PartitionTarget& target,
                                           const proto::JobRequest& options,
                                           const std::string& transaction_id);

// Plans the first step for `target`.
Result<PartitionPlan> plan_target(const std::string& root_url,
                                  const proto::DatasetSnapshot& snapshot,
                                  const PartitionTarget& target, FileCache& cache,
                                  const std::stop_token& stop_token);

}  // namespace rangesort::sync
