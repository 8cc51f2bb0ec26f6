// Text files as editors save them, and paths as users type them.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort {

// Returns the content of the local file or pipe `path` without a UTF-8 byte-order mark. Returns
// kInvalidArgument if it is unreadable, exceeds `max_size_bytes` or holds a NUL byte.
Result<std::string> read_text_file(const std::string& path, uint64_t max_size_bytes = 256 * kMiB);

// Splits at LF, CRLF or CR, trims the whitespace around each line, and omits blank lines.
std::vector<std::string> split_nonblank_lines(std::string_view text);

// Calls `visit_line` for each of those lines until it fails, without storing them.
Status visit_nonblank_lines(std::string_view text,
                            const std::function<Status(std::string_view)>& visit_line);

// Replaces a leading `~` component by $HOME, which no shell does in a file or in --option=~/path.
std::string expand_home_directory(std::string path);

}  // namespace rangesort
