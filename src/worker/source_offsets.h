// A record's source offset is the number of files with records that start after its run's first
// record, up to itself. It depends on no file outside the run, so the run stays valid when those
// change. These sources report the offsets of a run's records in RecordSource::get_sources.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "sort/record_layout.h"
#include "sort/record_source.h"
#include "worker/sorted_file.h"

namespace rangesort::worker {

// `source_starts` has, in order, the index of the first record of each offset from 1 on, among the
// `record_count` that `sorter` sorts. `sorter` must outlive the result.
std::unique_ptr<sort::RecordSource> add_source_offsets(sort::TracingSource& sorter,
                                                       uint32_t record_size, uint64_t record_count,
                                                       std::span<const uint32_t> source_starts);

// Merges the chunks of `scanner`, which must outlive the result, with their offsets.
std::unique_ptr<sort::RecordSource> merge_source_offsets(const sort::RecordLayout& layout,
                                                         ChunkScanner& scanner, size_t chunk_count);

}  // namespace rangesort::worker
