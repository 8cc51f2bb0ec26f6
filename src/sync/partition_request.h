// Combines a command's options with those that the log has for a partition. No I/O.
#pragma once

#include <span>
#include <string>

#include "proto/dataset.pb.h"
#include "sync/partition_selection.h"

namespace rangesort::sync {

// Until a partition has an output, its own command replaces the options of earlier attempts, except
// for their exclusions and expected record count.
bool starts_over(const PartitionTarget& target, const proto::Partition& partition);

// Returns the options for the partition's next transaction: the recorded format, and the inputs and
// patterns of both. `keeps_format` is false if no output that stays has the recorded one.
proto::JobRequest merge_requests(const PartitionTarget& target, const proto::Partition& partition,
                                 bool keeps_format);

// Removes the patterns that `partition` has not recorded, and that skip none of `skipped_files`.
void drop_unused_exclusions(const proto::Partition& partition,
                            std::span<const proto::SkippedFile* const> skipped_files,
                            proto::JobRequest& request);

// Returns the request with which the input is listed and sorted, without an output or transaction.
proto::JobRequest make_listing_request(const PartitionTarget& target,
                                       const proto::JobRequest& merged, bool has_outputs);

}  // namespace rangesort::sync
