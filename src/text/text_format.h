// The text formats and their options.
//
// In all formats, a UTF-8 byte order mark belongs to no record, a record ends with LF, and the last
// terminator is optional. No encoding is converted.
//
// lines  Each line is a record. Each delimiter separates two fields, and nothing is quoted. As in
//        POSIX sort, an empty or missing field of type text is the empty text; of other types, it
//        is null. A CR before the LF belongs to `line`, but not to the last field.
// csv    RFC 4180. CRs before a record's LF belong to its terminator; any other unquoted CR is
//        malformed. A quote inside an unquoted field is data. Every record has as many fields as
//        the first. An empty field is null, also in quotes. Blank lines are skipped, unless the
//        file has one column.
// tsv    As csv, with a tab as the default delimiter.
// jsonl  Each line that is not blank is an object of RFC 8259, or an array if a path starts with
//        an index. A key's text is a decoded string, a number as it is written, `true` or `false`.
//        A missing member is null. An object or array at a key's path is malformed, and so is a
//        member on that path that occurs twice.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/sizes.h"
#include "base/status.h"
#include "text/key_specification.h"

namespace rangesort::text {

inline constexpr size_t kMaxRecordBytes = 16 * kMiB;  // Without the final LF or CR LF.

enum class FormatKind { kLines, kCsv, kTsv, kJsonLines };

std::string_view get_format_name(FormatKind kind);
std::optional<FormatKind> find_format_by_name(std::string_view name);

// Looks at the extension before any .gz or .zst, in any case.
std::optional<FormatKind> find_format_by_extension(std::string_view url);

// Returns kInvalidArgument, which names the files, unless all extensions give one format.
// Requires: `urls` is not empty.
Result<FormatKind> choose_format(std::span<const std::string> urls);

// The options as a user types them.
struct TextOptions {
  FormatKind kind = FormatKind::kLines;
  std::string key;                       // Empty for the default, which only lines have.
  std::optional<std::string> delimiter;  // One byte, `\t` or `tab`.
  bool no_header = false;
  std::string null_text;  // A field with this decoded value is null too.

  bool operator==(const TextOptions&) const = default;
};

struct TextFormat {
  // Returns kInvalidArgument for an invalid value, or an option that the format lacks.
  static Result<TextFormat> parse(const TextOptions& options);

  // Returns options that parse to this format. They are equal for all of its spellings.
  TextOptions get_canonical_options() const;

  bool has_quoted_fields() const { return kind == FormatKind::kCsv || kind == FormatKind::kTsv; }
  // Such a key is the line itself, without LF, and is not encoded as in sort/typed_key.h.
  bool has_line_key() const {
    const KeyField& field = key.front();
    return kind == FormatKind::kLines && key.size() == 1 && field.position == 0 &&
           field.order.type == sort::ValueType::kText && !field.order.descending &&
           null_text.empty();
  }
  KeyNaming get_key_naming() const;
  size_t get_max_terminated_bytes() const { return max_record_bytes + 2; }

  // Refuses the records whose rows would exceed `size_bytes`.
  void limit_row_bytes(size_t size_bytes) {
    max_row_bytes = size_bytes;
    max_record_bytes = std::min(max_record_bytes, size_bytes);
  }

  FormatKind kind = FormatKind::kLines;
  std::vector<KeyField> key;
  char delimiter = ' ';
  bool has_header = false;
  std::string null_text;
  size_t max_record_bytes = kMaxRecordBytes;
  size_t max_row_bytes = SIZE_MAX;
};

}  // namespace rangesort::text
