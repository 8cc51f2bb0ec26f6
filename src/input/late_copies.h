// Recognizes the late files that add no records to an output.
#pragma once

#include <span>

#include "base/status.h"
#include "proto/pinned_inputs.h"

namespace rangesort::input {

// If `job` skips duplicates, sets is_copy for those of `late_files` that have records, and equal
// one of its sources or an earlier late file in `listed_files`.
Status mark_late_copies(const proto::JobRecord& job, std::span<const proto::InputFile> listed_files,
                        std::span<proto::LateFile> late_files);

}  // namespace rangesort::input
