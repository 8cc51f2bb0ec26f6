// Shows whether a file has changed, without decompressing or decoding it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/status.h"
#include "storage/extents.h"

namespace rangesort::input {

// Returns XXH3-64 of each raw extent, and InputFile.stored_checksum for each compressed one, or the
// first error of storage or of `set_progress`, which gets the fraction that is read.
Result<std::vector<uint64_t>> compute_stored_checksums(
    const storage::ExtentList& extents, std::span<std::byte> buffer,
    const std::function<Status(double fraction)>& set_progress);

}  // namespace rangesort::input
