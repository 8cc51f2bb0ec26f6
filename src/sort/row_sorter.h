#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/memory_layout.h"
#include "sort/row.h"

namespace rangesort::sort {

// A handle, its sort entries and the row's offset.
inline constexpr uint64_t kSortBytesPerRow = 52;

// Returns the largest row that maps and reducers with `slot_bytes` can handle. A merge of chunks
// holds two rows and the previous key, beside its staging and a workspace. Rows of up to one block
// need no more than the buffers that every merge has.
constexpr uint64_t get_max_row_bytes(uint64_t slot_bytes) {
  const uint64_t free_bytes = slot_bytes - std::min(slot_bytes, 2 * get_staging_bytes(slot_bytes));
  return std::clamp<uint64_t>(free_bytes / 3, 64 * kKiB, kMaxRowBytes);
}

// Sorts the `row_count` rows in `rows`, and returns a source that yields them in stable key order
// and never fails. `rows` has at most UINT32_MAX bytes, is not modified, and keeps the source's
// rows valid. `workspace` is 8-byte aligned, holds kSortBytesPerRow for each row, and must outlive
// the source.
std::unique_ptr<RowSource> sort_rows(std::span<const std::byte> rows, size_t row_count,
                                     std::span<std::byte> workspace);

}  // namespace rangesort::sort
