// A file server whose own disk is unmounted, and a host that never had a mount, show the empty
// directory beneath a mount point. storage/known_mounts.h notices neither.
#pragma once

#include <span>

#include "base/status.h"
#include "proto/state.pb.h"

namespace rangesort::input {

// Returns kUnavailable if a pinned file of `job` is absent but was not deleted: a deletion changes
// the nearest remaining directory, but that is empty and older than the file.
Status check_uncovered_directories(const proto::JobRecord& job,
                                   std::span<const proto::InputFile> listed_files);

}  // namespace rangesort::input
