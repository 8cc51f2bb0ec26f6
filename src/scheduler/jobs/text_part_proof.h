#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "scheduler/jobs/map_stage.h"

namespace rangesort::scheduler {

// The map of a part of a text file guesses where its first record starts. A part is *proved* if it
// is its file's first, or starts where a proved part ended. See text/part_boundaries.h.
class TextPartProof {
 public:
  explicit TextPartProof(ExecutionContext& job) : job_(job) {}

  // A defect in a proved part makes its file bad at once, and ends the file's other maps. Once all
  // splits are read, replaces those that started wrongly, halves those whose files have too many
  // bad records together, and sets needs_restart.
  void advance(MapStage& maps);

 private:
  using FailuresBySplitId = std::map<uint64_t, const proto::TaskFailure*>;
  using Counts = std::pair<size_t, size_t>;  // Of the splits without a result, and of the failures.
  using SplitIterator = google::protobuf::RepeatedPtrField<proto::Split>::const_iterator;

  // Follows the splits that start at one file. Adds the start of each that must be read again.
  void check_file(MapStage& maps, SplitIterator split, SplitIterator end,
                  const FailuresBySplitId& failures, std::map<uint64_t, uint64_t>& start_offsets);
  void report_defect(MapStage& maps, uint32_t file_index, proto::TaskFailure failure,
                     uint64_t first_line);

  ExecutionContext& job_;
  std::set<uint32_t> bad_file_indexes_;
  std::optional<Counts> checked_counts_;
};

}  // namespace rangesort::scheduler
