// What planning must know about compressed files, which can be read only from their entry points.
// A *segment* is the records of such a file that start between two adjacent entry points.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "proto/state.pb.h"

namespace rangesort::partition {

// Positions are record indexes in the concatenated input.
struct CompressedInput {
  struct Segment {
    uint64_t begin_index;
    uint64_t end_index;
  };
  std::vector<Segment> segments;  // In order, and none is empty.
  uint64_t max_decoder_bytes = 0;
  std::string max_decoder_url;
};

CompressedInput describe_compressed_input(const proto::JobRecord& job);

// Enlarges splits until at most four share a segment. Each decompresses it from its start, so the
// work is at most 2.5 passes, and the last one takes a pass and a quarter of the sorting.
void limit_splits_per_segment(const CompressedInput& input, std::set<uint64_t>& split_ends);

// Returns the job's split ends for `files`, its inputs with other measurements. The split that
// holds the end of a file gets its further records, and all other splits keep theirs. Returns
// nothing if that would change a recorded run, or the plan does not suit the files.
std::optional<std::vector<uint64_t>> extend_splits(const proto::JobRecord& job,
                                                   const std::vector<proto::InputFile>& files);

// Returns the offset of the last of `points` at or before `offset_bytes`, or 0.
uint64_t find_entry_offset(const proto::EntryPoints& points, uint64_t offset_bytes);

// Gives `extent` those of its file's `points` that it needs.
void add_entry_points(const proto::EntryPoints& points, proto::Extent& extent);

}  // namespace rangesort::partition
