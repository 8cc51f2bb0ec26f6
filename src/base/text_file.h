// Text files as editors save them, and paths as users type them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rangesort {

// Returns the content of the local file or pipe `path` without a UTF-8 byte-order mark. Returns
// kInvalidArgument if it is unreadable, exceeds 256 MiB or holds a NUL byte.
Result<std::string> read_text_file(const std::string& path);

// Splits at LF, CRLF or CR, trims the whitespace around each line, and omits blank lines.
std::vector<std::string> split_nonblank_lines(std::string_view text);

// Replaces a leading `~` component by $HOME, which no shell does in a file or in --option=~/path.
std::string expand_home_directory(std::string path);

}  // namespace rangesort
