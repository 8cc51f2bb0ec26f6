// Finds the parts of a POSIX file that fallocate(2) has reserved and nothing has written.
#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "storage/storage.h"

namespace rangesort::storage {

// Returns the offset of the first unwritten extent before the end of `file`. Returns nothing if the
// file system reports no extents and is not tmpfs. A hole does not count, because sparse copies and
// compressing file systems store written zeros as holes.
Result<std::optional<uint64_t>> find_unwritten_offset(const FileInfo& file);

}  // namespace rangesort::storage
