// The division of a mapped split into segments: consecutive runs that one map can recompute without
// reading the earlier ones.
#pragma once

#include <cstdint>
#include <vector>

#include "proto/run_starts.h"
#include "scheduler/jobs/run_table.h"

namespace rangesort::scheduler {

struct Segment {
  std::vector<RunName> run_names;  // In input order.
  uint64_t size_bytes = 0;
  const proto::RunStart* start = nullptr;       // Null at the start of the split.
  const proto::RunStart* next_start = nullptr;  // Null at its end.

  uint32_t get_first_run_index() const { return start == nullptr ? 0 : start->run_index(); }
};

// Returns nothing if `starts` do not fit `result`, as those of another version may not. The
// segments point into `starts`.
std::vector<Segment> divide_split(const proto::MappedSplit& result, int extent_count,
                                  const proto::RunStarts& starts, uint32_t record_size);

// Makes the map of a whole split read only `segment`.
void restrict_to_segment(const Segment& segment, proto::MapTask& map);

}  // namespace rangesort::scheduler
