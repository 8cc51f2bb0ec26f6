// Decides the next step for one partition, from one version of the log and a listing of its input.
#pragma once

#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/known_files.h"
#include "sync/partition_listing.h"
#include "sync/partition_selection.h"

namespace rangesort::sync {

// Valid only directly after the version from which it was made.
struct PartitionPlan {
  proto::JobRequest options;  // What the log records for the partition.
  proto::SourceTable table;   // Of the files that need no output: aliases and empty files.
  proto::PendingChange pending;

  // Present if a job is needed, unless it is a preparation. Has no ids yet.
  std::optional<proto::Transaction> transaction;
  std::optional<proto::JobRequest> job_request;  // Its binding has no ids yet.
  std::vector<uint64_t> job_file_hashes;         // For FileCache.mapped_hashes.

  uint64_t listing_hash = 0;  // Of the files that are no sources yet, and of a refusal.
  uint64_t files_hash = 0;    // As in PartitionListing.
  size_t unsorted_file_count = 0;
  bool has_input = false;         // A file has records, or is excluded, bad or pending.
  bool is_input_refused = false;  // No job can list it.
  std::vector<std::string> withdrawn_urls;
  std::set<std::string> deleted_paths;  // Of the live outputs that this plan does not rebuild.
  std::vector<std::string> notices;
  Status refusal;  // Why some of the partition's work is not planned.
};

// Ignores an open transaction of the partition, except that it may plan the same output path. Reads
// files that may be copies, but stops at the first that needs a job. Writes nothing.
Result<PartitionPlan> plan_partition(const dataset::PartitionView& view,
                                     const PartitionTarget& target, FileCache& cache,
                                     const std::stop_token& stop_token);

}  // namespace rangesort::sync
