// The mounts that this process sees.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace rangesort::storage {

struct MountTable {
  // Returns the innermost mount point that is the normalized `path` or an ancestor of it.
  std::string find_mount_point(std::string_view path) const;

  // By mount point, the type of its topmost file system. Automount triggers are left out.
  std::map<std::string, std::string, std::less<>> types;
};

// Returns the current table, which is the same object until a mount changes, and then costs one
// system call. It is empty without /proc. Thread-safe.
Result<std::shared_ptr<const MountTable>> read_mount_table();

}  // namespace rangesort::storage
