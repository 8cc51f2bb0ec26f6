#include "storage/run_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/parallel.h"
#include "storage/storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {

Status check_run_storage(const std::string& url) {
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
  if (::mkdir(url.c_str(), S_IRWXU) == 0 || errno == EEXIST) return {};
  return make_errno_error(errno, "mkdir", url);
}

Status delete_run_directory(const std::string& url) {
  RS_ASSIGN_OR_RETURN(Storage* const storage, get_storage(url));
  const Result<std::vector<FileInfo>> files = storage->list_files(url);
  if (!files.ok()) return ignore_not_found(files.status());
  RS_RETURN_IF_ERROR(run_in_parallel(files->size(), kStorageConcurrency, [&](size_t index, size_t) {
    return storage->delete_file((*files)[index].url);
  }));
  if (is_s3_url(url) || ::rmdir(url.c_str()) == 0 || errno == ENOENT || errno == ENOTDIR) return {};
  // An aborted writer may have added a part since the listing.
  const bool is_transient = errno == ENOTEMPTY;
  const Status error = make_errno_error(errno, "rmdir", url);
  return is_transient ? change_error_code(error, StatusCode::kUnavailable) : error;
}

}  // namespace rangesort::storage
