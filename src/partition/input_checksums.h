// Compares input that is an earlier output with the checksums in its manifest. No split crosses
// the start or the end of such an output, so the checksums of its runs add up to its own.
#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "proto/state.pb.h"

namespace rangesort::partition {

// Returns the record indexes, above 0, at which an earlier output starts or ends in the input.
std::set<uint64_t> find_required_split_ends(const proto::JobRecord& job);

// Requires: every run of `job` is recorded.
std::optional<proto::JobError> find_corrupt_input(const proto::JobRecord& job);

}  // namespace rangesort::partition
