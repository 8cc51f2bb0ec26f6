// A list or a glob such as `sorted/part-*` reaches the files of an output without its manifest.
#pragma once

#include "base/status.h"
#include "input/input_selection.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Adds the outputs that such files in `selection` belong to, and refuses those that would be
// refused as directories.
Status identify_outputs(const proto::InputOptions& options, InputSelection& selection);

}  // namespace rangesort::input
