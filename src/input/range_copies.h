// Finds the input files that are copies of a range file of an excluded output.
#pragma once

#include <cstdint>
#include <span>

#include "base/status.h"
#include "input/input_selection.h"

namespace rangesort::input {

// Refuses each file of `selection` that has the size of a range of `outputs` and duplicates it.
// Reads only the ranges that have a file's size. Fails only for an outage or a stop request.
Status refuse_range_copies(std::span<const ListedOutput> outputs, uint32_t record_size,
                           InputSelection& selection, const ListingContext& context);

}  // namespace rangesort::input
