#include "rpc/cluster_secret.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "base/file_descriptor.h"
#include "base/random_id.h"
#include "rpc/tls_context.h"

namespace rangesort {
namespace {

constexpr size_t kMinSecretBytes = 16;
constexpr size_t kMaxSecretBytes = 1 << 20;

std::string get_environment_value(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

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
std::string get_default_secret_path() {
  const std::string home = get_environment_value("HOME");
  struct stat attributes {};
  if (::stat(home.c_str(), &attributes) == 0 && attributes.st_uid == ::geteuid() &&
      ::access(home.c_str(), W_OK) == 0) {
    return home + "/.config/rangesort/secret";
  }
  return fmt::format("/tmp/rangesort-secret-{}", ::geteuid());
}

}  // namespace

Result<ClusterSecret> ClusterSecret::load(const std::string& path) {
  std::string file_path = path.empty() ? get_environment_value("RANGESORT_SECRET_FILE") : path;
  const bool is_default = file_path.empty();
  if (is_default) file_path = get_default_secret_path();
  Result<std::string> content = read_secret_file(file_path, is_default);
  if (is_default && absl::IsNotFound(content.status())) {
    const Status created = create_secret_file(file_path);
    content = created.ok() ? read_secret_file(file_path, is_default) : created;
  }
  if (!content.ok()) {
    return make_error(StatusCode::kInvalidArgument, "secret file: {}",
                      get_message(content.status()));
  }
  Result<ClusterSecret> secret = create(*content);
  if (!secret.ok()) {
    return make_error(StatusCode::kInvalidArgument, "secret file: path={}: {}", file_path,
                      get_message(secret.status()));
  }
  secret->is_default_ = is_default;
  return secret;
}

Result<ClusterSecret> ClusterSecret::create(std::string_view content) {
  if (content.size() < kMinSecretBytes) {
    return make_error(StatusCode::kInvalidArgument, "size_bytes={} is below the minimum of {}",
                      content.size(), kMinSecretBytes);
  }
  // Copies of one text secret often differ in their final line ending.
  if (content.ends_with('\n')) content.remove_suffix(content.ends_with("\r\n") ? 2 : 1);
  ClusterSecret secret;
  secret.tls_context_ = std::make_shared<TlsContext>(content);
  return secret;
}

Status ClusterSecret::check_address(const Address& address) const {
  if (!is_default_ || is_loopback_address(address)) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "address={} is not a loopback address, so it requires --secret-file or "
                    "RANGESORT_SECRET_FILE",
                    format_address(address));
}

}  // namespace rangesort
