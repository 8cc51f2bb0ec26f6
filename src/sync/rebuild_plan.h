// Plans the output that replaces those which are deleted, or hold a retracted source that no source
// column identifies.
#pragma once

#include <set>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "dataset/known_files.h"
#include "sync/partition_listing.h"

namespace rangesort::sync {

// Returns the paths of the live outputs that have no manifest.
Result<std::set<std::string>> find_deleted_outputs(const dataset::PartitionView& view);

// Returns NAME-KIND-N with the first N that no output has had.
std::string make_output_path(const dataset::PartitionView& view, std::string_view kind);

// Sets the superseded paths and the output path of a transaction that has its planned retractions.
// With `retracts_by_index`, a source that a column identifies needs no rebuild.
void choose_superseded_outputs(const dataset::PartitionView& view,
                               const std::set<std::string>& deleted_paths, bool retracts_by_index,
                               proto::Transaction& transaction);

// Returns the URLs of the sources that the transaction passes on and that `listing` lacks, or of
// their copies. Returns kInvalidArgument if one has no file left.
Result<std::vector<std::string>> locate_kept_sources(const dataset::PartitionView& view,
                                                     const proto::Transaction& transaction,
                                                     const proto::JobRequest& request,
                                                     const PartitionListing& listing,
                                                     const std::stop_token& stop_token);

}  // namespace rangesort::sync
