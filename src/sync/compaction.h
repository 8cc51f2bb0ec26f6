// Replaces adjacent outputs of a partition by their merge. A compaction blocks no transaction, and
// its output inherits the retractions that are committed meanwhile; see dataset/snapshot.h.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "dataset/log.h"
#include "sync/job_cluster.h"
#include "sync/merge_request.h"

namespace rangesort::sync {

struct CompactionResult {
  uint64_t version = 0;
  std::vector<std::string> partition_names;  // Those that needed it.
};

// Compacts each partition that has several outputs or retracted records, and stops at the first
// error. Continues an open compaction of the same cluster.
Result<CompactionResult> compact_partitions(const std::string& root_url,
                                            const std::string& partition_glob,
                                            const MergeOptions& options,
                                            const ClusterOptions& cluster_options,
                                            client::SignalStopSource& stop);

// Returns how many of a partition's last outputs to merge, given each one's record count: none, or
// at least eight small ones. A record is merged again only if that doubles the size of its output.
size_t count_mergeable_outputs(std::span<const uint64_t> record_counts);

// Merges those outputs, unless the partition has a compaction that is being worked on. Aborts an
// abandoned one.
Status compact_late_outputs(dataset::Log& log, JobCluster& cluster,
                            const std::string& partition_name, int32_t priority);

}  // namespace rangesort::sync
