// Combines a command's options with those that the log has for a partition. No I/O.
#pragma once

#include <span>
#include <string>

#include "proto/dataset.pb.h"
#include "sync/partition_selection.h"

namespace rangesort::sync {

// Returns the options for the partition's next transaction: the recorded format, and the inputs and
// patterns of both. `keeps_format` is false if no output that stays has the recorded one.
proto::JobRequest merge_requests(const PartitionTarget& target, const proto::Partition& partition,
                                 bool keeps_format);

// Gives a text `request` the kind and the columns of `recorded`, if it has none of its own and the
// same options.
void inherit_text_format(const proto::JobRequest& recorded, proto::JobRequest& request);

// As above, from the partitions of `snapshot`, so that all can be read together.
void inherit_text_format(const proto::DatasetSnapshot& snapshot, const std::string& partition_name,
                         proto::JobRequest& request);

// Removes the patterns that `partition` has not recorded, and that skip none of `skipped_files`.
void drop_unused_exclusions(const proto::Partition& partition,
                            std::span<const proto::SkippedFile* const> skipped_files,
                            proto::JobRequest& request);

// Returns the request with which the input is listed and sorted, without an output or transaction.
proto::JobRequest make_listing_request(const PartitionTarget& target,
                                       const proto::JobRequest& merged, bool has_outputs);

}  // namespace rangesort::sync
