#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "sort/record_layout.h"
#include "sort/record_source.h"

namespace rangesort::sort {

// Returns a source that yields `records` in stable key order and never fails. The sort is
// incremental: read_records sorts as much as it needs, so that it gathers cached records.
//
// `records` is not modified. `workspace` is 8-byte aligned and holds kSortBytesPerRecord bytes for
// each of at most UINT32_MAX records. Both must outlive the source.
std::unique_ptr<RecordSource> make_record_sorter(const RecordLayout& layout,
                                                 std::span<const std::byte> records,
                                                 std::span<std::byte> workspace);

// As make_record_sorter, for the concatenation of `slices`. The array `slices` need not outlive the
// source.
std::unique_ptr<RecordSource> make_slice_sorter(const RecordLayout& layout,
                                                std::span<const std::span<const std::byte>> slices,
                                                std::span<std::byte> workspace);

}  // namespace rangesort::sort
