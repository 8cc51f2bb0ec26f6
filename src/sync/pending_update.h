// Decides which pending entries of a partition a new listing ends.
#pragma once

#include <span>
#include <vector>

#include "base/status.h"
#include "dataset/known_files.h"
#include "sync/partition_listing.h"
#include "sync/partition_selection.h"

namespace rangesort::sync {

// Returns the recorded entries that stay, besides those that the caller derives from the listed
// files that `cache` has, and from the target's unlisted ones. The absence of a file ends no entry:
// a late or unlisted one becomes vanished.
Result<std::vector<proto::PendingFile>> find_remaining_entries(const dataset::PartitionView& view,
                                                               const PartitionTarget& target,
                                                               const proto::JobRequest& request,
                                                               const PartitionListing& listing,
                                                               const FileCache& cache);

// Gives each entry of a malformed file its readable_head: that of the partition's earlier entry for
// its URL, or else the file's.
Status add_readable_heads(const proto::Partition& partition, const proto::JobRequest& request,
                          std::span<proto::PendingFile> entries);

}  // namespace rangesort::sync
