#include "storage/run_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/file_descriptor.h"
#include "base/parallel.h"
#include "base/path_owners.h"
#include "storage/expected_mounts.h"
#include "storage/io_error_classifier.h"
#include "storage/posix_files.h"
#include "storage/storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

// The name is predictable. Returns kPermissionDenied if it is a link or another user's entry.
Result<FileDescriptor> open_run_directory(const std::string& path) {
  FileDescriptor directory(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat attributes {};
  if (!directory.is_open() || ::fstat(directory.get(), &attributes) != 0) {
    return make_errno_error(errno, "open", path);
  }
  if (S_ISDIR(attributes.st_mode) &&
      is_owner_of_new_files(attributes.st_uid, get_parent_url(path))) {
    return directory;
  }
  return make_storage_error(StatusCode::kPermissionDenied, path,
                            "is no directory of uid={}, but an entry of uid={}: remove it",
                            ::geteuid(), attributes.st_uid);
}

Status delete_local_directory(const std::string& path) {
  RS_RETURN_IF_ERROR(trigger_and_check_mount(path));
  const Result<FileDescriptor> directory = open_run_directory(path);
  if (absl::IsPermissionDenied(directory.status())) return {};  // No run was written there.
  if (has_error_number(directory.status(), ENOTDIR)) return {};
  if (!directory.ok()) return ignore_not_found(directory.status());
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> names, read_directory(path));
  // Relative to the descriptor, so that no link can lead a deletion elsewhere.
  const auto delete_entry = [&](size_t index, size_t) -> Status {
    if (::unlinkat(directory->get(), names[index].c_str(), 0) == 0 || errno == ENOENT) return {};
    return make_errno_error(errno, "unlink", join_url(path, names[index]));
  };
  RS_RETURN_IF_ERROR(run_in_parallel(names.size(), kStorageConcurrency, delete_entry));
  if (::rmdir(path.c_str()) == 0 || errno == ENOENT) return {};
  // An aborted writer may have added a part since the listing.
  const bool is_transient = errno == ENOTEMPTY;
  const Status error = make_errno_error(errno, "rmdir", path);
  return is_transient ? change_error_code(error, StatusCode::kUnavailable) : error;
}

}  // namespace

Status check_run_storage(const std::string& url) {
  if (!is_s3_url(url)) RS_RETURN_IF_ERROR(check_path_owners(url));
  RS_ASSIGN_OR_RETURN(Storage* const storage, get_storage(url));
  const Status status = is_s3_url(url) ? storage->list_keys({join_url(url, "_runs-"), true, 1},
                                                            [](const FileInfo&) { return false; })
                                       : storage->prepare_directory(url);
  return absl::IsInvalidArgument(status) || absl::IsPermissionDenied(status) ? status : Status();
}

Status create_run_directory(const std::string& url) {
  if (is_s3_url(url)) return {};
  RS_ASSIGN_OR_RETURN(Storage* const storage, get_storage(url));
  RS_RETURN_IF_ERROR(storage->prepare_directory(get_parent_url(url)));
  if (::mkdir(url.c_str(), S_IRWXU) == 0) return {};
  return errno == EEXIST ? open_run_directory(url).status() : make_errno_error(errno, "mkdir", url);
}

Status delete_run_directory(const std::string& url) {
  if (!is_s3_url(url)) return classify_io_status({"unlink", url}, delete_local_directory(url));
  RS_ASSIGN_OR_RETURN(Storage* const storage, get_storage(url));
  const Result<std::vector<FileInfo>> files = storage->list_files(url);
  if (!files.ok()) return ignore_not_found(files.status());
  std::vector<std::string> urls;
  urls.reserve(files->size());
  for (const FileInfo& file : *files) urls.push_back(file.url);
  return storage->delete_files(urls);
}

}  // namespace rangesort::storage
