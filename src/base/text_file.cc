#include "base/text_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/file_descriptor.h"
#include "base/sizes.h"

namespace rangesort {
namespace {

constexpr uint64_t kMaxTextFileBytes = 256 * kMiB;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

Result<std::string> read_text(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_errno_error(errno, "open", path);
  std::string text;
  std::array<char, 64 * kKiB> buffer;
  while (true) {
    const ssize_t size_bytes = ::read(file.get(), buffer.data(), buffer.size());
    if (size_bytes < 0) return make_errno_error(errno, "read", path);
    if (size_bytes == 0) return text;
    const std::string_view chunk(buffer.data(), size_bytes);
    if (chunk.find('\0') != std::string_view::npos) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} holds NUL bytes: it is UTF-16 or binary; save it as UTF-8 text", path);
    }
    text += chunk;
    if (text.size() > kMaxTextFileBytes) {
      return make_error(StatusCode::kInvalidArgument, "{} exceeds the limit of {} MiB", path,
                        kMaxTextFileBytes / kMiB);
    }
  }
}

}  // namespace

Result<std::string> read_text_file(const std::string& path) {
  Result<std::string> text = read_text(path);
  if (!text.ok()) return attach_path(absl::InvalidArgumentError(text.status().message()), path);
  if (text->starts_with(kByteOrderMark)) text->erase(0, kByteOrderMark.size());
  return text;
}

std::vector<std::string> split_nonblank_lines(std::string_view text) {
  std::vector<std::string> lines =
      absl::StrSplit(std::string(text), absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  for (std::string& line : lines) absl::StripAsciiWhitespace(&line);
  return lines;
}

std::string expand_home_directory(std::string path) {
  const char* home = std::getenv("HOME");
  if (home != nullptr && (path == "~" || path.starts_with("~/"))) path.replace(0, 1, home);
  return path;
}

}  // namespace rangesort
