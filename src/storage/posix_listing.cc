#include "storage/posix_listing.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <set>

#include "base/parallel.h"
#include "storage/posix_files.h"
#include "storage/posix_storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

using Type = DirectoryEntry::Type;

// A directory that loses an entry during each of this many reads has no consistent listing.
constexpr int kMaxDirectoryReadCount = 16;
// Starting a thread costs about as much as this many calls of lstat on a local disk.
constexpr size_t kMinEntriesPerThread = 64;

bool is_hidden(std::string_view name) { return name.starts_with('.') || name.starts_with('_'); }

class DirectoryWalker {
 public:
  Result<std::vector<FileInfo>> list_files(const std::string& path) {
    const DirectoryEntry root = inspect_path(path);
    if (root.type == Type::kUnknown && !absl::IsNotFound(root.error)) return root.error;
    if (root.type == Type::kDirectory) RS_RETURN_IF_ERROR(visit_directory(path, root.identity));
    std::ranges::sort(files_, {}, &FileInfo::url);
    return std::move(files_);
  }

 private:
  Status visit_directory(const std::string& path, const FileIdentity& identity) {
    if (!ancestors_.insert(identity).second) return {};
    Status status = visit_entries(path);
    ancestors_.erase(identity);
    return status;
  }

  Status visit_entries(const std::string& path) {
    RS_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                        read_directory_entries(path, [](const std::string&) { return true; }));
    for (DirectoryEntry& entry : entries) {
      if (entry.type == Type::kDirectory) {
        entry.error = visit_directory(entry.file.url, entry.identity);
      }
      if (!entry.error.ok() && !is_hidden(get_base_name(entry.file.url))) return entry.error;
      if (entry.type == Type::kFile) files_.push_back(std::move(entry.file));
    }
    return {};
  }

  std::vector<FileInfo> files_;
  std::set<FileIdentity> ancestors_;
};

}  // namespace

DirectoryEntry inspect_path(std::string path) {
  struct stat attributes {};
  Status error;
  if (stat_uncached(path, attributes, AT_SYMLINK_NOFOLLOW) != 0) {
    error = make_errno_error(errno == ENOTDIR ? ENOENT : errno, "stat", path);
  } else if (S_ISLNK(attributes.st_mode) && stat_uncached(path, attributes) != 0) {
    error = errno == ENOENT || errno == ELOOP || errno == ENOTDIR
                ? make_storage_error(StatusCode::kInvalidArgument, path, "broken symbolic link")
                : make_errno_error(errno, "stat", path);
  }
  if (!error.ok()) return {.file = {.url = std::move(path)}, .error = std::move(error)};
  const FileIdentity identity(attributes.st_dev, attributes.st_ino);
  if (S_ISREG(attributes.st_mode)) {
    return {Type::kFile, make_file_info(std::move(path), attributes), identity};
  }
  if (S_ISDIR(attributes.st_mode)) {
    const Result<std::string> real_path = normalize_url(path);
    if (!real_path.ok()) return {.file = {.url = std::move(path)}, .error = real_path.status()};
    return {Type::kDirectory,
            {.url = std::move(path)},
            {attributes.st_dev, XXH3_64bits(real_path->data(), real_path->size())}};
  }
  error = make_storage_error(StatusCode::kInvalidArgument, path, "not a regular file");
  return {Type::kSpecial, {.url = std::move(path)}, identity, std::move(error)};
}

Result<std::vector<DirectoryEntry>> read_directory_entries(
    const std::string& path, const std::function<bool(const std::string& name)>& is_selected) {
  std::vector<DirectoryEntry> entries;
  absl::flat_hash_set<std::string> visited_names;
  // An entry that vanishes may have been renamed or superseded, so the directory is read again.
  for (int read_count = 0; read_count < kMaxDirectoryReadCount; ++read_count) {
    RS_ASSIGN_OR_RETURN(std::vector<std::string> names, read_directory(path));
    std::erase_if(names, [&](const std::string& name) {
      return !visited_names.insert(name).second || !is_selected(name);
    });
    const size_t first_index = entries.size();
    entries.resize(first_index + names.size());
    // One call at a time would dominate a job on small files.
    const size_t thread_count = std::min(names.size() / kMinEntriesPerThread, kStorageConcurrency);
    RS_RETURN_IF_ERROR(run_in_parallel(names.size(), thread_count, [&](size_t index, size_t) {
      entries[first_index + index] = inspect_path(join_url(path, names[index]));
      return absl::OkStatus();
    }));
    bool is_complete = true;
    std::erase_if(entries, [&](const DirectoryEntry& entry) {
      if (!absl::IsNotFound(entry.error)) return false;
      const std::string name = get_base_name(entry.file.url);
      visited_names.erase(name);
      is_complete = is_complete && is_hidden(name);
      return true;
    });
    if (is_complete) return entries;
  }
  return make_storage_error(StatusCode::kUnavailable, path,
                            "entries were deleted during each of read_count={} listings",
                            kMaxDirectoryReadCount);
}

Result<std::vector<FileInfo>> PosixStorage::list_files(const std::string& directory_url) {
  return DirectoryWalker().list_files(directory_url);
}

}  // namespace rangesort::storage
