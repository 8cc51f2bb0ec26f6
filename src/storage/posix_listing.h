// Reads one POSIX directory, for callers that decide themselves which subdirectories to enter.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "storage/storage.h"

namespace rangesort::storage {

// Device and inode number. A directory has a hash of its real path instead of the latter, which
// repeats where one mount shows several file systems or subvolumes.
using FileIdentity = std::pair<dev_t, ino_t>;

// A path and what it leads to, with symbolic links followed.
struct DirectoryEntry {
  enum class Type : uint8_t {
    kFile,
    kDirectory,
    kSpecial,  // Such as a FIFO or a device.
    kUnknown,  // A broken symbolic link, or a path whose attributes cannot be read.
  };
  Type type = Type::kUnknown;
  FileInfo file;  // Only `url` is set unless the type is kFile.
  FileIdentity identity;
  Status error;  // Set for kSpecial and kUnknown; kNotFound if nothing has that path.
};

DirectoryEntry inspect_path(std::string path);

// Returns the entries whose names `is_selected`, in no particular order, or none if `path` is
// absent or is no directory. Reads the attributes of no other entry. An absent mount is never
// empty: it gives kUnavailable, as the result or as the error of its entry.
Result<std::vector<DirectoryEntry>> read_directory_entries(
    const std::string& path, const std::function<bool(const std::string& name)>& is_selected);

}  // namespace rangesort::storage
