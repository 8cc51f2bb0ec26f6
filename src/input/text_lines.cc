#include "input/text_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <vector>

#include "base/utf8.h"

namespace rangesort::input {
namespace {

// A random byte is printable ASCII with probability 0.38, and no control character with 0.89.
constexpr size_t kMinUtf8Bytes = 32;
constexpr size_t kMinTextBytes = 2048;
// A binary field can hold text bytes for a while, but hardly in this many records in succession.
constexpr size_t kMinTextRecordCount = 16;
// A binary field with the value of LF puts it at the same offsets of each record. Lines do not.
constexpr size_t kMinLineFeedColumnCount = 3;
// Lines that describe_line_format compares.
constexpr size_t kSampleLineCount = 100;

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Returns the offsets within a record at which `text` has `character`.
std::set<size_t> find_columns(std::string_view text, char character, uint32_t record_size) {
  std::set<size_t> columns;
  for (size_t offset = text.find(character); offset != std::string_view::npos;
       offset = text.find(character, offset + 1)) {
    columns.insert(offset % record_size);
  }
  return columns;
}

// Returns whether all records after the first have LF at one offset, in a way that a binary field
// hardly has: at their start, after CR, or unlike the first record, which then holds a header.
bool has_shifted_lines(std::string_view text, uint32_t record_size) {
  if (text.size() < kMinTextRecordCount * record_size) return false;
  const std::string_view later_records = text.substr(record_size);
  const std::set<size_t> columns = find_columns(later_records, '\n', record_size);
  if (columns.size() != 1) return false;
  const size_t column = *columns.begin();
  bool is_crlf = true;
  for (size_t offset = record_size + column; offset < text.size(); offset += record_size) {
    if (text[offset] != '\n') return false;
    is_crlf = is_crlf && text[offset - 1] == '\r';
  }
  return column == 0 || is_crlf ||
         find_columns(text.substr(0, record_size), '\n', record_size) != columns;
}

bool has_line_structure(std::string_view text, uint32_t record_size, bool ends_with_line_feed) {
  const std::set<size_t> columns = find_columns(text, '\n', record_size);
  if (columns.empty()) {
    return find_columns(text, '\r', record_size).size() >= kMinLineFeedColumnCount;
  }
  // A header or one wrong line moves all later line ends to one other column.
  return columns.contains(record_size - 1) || columns.size() >= kMinLineFeedColumnCount ||
         ends_with_line_feed || text.starts_with(kByteOrderMark) ||
         (text.ends_with('\n') && text.size() % record_size != 0) ||
         has_shifted_lines(text, record_size);
}

std::vector<std::string_view> split_first_lines(std::string_view text) {
  std::vector<std::string_view> lines;
  while (lines.size() < kSampleLineCount && text.find('\n') != std::string_view::npos) {
    lines.push_back(text.substr(0, text.find('\n') + 1));
    text.remove_prefix(lines.back().size());
  }
  return lines;
}

std::optional<std::string_view> identify_text_format(const std::vector<std::string_view>& lines) {
  if (std::ranges::all_of(lines, [](auto line) { return line.starts_with('{'); })) {
    return "JSON Lines";
  }
  for (const char separator : {',', ';', '\t', '|'}) {
    if (std::ranges::all_of(lines, [&](auto line) { return line.find(separator) < line.size(); })) {
      return "CSV or other delimited text";
    }
  }
  return std::nullopt;
}

}  // namespace

size_t count_text_bytes(std::string_view data) {
  const auto is_control = [](unsigned char byte) {
    return (byte < ' ' && byte != '\t' && byte != '\n' && byte != '\f' && byte != '\r') ||
           byte == 0x7f;
  };
  return std::ranges::find_if(data, is_control) - data.begin();
}

bool is_text_with_lines(std::string_view head, uint32_t record_size, bool ends_with_line_feed) {
  const std::string_view text = head.substr(0, count_text_bytes(head));
  const std::string_view rest = head.substr(text.size());
  // Text may be padded with NUL bytes or end with DOS's end-of-file byte; so may one record.
  const bool is_whole = rest.empty() || (text.size() > record_size &&
                                         rest.find_first_not_of({"\0\x1a", 2}) == rest.npos);
  const bool is_text =
      is_whole
          ? text.size() >= kMinTextBytes || (text.size() >= kMinUtf8Bytes && is_valid_utf8(text))
          : text.size() >= std::max(kMinTextBytes, kMinTextRecordCount * record_size);
  return is_text && has_line_structure(text, record_size, ends_with_line_feed);
}

std::string_view get_terminator_bytes(proto::RecordTerminator terminator) {
  if (terminator == proto::TERMINATOR_NONE) return "";
  return terminator == proto::TERMINATOR_CRLF ? "\r\n" : "\n";
}

std::optional<size_t> find_misframed_record(std::string_view records, uint32_t record_size,
                                            proto::RecordTerminator terminator) {
  const std::string_view expected = get_terminator_bytes(terminator);
  for (size_t offset = 0; offset + record_size <= records.size(); offset += record_size) {
    const std::string_view record(&records[offset], record_size);
    const bool is_framed = terminator == proto::TERMINATOR_AUTO
                               ? std::memchr(record.data(), '\n', record_size) == &record.back()
                               : record.ends_with(expected);
    if (!is_framed) return offset;
  }
  return std::nullopt;
}

std::string describe_line_format(std::string_view head, uint32_t record_size) {
  if (head.starts_with(kByteOrderMark)) {
    return "the file starts with a UTF-8 byte-order mark; save it without one";
  }
  const std::vector<std::string_view> lines = split_first_lines(head);
  if (lines.empty()) return "its lines end with CR alone; convert them to LF";
  const bool is_fixed_width =
      std::ranges::all_of(lines, [&](auto line) { return line.size() == lines.front().size(); });
  const std::optional<std::string_view> format = identify_text_format(lines);
  if (is_fixed_width && lines.front().size() != record_size) {
    return fmt::format(
        "its first lines{2} have {0} bytes each, {1} included; pass --record-size {0}",
        lines.front().size(), lines.front().ends_with("\r\n") ? "CRLF" : "LF",
        format ? fmt::format(", which look like {},", *format) : "");
  }
  if (format && !is_fixed_width) {
    return fmt::format("the file looks like {}; convert it to fixed-width records", *format);
  }
  return "a line is too short or too long, or lacks its terminator; correct the file, or skip a "
         "header with --header-bytes";
}

}  // namespace rangesort::input
