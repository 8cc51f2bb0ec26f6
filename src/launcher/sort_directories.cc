#include "launcher/sort_directories.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "base/parallel.h"
#include "base/path_owners.h"
#include "base/random_id.h"
#include "launcher/local_cluster.h"
#include "storage/posix_files.h"
#include "storage/url.h"

namespace rangesort::launcher {
namespace {

namespace fs = std::filesystem;

constexpr size_t kDeleteThreadCount = 32;

std::string format_hash(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

// The names are predictable and the parent may be shared.
bool is_own_directory(const std::string& path) {
  std::error_code ignored;
  return fs::is_directory(fs::symlink_status(path, ignored)) && check_path_owners(path).ok();
}

Status delete_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return error ? make_errno_error(error.value(), "delete", path.native()) : Status();
}

Status delete_scratch_directory(const fs::path& path) {
  if (!is_own_directory(path)) return {};
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> names, storage::read_directory(path));
  RS_RETURN_IF_ERROR(run_in_parallel(names.size(), kDeleteThreadCount, [&](size_t index, size_t) {
    return delete_tree(path / names[index]);
  }));
  return delete_tree(path);
}

}  // namespace

std::string get_temporary_directory() {
  const char* path = std::getenv("TMPDIR");
  return path != nullptr && *path != '\0' ? path : "/var/tmp";
}

Result<SortDirectories> SortDirectories::locate(const std::string& output_url,
                                                const std::vector<std::string>& scratch_options,
                                                bool is_dry_run) {
  SortDirectories directories;
  directories.name_ =
      fmt::format(".rangesort-{}-{}", is_dry_run ? "dry-run" : "sort", format_hash(output_url));
  std::string parent = storage::get_parent_url(output_url);
  if (is_s3_url(output_url)) {
    RS_ASSIGN_OR_RETURN(parent, resolve_directory_option("TMPDIR", get_temporary_directory()));
  }
  directories.work_directory_ = storage::join_url(parent, directories.name_);
  for (const std::string& option : scratch_options) {
    RS_ASSIGN_OR_RETURN(const std::string path, resolve_directory_option("--scratch", option));
    if (path == output_url || storage::is_below_url(path, output_url)) {
      return make_error(StatusCode::kInvalidArgument, "--scratch {} is inside --output {}", path,
                        output_url);
    }
    directories.scratch_directories_.push_back(
        storage::join_url(path, directories.get_scratch_name()));
  }
  return directories;
}

Status SortDirectories::create_and_lock() {
  RS_RETURN_IF_ERROR(create_private_directory(work_directory_));
  RS_ASSIGN_OR_RETURN(lock_, lock_cluster_directory(work_directory_));
  RS_ASSIGN_OR_RETURN(
      const std::vector<std::string> state_names,
      storage::read_directory(storage::join_url(work_directory_, kStateDirectoryName)));
  has_earlier_state_ = !state_names.empty();
  for (const std::string& path : scratch_directories_) {
    // The link lets a later run with another --scratch delete this directory.
    const std::string link_path =
        storage::join_url(work_directory_, "scratch-" + format_hash(path));
    if (::symlink(path.c_str(), link_path.c_str()) != 0 && errno != EEXIST) {
      return make_errno_error(errno, "symlink", link_path);
    }
    RS_RETURN_IF_ERROR(create_private_directory(path));
  }
  return {};
}

Status SortDirectories::delete_all() {
  if (!lock_.is_open()) return {};
  // A partly deleted state log would be reported as corrupt, so it is first renamed.
  const std::string state_path = storage::join_url(work_directory_, kStateDirectoryName);
  const std::string discarded_path = state_path + "-" + generate_random_id();
  if (std::rename(state_path.c_str(), discarded_path.c_str()) != 0 && errno != ENOENT) {
    return make_errno_error(errno, "rename", state_path);
  }
  RS_RETURN_IF_ERROR(
      delete_scratch_directory(storage::join_url(work_directory_, kScratchDirectoryName)));
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      storage::read_directory(work_directory_));
  for (const std::string& name : names) {
    const fs::path entry = storage::join_url(work_directory_, name);
    std::error_code ignored;
    const fs::path target = fs::read_symlink(entry, ignored);
    if (target.filename() == get_scratch_name())
      RS_RETURN_IF_ERROR(delete_scratch_directory(target));
    if (entry.filename() != kLockFileName) RS_RETURN_IF_ERROR(delete_tree(entry));
  }
  // From here on another `sort` may use the directory, in which case rmdir fails.
  RS_RETURN_IF_ERROR(delete_tree(storage::join_url(work_directory_, kLockFileName)));
  lock_ = FileDescriptor();
  ::rmdir(work_directory_.c_str());
  std::ranges::sort(created_parents_, std::greater());
  for (const std::string& path : created_parents_) ::rmdir(path.c_str());
  return {};
}

Status SortDirectories::create_private_directory(const std::string& path) {
  for (std::string parent = storage::get_parent_url(path); ::access(parent.c_str(), F_OK) != 0;
       parent = storage::get_parent_url(parent)) {
    created_parents_.push_back(parent);
  }
  RS_RETURN_IF_ERROR(create_local_directory(storage::get_parent_url(path)));
  if (::mkdir(path.c_str(), S_IRWXU) == 0) return {};
  if (errno != EEXIST)
    return change_error_code(make_errno_error(errno, "mkdir", path), StatusCode::kInvalidArgument);
  if (is_own_directory(path)) return {};
  return make_error(StatusCode::kInvalidArgument, "path={} is not a directory of uid={}", path,
                    ::geteuid());
}

}  // namespace rangesort::launcher
