// Finds the parts of outputs that may hold the keys of a list.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "base/status.h"
#include "output/key_list.h"
#include "output/record_selection.h"

namespace rangesort::output {

// Returns the parts of `intervals` that hold all their records of `keys`, in order. Where keys are
// dense, a part also has the records between them: reading those costs less than searching.
// `files` has one element for each output.
Result<std::vector<OutputPart>> locate_listed_keys(const KeyList& keys,
                                                   std::span<const SelectedInterval> intervals,
                                                   const OutputFormat& format,
                                                   const std::deque<OutputFiles>& files);

}  // namespace rangesort::output
