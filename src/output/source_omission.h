// Removes the records of omitted sources from a part of a range that has been read.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/status.h"
#include "output/output_files.h"

namespace rangesort::output {

// `records` are whole, and start at the range's unit `first_unit`. `block_prefix` is the part of
// their first block that precedes them in memory. Moves the records that `files` does not omit to
// the start of `records`, and returns their size. Fails as read_source_indexes does. Thread-safe.
Result<size_t> omit_sources(const OutputFiles& files, size_t range_index, uint64_t first_unit,
                            std::span<const std::byte> block_prefix, std::span<std::byte> records);

}  // namespace rangesort::output
