// Error values. Operating errors are returned as Status; programmer errors abort.
//
// Codes with a fixed meaning:
//   kInvalidArgument     invalid usage or input, found before any work (exit status 2)
//   kUnavailable         transient; the operation may or may not have been applied
//   kFailedPrecondition  a file no longer has its pinned version
//   kResourceExhausted   no space or quota left
//   kDataLoss            a checksum, length or format check failed
//   kCancelled           the caller requested a stop
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

namespace rangesort {

using Status = absl::Status;
using StatusCode = absl::StatusCode;
template <typename T>
using Result = absl::StatusOr<T>;

template <typename... Args>
Status make_error(StatusCode code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// Returns "OPERATION failed: path=PATH: DESCRIPTION (ENAME)" with `path` attached.
Status make_errno_error(int error_number, std::string_view operation, std::string_view path);

// Returns whether make_errno_error made `status` from `error_number`.
bool has_error_number(const Status& status, int error_number);

// Records the file or URL that `status` concerns; it becomes `error.path` in a job's status.
Status attach_path(Status status, std::string_view path);

template <typename... Args>
Status make_path_error(StatusCode code, std::string_view path, fmt::format_string<Args...> format,
                       Args&&... args) {
  return attach_path(make_error(code, format, std::forward<Args>(args)...), path);
}

// Returns the path given to attach_path, or an empty string.
std::string get_attached_path(const Status& status);

inline Status change_error_code(const Status& error, StatusCode code) {
  return attach_path({code, error.message()}, get_attached_path(error));
}

// Returns `status` if it is kUnavailable, and otherwise OK.
inline Status keep_outage(const Status& status) {
  return absl::IsUnavailable(status) ? status : Status();
}

inline std::string get_message(const Status& status) { return std::string(status.message()); }

// Prints `message` and ends the process with exit status 3, which is as safe as a crash. For
// resources that it cannot continue without.
[[noreturn]] void exit_for_shortage(std::string_view message);

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace rangesort

// Aborts if `condition` is false, in every build type.
#define RS_CHECK(condition) \
  ((condition) ? void(0) : ::rangesort::abort_on_failed_check(#condition, __FILE__, __LINE__))

#define RS_RETURN_IF_ERROR(expression)                                                   \
  do {                                                                                   \
    if (::rangesort::Status rs_status = (expression); !rs_status.ok()) return rs_status; \
  } while (false)

#define RS_CONCATENATE_EXPANDED(left, right) left##right
#define RS_CONCATENATE(left, right) RS_CONCATENATE_EXPANDED(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define RS_ASSIGN_OR_RETURN(target, expression)             \
  auto RS_CONCATENATE(rs_result_, __LINE__) = (expression); \
  if (!RS_CONCATENATE(rs_result_, __LINE__).ok())           \
    return RS_CONCATENATE(rs_result_, __LINE__).status();   \
  target = *std::move(RS_CONCATENATE(rs_result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
