// A writer publishes only what a reader can merge with the other partitions of the series. No I/O.
#pragma once

#include "base/status.h"
#include "dataset/known_files.h"

namespace rangesort::sync {

// Gives a text `request` the kind and the columns of `recorded`, if it has none of its own and the
// same options.
void inherit_text_format(const proto::JobRequest& recorded, proto::JobRequest& request);

// As above, from the partitions that have records, so that all can be read together.
void inherit_text_format(const dataset::PartitionView& view, proto::JobRequest& request);

// Returns whether no partition of the series of `view` has records with the format and the key of
// `request`, not even its own.
bool is_first_of_series(const dataset::PartitionView& view, const proto::JobRequest& request);

// Returns kInvalidArgument unless an output of `request` can be merged with the partition's own
// records, or with the newest other partition of its series that has records or is getting them.
Status check_series_format(const dataset::PartitionView& view, const proto::JobRequest& request);

}  // namespace rangesort::sync
