#include "base/text_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/file_io.h"
#include "base/sizes.h"

namespace rangesort {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

Result<std::string> read_text(const std::string& path, uint64_t max_size_bytes) {
  // Opening standard input again would rewind a file, and fail for a socket.
  FileDescriptor file;
  if (path != "/dev/stdin") {
    RS_ASSIGN_OR_RETURN(file, open_file(path, O_RDONLY));
  }
  const int descriptor = file.is_open() ? file.get() : STDIN_FILENO;
  std::string text;
  std::array<char, 64 * kKiB> buffer;
  while (true) {
    const ssize_t size_bytes = ::read(descriptor, buffer.data(), buffer.size());
    if (size_bytes < 0) return make_errno_error(errno, "read", path);
    if (size_bytes == 0) return text;
    const std::string_view chunk(buffer.data(), size_bytes);
    if (chunk.find('\0') != std::string_view::npos) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} holds NUL bytes: it is UTF-16 or binary; save it as UTF-8 text", path);
    }
    if (text.size() + chunk.size() > max_size_bytes) {
      return make_error(StatusCode::kInvalidArgument, "{} exceeds the limit of {} MiB", path,
                        max_size_bytes / kMiB);
    }
    text += chunk;
  }
}

}  // namespace

Result<std::string> read_text_file(const std::string& path, uint64_t max_size_bytes) {
  Result<std::string> text = read_text(path, max_size_bytes);
  if (!text.ok()) return attach_path(absl::InvalidArgumentError(text.status().message()), path);
  if (text->starts_with(kByteOrderMark)) text->erase(0, kByteOrderMark.size());
  return text;
}

std::vector<std::string> split_nonblank_lines(std::string_view text) {
  std::vector<std::string> lines;
  visit_nonblank_lines(text, [&](std::string_view line) {
    lines.emplace_back(line);
    return absl::OkStatus();
  }).IgnoreError();
  return lines;
}

Status visit_nonblank_lines(std::string_view text,
                            const std::function<Status(std::string_view)>& visit_line) {
  for (absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()),
                                               absl::ByAnyChar("\r\n"), absl::SkipWhitespace())) {
    line = absl::StripAsciiWhitespace(line);
    RS_RETURN_IF_ERROR(visit_line({line.data(), line.size()}));
  }
  return absl::OkStatus();
}

std::string expand_home_directory(std::string path) {
  const char* home = std::getenv("HOME");
  if (home != nullptr && (path == "~" || path.starts_with("~/"))) path.replace(0, 1, home);
  return path;
}

}  // namespace rangesort
