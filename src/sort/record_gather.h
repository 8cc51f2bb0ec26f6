#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "sort/record_locator.h"

namespace rangesort::sort {

// Copies the records of `entries` from `position` to `output`, and stops at `end`, or at an entry
// below `tie_end` that has the prefix of the next one. Returns that position.
size_t gather_records(std::span<const uint64_t> entries, size_t position, size_t end,
                      size_t tie_end, const RecordLocator& locator, std::byte* output);

}  // namespace rangesort::sort
