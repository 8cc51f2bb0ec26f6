// Finds a command that does not fit the partition that it names, before it sorts a file wrongly.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/known_files.h"
#include "sync/partition_selection.h"

namespace rangesort::sync {

// Returns kInvalidArgument if the target has another key, record size, header or trailer than the
// partition's outputs, unless all of those are deleted. A new header prefix is no difference if it
// gives each sorted file the header that it had.
Status check_same_format(const dataset::PartitionView& view, const PartitionTarget& target,
                         const std::stop_token& stop_token);

// For --changed-files replace. Returns kInvalidArgument if an input without a placeholder has other
// content under a recorded URL, which may be a correction or the next delivery, unless the URL is
// the partition's own and `is_only_named`: the command names this partition and no other.
Status check_undated_changes(const dataset::PartitionView& view, const PartitionTarget& target,
                             bool is_only_named, const std::stop_token& stop_token);

struct InputComparison {
  // One of the target's input URLs is recorded or declared, or has one of the partition's files
  // under the same name, as after a move.
  bool is_own = false;
  // Otherwise, the files of those inputs. Those with a recorded name come first.
  std::vector<proto::PendingFile> ambiguous_files;
  bool has_recorded_name = false;
};

Result<InputComparison> compare_input(const dataset::PartitionView& view,
                                      const PartitionTarget& target,
                                      const std::stop_token& stop_token);

}  // namespace rangesort::sync
