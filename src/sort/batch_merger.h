#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "sort/record_layout.h"
#include "sort/record_source.h"

namespace rangesort::sort {

// As make_record_merger, by sorting one key range of all slices at a time. Unlike that of a loser
// tree, its time per record hardly depends on the number of slices. `workspace` is as in
// make_record_sorter; it holds at least one record's entries and limits the size of a batch.
std::unique_ptr<TracingSource> make_batch_merger(const RecordLayout& layout,
                                                 std::span<const std::span<const std::byte>> slices,
                                                 std::span<std::byte> workspace);

}  // namespace rangesort::sort
