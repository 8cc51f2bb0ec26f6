#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "sort/record_layout.h"
#include "sort/record_source.h"
#include "sort/vector_key.h"

namespace rangesort::sort {

// Yields records in stable key order and never fails. The sort is incremental: read_records sorts
// as much as it needs, so that it gathers cached records.
class RecordSorter : public TracingSource {
 public:
  // Reads the keys of the first `record_count` records, unless an earlier call did. Optional: a
  // caller that has just written them saves read_records a pass over uncached memory.
  virtual void index_records(size_t record_count) = 0;

  // Leaves out all but the first `record_count` records, which include the indexed ones, and does
  // the part of the sort that precedes the first output. Optional; further calls do nothing.
  // Requires: there is one slice, and read_records has not been called.
  virtual void start_sort(size_t record_count) = 0;
};

// `records` is not modified, and not read before the first call of the sorter. `workspace` is
// 8-byte aligned and holds kSortBytesPerRecord bytes for each of at most UINT32_MAX records. Both
// must outlive the sorter.
std::unique_ptr<RecordSorter> make_record_sorter(const RecordLayout& layout,
                                                 std::span<const std::byte> records,
                                                 std::span<std::byte> workspace);

// As make_record_sorter, for the concatenation of `slices`. The array `slices` need not outlive the
// source. `vector_key` is that of `layout`; if it is null, the sorter uses its portable loops. The
// origin of a record is its index in `slices`, where the empty ones count too.
std::unique_ptr<RecordSorter> make_slice_sorter(const RecordLayout& layout,
                                                std::span<const std::span<const std::byte>> slices,
                                                std::span<std::byte> workspace,
                                                const std::shared_ptr<const VectorKey>& vector_key);

}  // namespace rangesort::sort
