// What the start of a text file says about all of its records.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/sizes.h"
#include "base/status.h"
#include "text/text_format.h"

namespace rangesort::text {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
inline constexpr size_t kFileHeadBytes = 64 * kKiB;
inline constexpr size_t kMaxHeaderBytes = kMiB;

struct FileLayout {
  // After any byte order mark, `sep=` line and header. The first part starts here.
  uint64_t data_offset = 0;
  uint64_t first_data_line = 1;
  std::string terminator = "\n";  // For a last record without one. In lines, always LF.

  // The rest is for CSV and TSV, and is empty if the file has only empty lines.
  size_t column_count = 0;
  std::vector<size_t> key_columns;  // From 0, for each field of the key.
  std::vector<std::string> column_names;
  std::string header;  // Unchanged, with a terminator.

  bool operator==(const FileLayout&) const = default;
};

// `head` is the start of the decompressed file. Returns nothing if it is too short: pass
// kFileHeadBytes first, and then double that. It never needs more than that plus the largest header
// or record, and the result does not depend on its size.
//
// Returns kInvalidArgument, with the probable cause but without the file's name, for UTF-16 and
// UTF-32, and in CSV and TSV for a malformed first record or one that lacks a field of the key.
Result<std::optional<FileLayout>> parse_file_layout(const TextFormat& format, std::string_view head,
                                                    bool is_whole_file);

// Returns kInvalidArgument, without the file's name, unless `layout` has no columns, or as many as
// `reference` with the same decoded names, in order.
Status check_same_columns(const FileLayout& reference, std::string_view reference_name,
                          const FileLayout& layout);

}  // namespace rangesort::text
