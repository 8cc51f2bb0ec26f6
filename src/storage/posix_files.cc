#include "storage/posix_files.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/sysmacros.h>

#include <cerrno>
#include <memory>

#include "base/file_io.h"
#include "base/file_version.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

// NFS would otherwise answer from attributes that are up to a minute old.
int fetch_attributes(int descriptor, const char* path, int flags, struct stat& attributes) {
  struct statx reply {};
  if (::statx(descriptor, path, flags | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &reply) != 0) {
    // Where the kernel has no statx, glibc emulates it, but refuses AT_STATX_FORCE_SYNC.
    return errno == EINVAL ? ::fstatat(descriptor, path, &attributes, flags) : -1;
  }
  attributes.st_dev = makedev(reply.stx_dev_major, reply.stx_dev_minor);
  attributes.st_ino = reply.stx_ino;
  attributes.st_mode = reply.stx_mode;
  attributes.st_nlink = reply.stx_nlink;
  attributes.st_size = reply.stx_size;
  attributes.st_mtim = {reply.stx_mtime.tv_sec, reply.stx_mtime.tv_nsec};
  attributes.st_ctim = {reply.stx_ctime.tv_sec, reply.stx_ctime.tv_nsec};
  return 0;
}

}  // namespace

int stat_uncached(const std::string& path, struct stat& attributes, int flags) {
  if (fetch_attributes(AT_FDCWD, path.c_str(), flags, attributes) == 0) return 0;
  if (errno != ENOENT || !path.starts_with('/') || path == "/") return -1;
  // NFS caches the absence of a name, and so of each ancestor, until it sees a change in the
  // attributes of the directory that would hold it.
  if (stat_uncached(get_parent_url(path), attributes) != 0) return -1;
  return fetch_attributes(AT_FDCWD, path.c_str(), flags, attributes);
}

FileInfo make_file_info(std::string path, const struct stat& attributes) {
  return {std::move(path), static_cast<uint64_t>(attributes.st_size),
          fmt::format("{1}.{2:09}{0}{3}{0}{4}.{5:09}", kVersionSeparator, attributes.st_mtim.tv_sec,
                      attributes.st_mtim.tv_nsec, attributes.st_ino, attributes.st_ctim.tv_sec,
                      attributes.st_ctim.tv_nsec),
          static_cast<uint32_t>(attributes.st_nlink)};
}

Result<FileInfo> read_file_info(const std::string& path) {
  struct stat attributes {};
  if (stat_uncached(path, attributes) != 0) return make_errno_error(errno, "stat", path);
  return make_file_info(path, attributes);
}

Result<FileInfo> read_file_info(const FileDescriptor& file, const std::string& path) {
  struct stat attributes {};
  if (fetch_attributes(file.get(), "", AT_EMPTY_PATH, attributes) != 0) {
    return make_errno_error(errno, "stat", path);
  }
  return make_file_info(path, attributes);
}

Result<std::optional<FileInfo>> find_unchanged_file(const FileDescriptor& file,
                                                    const FileInfo& earlier,
                                                    const std::string& path) {
  RS_ASSIGN_OR_RETURN(FileInfo named_file, read_file_info(path));
  RS_ASSIGN_OR_RETURN(const FileInfo opened_file, read_file_info(file, path));
  if (is_same_version(get_version_time_or_etag(earlier.version), named_file.version) &&
      is_same_version(remove_change_time(opened_file.version), named_file.version)) {
    return named_file;
  }
  return std::nullopt;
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

Status write_new_file(const std::string& path, std::string_view content, mode_t mode) {
  RS_ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL, mode));
  RS_RETURN_IF_ERROR(write_fully(file.get(), std::as_bytes(std::span(content)), 0, path));
  return close_written_file(std::move(file), /*make_durable=*/true, path);
}

Status link_file(const std::string& source_path, const std::string& target_path) {
  if (::link(source_path.c_str(), target_path.c_str()) == 0) return {};
  int error_number = errno;
  // SFTP has no code for EEXIST, so sshfs reports a lost race as EPERM.
  if (error_number == EPERM && read_file_info(target_path).ok()) error_number = EEXIST;
  if (error_number == EPERM || error_number == EOPNOTSUPP || error_number == ENOSYS) {
    return make_path_error(StatusCode::kInvalidArgument, target_path,
                           "{}; outputs and state need a file system with hard links",
                           get_message(make_errno_error(error_number, "link", target_path)));
  }
  return make_errno_error(error_number, "link", error_number == ENOENT ? source_path : target_path);
}

}  // namespace rangesort::storage
