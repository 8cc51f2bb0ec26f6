#include "storage/posix_files.h"

#include <dirent.h>
#include <fcntl.h>

#include <cerrno>
#include <filesystem>
#include <memory>

#include "base/file_io.h"
#include "base/file_version.h"

namespace rangesort::storage {

FileInfo make_file_info(std::string path, const struct stat& attributes) {
  return {std::move(path), static_cast<uint64_t>(attributes.st_size),
          fmt::format("{}.{:09}{}{}", attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec,
                      kVersionSeparator, attributes.st_ino)};
}

Result<FileInfo> read_file_info(const std::string& path) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) != 0) return make_errno_error(errno, "stat", path);
  return make_file_info(path, attributes);
}

Result<std::vector<std::string>> read_directory(const std::string& path) {
  std::vector<std::string> names;
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(path.c_str()), ::closedir);
  if (directory == nullptr) {
    if (errno == ENOENT || errno == ENOTDIR) return names;
    return make_errno_error(errno, "opendir", path);
  }
  while (true) {
    errno = 0;
    const dirent* entry = ::readdir(directory.get());
    if (entry == nullptr && errno != 0) return make_errno_error(errno, "readdir", path);
    if (entry == nullptr) return names;
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
}

Status write_new_file(const std::string& path, std::string_view content) {
  RS_ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL));
  RS_RETURN_IF_ERROR(write_fully(file.get(), std::as_bytes(std::span(content)), 0, path));
  return close_written_file(std::move(file), /*make_durable=*/true, path);
}

Status link_file(const std::string& source_path, const std::string& target_path) {
  if (::link(source_path.c_str(), target_path.c_str()) == 0) return {};
  const int error_number = errno;
  std::error_code ignored;
  if (std::filesystem::equivalent(source_path, target_path, ignored)) return {};
  if (error_number == EPERM || error_number == EOPNOTSUPP || error_number == ENOSYS) {
    return attach_path(make_error(StatusCode::kInvalidArgument,
                                  "{}; outputs and state need a file system with hard links",
                                  get_message(make_errno_error(error_number, "link", target_path))),
                       target_path);
  }
  return make_errno_error(error_number, "link", error_number == ENOENT ? source_path : target_path);
}

}  // namespace rangesort::storage
