// Merges slices, and reports the source index of each record. See output/source_column.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "sort/record_layout.h"
#include "sort/record_source.h"

namespace rangesort::sort {

// The source index of a slice's record i is first_index + offsets[i].
struct SliceSources {
  uint32_t first_index = 0;
  const uint32_t* offsets = nullptr;  // Null if all are 0.
};

// As make_record_merger, but the result implements get_sources. `sources` has one element for each
// slice. Their offsets must outlive the result.
std::unique_ptr<RecordSource> make_source_merger(const RecordLayout& layout,
                                                 std::span<const std::span<const std::byte>> slices,
                                                 std::span<const SliceSources> sources,
                                                 std::span<std::byte> workspace);

}  // namespace rangesort::sort
