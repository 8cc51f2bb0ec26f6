// A list or a glob such as `sorted/part-*` reaches the files of an output without its manifest.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>

#include "base/status.h"
#include "input/input_selection.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Adds the outputs that such files in `selection` belong to, and refuses those that would be
// refused as directories. `read_directory_urls` are the directories that have been checked as a
// whole.
Status identify_outputs(const proto::InputOptions& options,
                        const absl::flat_hash_set<std::string>& read_directory_urls,
                        InputSelection& selection);

}  // namespace rangesort::input
