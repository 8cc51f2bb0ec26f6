// The decompressed sizes for a plan or a dry run, from a small part of the input.
#pragma once

#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Gives each of the listed `files` that has is_size_estimated a size_bytes of whole records, and
// each seekable or bgzip file that is worth dividing a frame_count. Takes less than 64 MiB whatever
// the files hold. Only an outage of the storage is an error: maps report bad files.
Status estimate_sizes(const proto::JobRequest& request, std::vector<proto::InputFile>& files);

}  // namespace rangesort::input
