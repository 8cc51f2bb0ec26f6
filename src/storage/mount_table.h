// The mounts that this process sees.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace rangesort::storage {

struct Mount {
  bool operator==(const Mount&) const = default;

  std::string type;
  std::string source;  // A device, a server or, for some overlays, a directory.
  std::string root;    // The directory of the file system that is mounted: "/" unless it is bound.
  uint32_t layer_count = 1;  // The number of file systems that are stacked at the mount point.
};

struct MountTable {
  // Returns the innermost mount point that is the normalized `path` or an ancestor of it.
  std::string find_mount_point(std::string_view path) const;

  // By mount point, the topmost mount. Automount triggers and covered mounts are left out.
  std::map<std::string, Mount, std::less<>> mounts;
};

// Returns the current table, which is the same object until a mount changes, and then costs one
// system call. It is empty without /proc. Thread-safe.
Result<std::shared_ptr<const MountTable>> read_mount_table();

// Returns whether a write to the file at `path` can leave its version unchanged long after its last
// change time. `path` may have symbolic links. Thread-safe.
bool may_change_without_version(const std::string& path);

// Makes the next read_mount_table notice a renamed directory above a mount, which the kernel does
// not report. Thread-safe.
void expire_mount_table();

}  // namespace rangesort::storage
