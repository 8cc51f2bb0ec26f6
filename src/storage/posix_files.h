// File system operations shared by the parts of PosixStorage.
#pragma once

#include <sys/stat.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "storage/storage.h"

namespace rangesort::storage {

// As stat(2), or lstat(2) with AT_SYMLINK_NOFOLLOW in `flags`, but past the caches of a network
// file system. Sets only the mode, size, times, device and inode.
int stat_uncached(const std::string& path, struct stat& attributes, int flags = 0);
int stat_uncached(const FileDescriptor& file, struct stat& attributes);

FileInfo make_file_info(std::string path, const struct stat& attributes);

// Calls stat(2).
Result<FileInfo> read_file_info(const std::string& path);

// Returns the names in a directory, or none if it is absent or is not a directory.
Result<std::vector<std::string>> read_directory(const std::string& path);

// Creates `path`, which must not exist, and makes its content (not its name) durable.
Status write_new_file(const std::string& path, std::string_view content);

// Calls link(2), and tolerates the error that NFS reports for a retransmitted, applied request.
Status link_file(const std::string& source_path, const std::string& target_path);

}  // namespace rangesort::storage
