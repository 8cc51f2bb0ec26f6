// The digests of a job's input files, from those that its maps have reported.
#pragma once

#include <optional>
#include <vector>

#include "proto/state.pb.h"

namespace rangesort::sort {

// Returns one digest for each input file, or nullopt for a file that a run without digests holds.
std::vector<std::optional<proto::ContentDigest>> sum_extent_digests(const proto::JobRecord& job);

// Returns the input_duplicate error of find_duplicate_files. Requires: every run is recorded.
std::optional<proto::JobError> find_duplicate_input(const proto::JobRecord& job);

}  // namespace rangesort::sort
