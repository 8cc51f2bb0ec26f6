#include "text/ambiguous_records.h"

#include <fmt/format.h>

#include <algorithm>

#include "text/line_text.h"

namespace rangesort::text {
namespace {

bool repeats_header(const FileLayout& layout, std::string_view record) {
  if (layout.header.empty()) return false;
  if (record.starts_with(kByteOrderMark)) record.remove_prefix(kByteOrderMark.size());
  return remove_terminator(record) == remove_terminator(layout.header);
}

// A quoted value hardly ever has that many tabs in each of its lines.
bool has_only_whole_lines(const FileLayout& layout, std::string_view record) {
  while (!record.empty()) {
    const std::string_view line = record.substr(0, record.find('\n') + 1);
    record.remove_prefix(line.size());
    if (remove_terminator(line).empty()) continue;
    if (std::ranges::count(line, '\t') + size_t{1} != layout.column_count) return false;
  }
  return true;
}

}  // namespace

std::optional<RecordDefect> find_ambiguity(const TextFormat& format, const FileLayout& layout,
                                           std::string_view record, bool has_several_lines) {
  if (repeats_header(layout, record)) {
    return RecordDefect{.message =
                            "the record repeats the header, as if files had been concatenated; "
                            "pass those files instead, or remove that line"};
  }
  if (has_several_lines && format.delimiter == '\t' && layout.column_count > 1 &&
      has_only_whole_lines(layout, record)) {
    return RecordDefect{
        .message = fmt::format("two quotes join line_count={} lines into one record, although each "
                               "has all columns; put a field that starts with a quote in quotes, "
                               "and double that quote",
                               std::ranges::count(record, '\n'))};
  }
  return std::nullopt;
}

}  // namespace rangesort::text
