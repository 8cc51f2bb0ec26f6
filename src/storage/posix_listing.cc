#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cerrno>
#include <set>
#include <utility>

#include "base/parallel.h"
#include "storage/posix_files.h"
#include "storage/posix_storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

constexpr int kMaxDirectoryReadCount = 16;
constexpr size_t kMinEntriesPerThread = 64;

bool is_hidden(std::string_view name) { return name.starts_with('.') || name.starts_with('_'); }

// Returns the result of lstat for each name. One call at a time would dominate a job on small
// files.
std::vector<Result<struct stat>> read_link_attributes(const std::string& directory_path,
                                                      const std::vector<std::string>& names) {
  std::vector<Result<struct stat>> results(names.size());
  const auto read_attributes = [&](size_t index, size_t) {
    const std::string path = join_url(directory_path, names[index]);
    if (::lstat(path.c_str(), &results[index].emplace()) != 0) {
      results[index] = make_errno_error(errno, "stat", path);
    }
    return absl::OkStatus();
  };
  const size_t thread_count = std::min(names.size() / kMinEntriesPerThread, kStorageConcurrency);
  run_in_parallel(names.size(), thread_count, read_attributes).IgnoreError();
  return results;
}

class DirectoryWalker {
 public:
  Result<std::vector<FileInfo>> list_files(const std::string& path) {
    struct stat attributes {};
    if (::stat(path.c_str(), &attributes) == 0) {
      RS_RETURN_IF_ERROR(visit_directory(path, attributes, /*is_linked=*/false));
    } else if (errno != ENOENT && errno != ENOTDIR) {
      return make_errno_error(errno, "stat", path);
    }
    std::ranges::sort(files_, {}, &FileInfo::url);
    return std::move(files_);
  }

 private:
  Status visit_directory(const std::string& path, const struct stat& attributes, bool is_linked) {
    const std::pair identity(attributes.st_dev, attributes.st_ino);
    if (!ancestors_.insert(identity).second) return {};
    Status status = visit_entries(path, is_linked);
    ancestors_.erase(identity);
    return status;
  }

  // An entry that vanishes may have been renamed or superseded, so the directory is read again.
  Status visit_entries(const std::string& path, bool is_linked) {
    absl::flat_hash_set<std::string> visited_names;
    for (int read_count = 0; read_count < kMaxDirectoryReadCount; ++read_count) {
      RS_ASSIGN_OR_RETURN(std::vector<std::string> names, read_directory(path));
      std::erase_if(names, [&](const auto& name) { return !visited_names.insert(name).second; });
      const auto attributes = read_link_attributes(path, names);
      bool is_complete = true;
      for (size_t index = 0; index < names.size(); ++index) {
        const std::string& name = names[index];
        Status status = attributes[index].status();
        if (status.ok()) status = visit_entry(join_url(path, name), *attributes[index], is_linked);
        if (status.ok() || is_hidden(name)) continue;
        if (!absl::IsNotFound(status)) return status;
        visited_names.erase(name);
        is_complete = false;
      }
      if (is_complete) return {};
    }
    return make_storage_error(StatusCode::kUnavailable, path,
                              "entries were deleted during each of read_count={} listings",
                              kMaxDirectoryReadCount);
  }

  Status visit_entry(const std::string& path, struct stat attributes, bool is_linked) {
    if (S_ISLNK(attributes.st_mode)) {
      is_linked = true;
      if (::stat(path.c_str(), &attributes) != 0) {
        if (errno != ENOENT && errno != ELOOP) return make_errno_error(errno, "stat", path);
        return make_storage_error(StatusCode::kInvalidArgument, path, "broken symbolic link");
      }
    }
    if (S_ISDIR(attributes.st_mode)) return visit_directory(path, attributes, is_linked);
    if (!S_ISREG(attributes.st_mode)) {
      return make_storage_error(StatusCode::kInvalidArgument, path, "not a regular file");
    }
    files_.push_back(make_file_info(path, attributes));
    if (is_linked) {
      RS_ASSIGN_OR_RETURN(files_.back().resolved_url, normalize_url(path));
    }
    return {};
  }

  std::vector<FileInfo> files_;
  std::set<std::pair<dev_t, ino_t>> ancestors_;
};

}  // namespace

Result<std::vector<FileInfo>> PosixStorage::list_files(const std::string& directory_url) {
  return DirectoryWalker().list_files(directory_url);
}

}  // namespace rangesort::storage
