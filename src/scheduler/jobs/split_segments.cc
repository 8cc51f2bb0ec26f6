#include "scheduler/jobs/split_segments.h"

#include <utility>

#include "proto/record_sizes.h"

namespace rangesort::scheduler {

std::vector<Segment> divide_split(const proto::MappedSplit& result, int extent_count,
                                  const proto::RunStarts& starts, uint32_t record_size) {
  std::vector<Segment> segments(1);
  auto start = starts.begin();
  for (int index = 0; index < result.runs_size(); ++index) {
    if (index > 0 && start != starts.end() && std::cmp_equal(start->run_index(), index) &&
        std::cmp_less(start->extent_index(), extent_count)) {
      segments.back().next_start = &*start;
      segments.push_back({.start = &*start++});
    }
    segments.back().run_names.push_back(result.runs(index).name());
    segments.back().size_bytes += proto::get_record_bytes(result.runs(index), record_size);
  }
  if (start != starts.end()) segments.clear();
  return segments;
}

void restrict_to_segment(const Segment& segment, proto::MapTask& map) {
  auto& extents = *map.mutable_extents();
  if (const proto::RunStart* end = segment.next_start) {
    const auto index = static_cast<int>(end->extent_index());
    const uint64_t size_bytes = end->offset_bytes() - extents[index].offset_bytes();
    extents[index].set_size_bytes(size_bytes);
    extents.erase(extents.begin() + index + (size_bytes > 0 ? 1 : 0), extents.end());
  }
  if (const proto::RunStart* start = segment.start) {
    extents.erase(extents.begin(), extents.begin() + start->extent_index());
    proto::Extent& first = extents[0];
    if (first.size_bytes() > 0) {
      first.set_size_bytes(first.offset_bytes() + first.size_bytes() - start->offset_bytes());
    }
    first.set_offset_bytes(start->offset_bytes());
    first.set_checkpoint(start->checkpoint());
  }
  map.set_first_run_index(segment.get_first_run_index());
  map.mutable_expected_run_names()->Add(segment.run_names.begin(), segment.run_names.end());
}

}  // namespace rangesort::scheduler
