// Finds the input files that are in the job's order already, and so need no map, and the source
// columns that the job reads.
#pragma once

#include "input/input_selection.h"
#include "proto/job.pb.h"

namespace rangesort::input {

inline constexpr std::string_view kSortedOutputInDataset =
    "is a sorted output, and the dataset would not recognize its source files if they arrived too; "
    "deliver those instead, skip it with --exclude, or sort it with `dataset sync "
    "--duplicate-files keep`";

// Sets InputFile.sorted_range, and the exact size, of the range files of each whole output that
// has block checksums and is sorted by the key of `request`. At fixed width, the output's key may
// have further bytes. Text qualifies only without long rows. Sets InputFile.sources of the range
// files of each output whose source column the job needs, whether or not they are mapped.
void describe_sorted_ranges(const proto::JobRequest& request, InputSelection& selection);

}  // namespace rangesort::input
