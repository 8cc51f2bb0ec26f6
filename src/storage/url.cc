#include "storage/url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <filesystem>
#include <regex>
#include <system_error>
#include <vector>

#include "storage/storage_errors.h"

namespace rangesort::storage {
namespace {

constexpr int kMaxSymbolicLinkCount = 40;  // As in Linux.
// PATH_MAX. S3 allows less: 1,024 bytes for a key.
constexpr size_t kMaxUrlBytes = 4096;
constexpr size_t kShownUrlBytes = 100;

Status make_url_error(std::string_view url, std::string_view reason) {
  // A secret key may contain slashes, and the URL may be malformed.
  const size_t scheme_end = url.find(":/");
  const size_t user_start = url.find_first_not_of(":/", scheme_end);
  const size_t user_end = url.find_first_of(":/@", user_start);
  if (user_end == std::string_view::npos || url[user_end] != ':' ||
      url.find('@', user_end) == std::string_view::npos) {
    return make_storage_error(StatusCode::kInvalidArgument, url, "{}", reason);
  }
  return make_storage_error(
      StatusCode::kInvalidArgument,
      fmt::format("{}(redacted){}", url.substr(0, user_start), url.substr(url.rfind('@'))),
      "a URL must have no credentials; pass them in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
}

bool is_bucket_character(char character) {
  return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
}

Result<std::string> normalize_s3_url(std::string_view text, std::string location) {
  while (location.ends_with('/')) location.pop_back();
  const std::vector<std::string> components = absl::StrSplit(location, '/');
  if (components[0].empty() || !std::ranges::all_of(components[0], is_bucket_character)) {
    return make_url_error(text, "the bucket name is empty or has an invalid character");
  }
  for (const std::string& component : components) {
    if (component.empty() || component == "." || component == "..") {
      return make_url_error(text,
                            "an S3 key must not have an empty, '.' or '..' component; to sort such "
                            "objects, name a prefix above that component");
    }
  }
  return std::string(kS3Scheme) + location;
}

// Returns whether `path` is like [USER@]HOST:PATH of scp and rsync. A name that exists is
// local, and so is a time of day that follows a date, as in night-01T00:00, or an underscore.
bool names_remote_host(const std::string& path) {
  static const std::regex host(R"(([^:@]+@)?(\w[-\w.]*|\[[0-9a-fA-F:.]*:[0-9a-fA-F.]*\]):.*)");
  static const std::regex time_of_day(
      R"(([^:]*(_|\dT|\d{4}-?\d\d-?\d\d-?))?[0-2]?\d:[0-5]\d(\D.*)?)");
  const std::string name = path.substr(0, std::min<size_t>(path.find('/'), NAME_MAX));
  std::error_code error;
  return name.find(':') != std::string::npos && std::regex_match(name, host) &&
         !std::regex_match(name, time_of_day) && !std::filesystem::exists(name, error);
}

// A path library turns s3://bucket into s3:/bucket, or appends that to a directory. Other programs
// take `-` for a stream, and `host:path` for another machine. None of these is meant as a path.
Status check_local_path(const std::string& path) {
  static const std::regex remote_start(
      R"((s3[an]?|gs|hdfs|https?|file|arn)(:|//)|[a-z0-9][-a-z0-9+.@]*:([/\\]|$))",
      std::regex::icase);
  constexpr size_t kMaxHostBytes = 255;
  if (path == "-") {
    return make_url_error(path,
                          "standard input and output are not supported; write ./- for a path");
  }
  if (std::regex_search(path.substr(0, kMaxHostBytes), remote_start,
                        std::regex_constants::match_continuous) ||
      names_remote_host(path)) {
    return make_url_error(path,
                          "is a malformed URL; write s3://bucket/prefix or file:///path, or "
                          "start a relative path with ./");
  }
  const std::string lower_path = absl::AsciiStrToLower(path);
  for (const std::string_view scheme : {"/s3:/", "/s3a:/"}) {
    const size_t offset = lower_path.find(scheme);
    std::error_code error;
    if (offset != std::string::npos &&
        !std::filesystem::exists(path.substr(0, offset + scheme.size()), error)) {
      return make_url_error(path, "has a URL within a path; write s3://bucket/prefix");
    }
  }
  return {};
}

// Returns kUnavailable if `error` of readlink does not show whether `path` is a link.
Status check_readlink_error(const std::error_code& error, const std::string& path) {
  constexpr int kIoErrorNumbers[] = {EIO, EINTR, ENOTCONN, ESTALE, ETIMEDOUT};
  if (std::ranges::count(kIoErrorNumbers, error.value()) == 0) return {};
  return change_error_code(make_errno_error(error.value(), "readlink", path),
                           StatusCode::kUnavailable);
}

// Returns true only if `path` exists and is normalized. That takes one lookup, instead of one for
// each component.
bool is_real_path(const std::string& path) {
  if (!path.starts_with('/') || path.ends_with('/') || absl::StrContains(path, "//") ||
      absl::StrContains(path, "/.")) {
    return false;
  }
  const open_how options = {.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  const auto descriptor = ::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &options, sizeof options);
  if (descriptor >= 0) ::close(static_cast<int>(descriptor));
  return descriptor >= 0;
}

// Unlike weakly_canonical, also resolves links whose target is absent and links that follow a
// `..`, so that the result is the same before and after the path is created.
Result<std::string> resolve_path(std::string resolved, const std::string& path, IoErrors io_errors,
                                 int& link_count) {
  if (path.starts_with('/')) resolved.assign(1, '/');
  const std::vector<std::string> components = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (const std::string& component : components) {
    if (component == ".") continue;
    const std::string next =
        component == ".." ? get_parent_url(resolved) : join_url(resolved, component);
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(next, error);
    if (error) {
      if (io_errors == IoErrors::kReported) RS_RETURN_IF_ERROR(check_readlink_error(error, next));
      resolved = next;
    } else if (++link_count > kMaxSymbolicLinkCount) {
      return make_url_error(next, "too many levels of symbolic links");
    } else {
      RS_ASSIGN_OR_RETURN(resolved, resolve_path(resolved, target, io_errors, link_count));
    }
  }
  return resolved;
}

}  // namespace

std::string join_url(std::string_view directory_url, std::string_view relative_path) {
  std::string url;
  url.reserve(directory_url.size() + 1 + relative_path.size());
  url.append(directory_url).append(directory_url.ends_with('/') ? 0 : 1, '/').append(relative_path);
  return url;
}

std::string get_parent_url(std::string_view url) {
  const size_t slash = url.rfind('/');
  if (is_s3_url(url) && slash < kS3Scheme.size()) return std::string(url);
  return std::string(url.substr(0, std::max<size_t>(slash, 1)));
}

std::string get_base_name(std::string_view url) {
  return std::string(url.substr(url.rfind('/') + 1));
}

bool is_below_url(std::string_view url, std::string_view directory_url) {
  return url.size() > directory_url.size() && url.starts_with(join_url(directory_url, ""));
}

Result<std::string> normalize_url(std::string_view text, IoErrors io_errors) {
  if (text.empty()) return make_url_error(text, "must not be empty");
  if (text.size() > kMaxUrlBytes) {
    return make_url_error(fmt::format("{}...", text.substr(0, kShownUrlBytes)),
                          fmt::format("exceeds the limit of {} bytes", kMaxUrlBytes));
  }
  if (text.find('\0') != std::string_view::npos) return make_url_error(text, "contains a NUL byte");
  std::string path(text);
  if (is_real_path(path)) return path;
  const size_t scheme_size = path.find("://");
  if (scheme_size != std::string::npos && path.find('/') > scheme_size) {
    const std::string scheme = absl::AsciiStrToLower(path.substr(0, scheme_size));
    path.erase(0, scheme_size + 3);
    if (scheme == "s3" || scheme == "s3a") return normalize_s3_url(text, path);
    if (scheme != "file" || !path.starts_with('/')) {
      return make_url_error(text, "expected a path, file:///path or s3://bucket/prefix");
    }
  }
  RS_RETURN_IF_ERROR(check_local_path(path));
  std::error_code error;
  path = std::filesystem::absolute(path, error);
  if (error) return make_errno_error(error.value(), "getcwd", text);
  int link_count = 0;
  return resolve_path("/", path, io_errors, link_count);
}

Result<std::vector<std::string>> list_link_urls(std::string_view text) {
  constexpr std::string_view kFileScheme = "file://";
  std::vector<std::string> urls;
  if (is_s3_url(text)) return urls;
  if (absl::StartsWithIgnoreCase(std::string(text), std::string(kFileScheme)))
    text.remove_prefix(kFileScheme.size());
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(text, error);
  while (urls.size() < kMaxSymbolicLinkCount) {
    while (path.has_relative_path() && (!path.has_filename() || path.filename() == ".")) {
      path = path.parent_path();
    }
    const std::filesystem::path target = std::filesystem::read_symlink(path, error);
    RS_RETURN_IF_ERROR(check_readlink_error(error, path));
    if (error) break;
    const Result<std::string> parent_url =
        normalize_url(path.parent_path().native(), IoErrors::kReported);
    if (absl::IsUnavailable(parent_url.status())) return parent_url.status();
    if (!parent_url.ok()) break;
    urls.push_back(join_url(*parent_url, path.filename().native()));
    path = *parent_url / target;
  }
  return urls;
}

}  // namespace rangesort::storage
