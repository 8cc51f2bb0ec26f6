#include "net/secret_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "base/file_descriptor.h"
#include "base/random_id.h"

namespace rangesort::net {
namespace {

constexpr size_t kMaxSecretBytes = 1 << 20;

Result<std::string> read_secret_file(const std::string& path, bool must_be_private) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes {};
  if (!file.is_open() || ::fstat(file.get(), &attributes) != 0) {
    return make_errno_error(errno, "open", path);
  }
  if (must_be_private && (attributes.st_uid != ::geteuid() || (attributes.st_mode & 077) != 0)) {
    return make_error(StatusCode::kPermissionDenied,
                      "path={} has uid={} and mode={:04o}; expected uid={} and mode=0600", path,
                      attributes.st_uid, attributes.st_mode & 0777, ::geteuid());
  }
  std::string content;
  while (content.size() <= kMaxSecretBytes) {
    char buffer[4096];
    const ssize_t size = ::read(file.get(), buffer, sizeof(buffer));
    if (size < 0) return make_errno_error(errno, "read", path);
    if (size == 0) return content;
    content.append(buffer, size);
  }
  return make_error(StatusCode::kInvalidArgument, "path={} exceeds the limit of {} bytes", path,
                    kMaxSecretBytes);
}

// The file appears complete or not at all, and of concurrent creators one wins.
Status create_secret_file(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) return make_errno_error(error.value(), "mkdir", path.parent_path().native());
  std::string temporary_path = path.native() + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_errno_error(errno, "create", path.native());
  const std::string content =
      generate_random_id() + generate_random_id() + generate_random_id() + generate_random_id();
  errno = ENOSPC;  // A short write sets no errno.
  const bool is_created =
      ::write(file.get(), content.data(), content.size()) == std::ssize(content) &&
      ::fsync(file.get()) == 0 &&
      (::link(temporary_path.c_str(), path.c_str()) == 0 || errno == EEXIST);
  Status status = is_created ? Status() : make_errno_error(errno, "create", path.native());
  ::unlink(temporary_path.c_str());
  return status;
}

// Service users and containers often have no home directory of their own.
std::string get_default_path(std::string_view name) {
  const char* home = std::getenv("HOME");
  struct stat attributes {};
  if (home != nullptr && ::stat(home, &attributes) == 0 && attributes.st_uid == ::geteuid() &&
      ::access(home, W_OK) == 0) {
    return fmt::format("{}/.config/rangesort/{}", home, name);
  }
  return fmt::format("/tmp/rangesort-{}-{}", name, ::geteuid());
}

}  // namespace

Result<SecretFile> load_secret_file(const std::string& path, std::string_view default_name) {
  const bool is_default = path.empty();
  const std::string file_path = is_default ? get_default_path(default_name) : path;
  Result<std::string> content = read_secret_file(file_path, is_default);
  if (is_default && absl::IsNotFound(content.status())) {
    const Status created = create_secret_file(file_path);
    content = created.ok() ? read_secret_file(file_path, is_default) : created;
  }
  if (!content.ok()) {
    return make_error(StatusCode::kInvalidArgument, "{} file: {}", default_name,
                      get_message(content.status()));
  }
  return SecretFile{file_path, *std::move(content)};
}

}  // namespace rangesort::net
