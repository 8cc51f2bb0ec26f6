#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <span>

#include "base/status.h"
#include "sort/record_layout.h"
#include "sort/record_source.h"

namespace rangesort::sort {

// Returns the next sorted records of input `input_index`, or an empty span at its end. They must
// stay valid until the next call for the same input.
using RefillFunction = std::function<Result<std::span<const std::byte>>(size_t input_index)>;

// Returns a source that merges sorted `slices`, which may be empty, and never fails. Equal keys are
// ordered by index in `slices`. The records must outlive the source; the array `slices` need not.
// The source allocates at most kMergeBytesPerRun for each slice. An 8-byte aligned `workspace` of a
// few MiB, which must outlive the source, speeds up merges of many slices.
std::unique_ptr<TracingSource> make_record_merger(
    const RecordLayout& layout, std::span<const std::span<const std::byte>> slices,
    std::span<std::byte> workspace = {});

// As above, for inputs that `refill` supplies in parts. read_records returns the errors of
// `refill`.
std::unique_ptr<TracingSource> make_record_merger(const RecordLayout& layout, size_t input_count,
                                                  RefillFunction refill);

}  // namespace rangesort::sort
