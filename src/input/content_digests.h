// Reads input files to find out whether another version has other content.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "base/status.h"
#include "input/input_reader.h"
#include "proto/job.pb.h"
#include "sort/extent_digester.h"

namespace rangesort::input {

// Returns the digests that a map of `extents` would compute, or the error of a read or of
// `set_progress`, which gets the fraction read. `reader` is a new reader of `extents`.
// Requires: record_size <= buffer.size().
Result<sort::ContentDigests> compute_extent_digests(
    const sort::Extents& extents, InputReader& reader, uint32_t record_size,
    std::span<std::byte> buffer, const std::function<Status(double)>& set_progress = {});

}  // namespace rangesort::input
