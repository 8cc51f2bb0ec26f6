// A mount that was absent at every start has left no record, but the host may be configured for it.
#pragma once

#include <string>

#include "base/status.h"
#include "storage/mount_table.h"

namespace rangesort::storage {

// Returns kUnavailable if /etc/fstab has an absent mount at or above the normalized `path`, whose
// mount point holds no file. Entries with `noauto` do not count. Thread-safe.
Status check_configured_mounts(const std::string& path, const MountTable& table);

}  // namespace rangesort::storage
