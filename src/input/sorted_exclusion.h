// --exclude-sorted: removes from a job's input what earlier outputs already hold.
#pragma once

#include "base/status.h"
#include "input/input_selection.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Removes the files and outputs whose records the request's excluded outputs hold, and the empty
// files. Adds a refusal for each one that they hold only in part or in an earlier version, and
// finds the removed sources.
Status exclude_sorted_files(const proto::JobRequest& request, InputSelection& selection,
                            const ListingContext& context);

}  // namespace rangesort::input
