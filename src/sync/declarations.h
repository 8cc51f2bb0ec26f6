// What a command declares about a partition holds for the commands of all other partitions, so the
// log has it before any work that may fail. See "Recorded options" in docs/datasets.md.
#pragma once

#include <optional>
#include <span>

#include "base/status.h"
#include "dataset/log.h"
#include "sync/partition_selection.h"

namespace rangesort::sync {

// Returns the change that gives the partition the key and the series of `target`, and the
// declarations of `options`, unless it has them: its exclusions, and before its first commit also
// its inputs, other patterns and expected record count.
std::optional<proto::DatasetChange> make_declaration(const proto::DatasetSnapshot& snapshot,
                                                     const PartitionTarget& target,
                                                     const proto::JobRequest& options);

// Records the declarations for the partitions that the command is about, since an earlier one may
// keep it from reaching them.
Status record_declarations(dataset::Log& log, std::span<const PartitionTarget> targets);

}  // namespace rangesort::sync
