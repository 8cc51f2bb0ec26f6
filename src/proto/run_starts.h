// Lists of RunStart messages, and the maps of the segments that they delimit.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "proto/worker.pb.h"

namespace rangesort::proto {

using RunStarts = std::vector<RunStart>;  // Of one split, by increasing run_index.

inline uint64_t sum_memory_bytes(const RunStarts& starts) {
  uint64_t size_bytes = 0;
  for (const RunStart& start : starts) size_bytes += start.SpaceUsedLong();
  return size_bytes;
}

// Keeps only starts that are at least `min_run_count` runs after the last kept one, or the split's
// first run. Even distances minimize the longest recomputation, and short splits keep no start.
inline void thin_run_starts(RunStarts& starts, uint64_t min_run_count) {
  RunStarts kept;
  for (RunStart& start : starts) {
    const uint32_t last_index = kept.empty() ? 0 : kept.back().run_index();
    if (start.run_index() >= last_index + min_run_count) kept.push_back(std::move(start));
  }
  starts = std::move(kept);
}

inline bool is_segment(const MapTask& task) { return !task.expected_run_names().empty(); }

// Whether the runs that the map of a segment has read so far are its first, or if `has_ended`, all.
inline bool has_expected_runs(const MapTask& task, const MappedSplit& read, bool has_ended) {
  const auto [run, name] =
      std::ranges::mismatch(read.runs(), task.expected_run_names(), {}, &RunSummary::name);
  return run == read.runs().end() && (!has_ended || name == task.expected_run_names().end());
}

}  // namespace rangesort::proto
