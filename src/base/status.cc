#include "base/status.h"

#include <absl/strings/cord.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace rangesort {
namespace {

constexpr char kPathPayload[] = "rangesort/path";
constexpr char kErrorNumberPayload[] = "rangesort/errno";

StatusCode get_status_code(int error_number) {
  switch (error_number) {
    case ENOENT:
      return StatusCode::kNotFound;
    case EEXIST:
    case ENOTEMPTY:
      return StatusCode::kAlreadyExists;
    case EACCES:
    case EPERM:
    case EROFS:
      return StatusCode::kPermissionDenied;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return StatusCode::kResourceExhausted;
    case EINTR:  // FUSE and CIFS return it after a pause of the process.
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case ESTALE:
    case ETIMEDOUT:
      return StatusCode::kUnavailable;
    default:
      return StatusCode::kInternal;
  }
}

}  // namespace

Status make_errno_error(int error_number, std::string_view operation, std::string_view path) {
  const char* name = strerrorname_np(error_number);
  Status status =
      make_error(get_status_code(error_number), "{} failed: path={}: {} ({})", operation, path,
                 std::strerror(error_number), name != nullptr ? name : "unknown errno");
  status.SetPayload(kErrorNumberPayload, absl::Cord(std::to_string(error_number)));
  return attach_path(std::move(status), path);
}

bool has_error_number(const Status& status, int error_number) {
  const auto payload = status.GetPayload(kErrorNumberPayload);
  return payload && *payload == std::to_string(error_number);
}

Status attach_path(Status status, std::string_view path) {
  status.SetPayload(kPathPayload, absl::Cord(std::string(path)));
  return status;
}

std::string get_attached_path(const Status& status) {
  return std::string(status.GetPayload(kPathPayload).value_or(absl::Cord()));
}

void exit_for_shortage(std::string_view message) {
  constexpr int kUnknownOutcomeStatus = 3;
  std::fputs(fmt::format("error: {}\n", message).c_str(), stderr);
  std::_Exit(kUnknownOutcomeStatus);
}

void abort_on_failed_check(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace rangesort
