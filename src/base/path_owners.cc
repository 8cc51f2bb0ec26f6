#include "base/path_owners.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "base/file_descriptor.h"

namespace rangesort {

bool is_owner_of_new_files(uid_t user_id, const std::string& directory_path) {
  if (user_id == ::geteuid()) return true;
  std::string path = directory_path + "/.rangesort-probe-XXXXXX";
  const FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC));
  if (!file.is_open()) return false;
  struct stat attributes {};
  const bool is_owner = ::fstat(file.get(), &attributes) == 0 && attributes.st_uid == user_id;
  ::unlink(path.c_str());
  return is_owner;
}

namespace {

Status check_components(std::filesystem::path path) {
  for (; path.has_relative_path(); path = path.parent_path()) {
    struct stat parent {};
    struct stat entry {};
    if (::stat(path.parent_path().c_str(), &parent) != 0 || (parent.st_mode & S_ISVTX) == 0 ||
        ::lstat(path.c_str(), &entry) != 0 || entry.st_uid == 0 || entry.st_uid == parent.st_uid ||
        entry.st_dev != parent.st_dev || is_owner_of_new_files(entry.st_uid, path.parent_path())) {
      continue;
    }
    return make_error(StatusCode::kInvalidArgument,
                      "path={} is in a shared directory and belongs to uid={}, not to uid={}: "
                      "choose another directory, or change its owner",
                      path.native(), entry.st_uid, ::geteuid());
  }
  return {};
}

}  // namespace

Status check_path_owners(const std::string& path) {
  RS_RETURN_IF_ERROR(check_components(path));
  std::error_code ignored;
  return check_components(std::filesystem::weakly_canonical(path, ignored));
}

}  // namespace rangesort
