// File system operations shared by the parts of PosixStorage.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "storage/storage.h"

namespace rangesort::storage {

// As stat(2), or lstat(2) with AT_SYMLINK_NOFOLLOW in `flags`, but past the caches of a network
// file system. Sets only the mode, link count, size, times, device and inode.
int stat_uncached(const std::string& path, struct stat& attributes, int flags = 0);

FileInfo make_file_info(std::string path, const struct stat& attributes);

Result<FileInfo> read_file_info(const std::string& path);
Result<FileInfo> read_file_info(const FileDescriptor& file, const std::string& path);

// Returns the file at `path` if it is the open `file`, and was not written since `earlier`. Every
// file system gives a file one inode number for as long as it is open.
Result<std::optional<FileInfo>> find_unchanged_file(const FileDescriptor& file,
                                                    const FileInfo& earlier,
                                                    const std::string& path);

// Returns the names in a directory, or none if it is absent or is not a directory.
Result<std::vector<std::string>> read_directory(const std::string& path);

// Creates `path`, which must not exist, and makes its content (not its name) durable.
Status write_new_file(const std::string& path, std::string_view content, mode_t mode = 0666);

// Calls link(2). On NFS, kAlreadyExists may be the effect of this call's own retransmission.
Status link_file(const std::string& source_path, const std::string& target_path);

}  // namespace rangesort::storage
