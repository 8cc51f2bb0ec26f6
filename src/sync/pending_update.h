// Decides which pending entries of a partition a new listing ends.
#pragma once

#include <span>
#include <vector>

#include "base/status.h"
#include "dataset/known_files.h"
#include "sync/partition_listing.h"

namespace rangesort::sync {

// Returns the recorded entries that stay, besides those that the caller derives from the listed
// files. The absence of a file ends no entry but a late one.
Result<std::vector<proto::PendingFile>> find_remaining_entries(const dataset::PartitionView& view,
                                                               const proto::JobRequest& request,
                                                               const PartitionListing& listing);

// Gives each entry of a malformed file its readable_head: that of the partition's earlier entry for
// its URL, or else the file's.
Status add_readable_heads(const proto::Partition& partition, const proto::JobRequest& request,
                          std::span<proto::PendingFile> entries);

}  // namespace rangesort::sync
