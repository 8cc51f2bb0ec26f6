// The targets of commands without an --input, which continue partitions as the log has them.
#pragma once

#include <vector>

#include "base/status.h"
#include "sync/partition_selection.h"

namespace rangesort::sync {

// Whether the command has --allow-empty, and at most a wildcard names the partition. It then sorts
// no files that wait for a command that names them, since another system may have billed those.
bool only_closes_gap(const SyncOptions& options, const std::string& name, const std::string& key);

// Declares nothing: it admits no pending file.
PartitionTarget make_recorded_target(const proto::DatasetSnapshot& snapshot,
                                     const proto::Partition& partition);

inline bool has_only_recorded_inputs(const SyncOptions& options) {
  return options.job.input_urls.empty() && options.job.input_list_file.empty();
}

// Returns the partitions that --partition or --rebuild name, with the command's declarations.
// Returns kInvalidArgument if a pattern matches none.
Result<PartitionSelection> select_recorded_targets(const SyncOptions& options,
                                                   const proto::DatasetSnapshot& snapshot);

}  // namespace rangesort::sync
