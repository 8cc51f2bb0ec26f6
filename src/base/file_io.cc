#include "base/file_io.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

namespace rangesort {

Result<FileDescriptor> open_file(const std::string& path, int flags, mode_t mode) {
  FileDescriptor file(TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, mode)));
  if (!file.is_open()) return make_errno_error(errno, "open", path);
  return file;
}

Status read_fully(int descriptor, std::span<std::byte> buffer, uint64_t offset,
                  std::string_view path) {
  while (!buffer.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pread(descriptor, buffer.data(), buffer.size(), offset));
    if (count < 0) return make_errno_error(errno, "read", path);
    if (count == 0) {
      return make_path_error(StatusCode::kDataLoss, path,
                             "path={}: end of file at offset={}, missing_bytes={}", path, offset,
                             buffer.size());
    }
    buffer = buffer.subspan(count);
    offset += count;
  }
  return {};
}

Status write_fully(int descriptor, std::span<const std::byte> data, uint64_t offset,
                   std::string_view path) {
  while (!data.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pwrite(descriptor, data.data(), data.size(), offset));
    if (count < 0) return make_errno_error(errno, "write", path);
    data = data.subspan(count);
    offset += count;
  }
  return {};
}

Status close_written_file(FileDescriptor file, bool make_durable, std::string_view path) {
  if (make_durable && ::fsync(file.get()) != 0) return make_errno_error(errno, "fsync", path);
  if (::close(file.release()) != 0) return make_errno_error(errno, "close", path);
  return {};
}

Status sync_directory(const std::string& path) {
  RS_ASSIGN_OR_RETURN(const FileDescriptor directory, open_file(path, O_RDONLY | O_DIRECTORY));
  if (::fsync(directory.get()) != 0) return make_errno_error(errno, "fsync", path);
  return {};
}

}  // namespace rangesort
