#include "output/row_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "base/utf8.h"
#include "output/columns.h"
#include "sort/converted_field.h"
#include "sort/key_text.h"

namespace rangesort::output {
namespace {

// The longest form of one byte is \u00HH, in JSON.
constexpr size_t kMaxEscapeBytes = 6;
// Covers an integer, or the quotes, apostrophe and "0x" of any other cell, and a line end.
constexpr size_t kMaxCellOverheadBytes = 24;

// What a byte requires of the cell that holds it.
enum ByteFlag : uint8_t {
  kEscapedInCsv = 1,
  kQuotedInCsv = 2,  // Spreadsheets in some locales split at semicolons.
  kEscapedInJson = 4,
};

constexpr std::array<uint8_t, 256> kByteFlags = [] {
  std::array<uint8_t, 256> flags{};
  for (size_t byte = 0; byte < flags.size(); ++byte) {
    if (byte < 0x20 || byte > 0x7e || byte == '\\') flags[byte] = kEscapedInCsv | kEscapedInJson;
  }
  flags[','] = flags[';'] = kQuotedInCsv;
  flags['"'] = kQuotedInCsv | kEscapedInJson;
  return flags;
}();

uint8_t combine_flags(std::string_view bytes) {
  uint8_t flags = 0;
  for (const char byte : bytes) flags |= kByteFlags[static_cast<uint8_t>(byte)];
  return flags;
}

char* write_text(std::string_view text, char* output) {
  return std::ranges::copy(text, output).out;
}

char* write_escaped_byte(std::string_view prefix, char byte, char* output) {
  return sort::write_hex_digits({&byte, 1}, write_text(prefix, output));
}

std::string_view remove_padding(std::string_view bytes, char other_padding) {
  while (!bytes.empty() && (bytes.back() == '\0' || bytes.back() == other_padding)) {
    bytes.remove_suffix(1);
  }
  return bytes;
}

bool is_unsigned_decimal(std::string_view text) {
  const auto is_digits = [](std::string_view digits) {
    return !digits.empty() && std::ranges::all_of(digits, absl::ascii_isdigit);
  };
  const size_t point = text.find('.');
  return is_digits(text.substr(0, point)) &&
         (point == std::string_view::npos || is_digits(text.substr(point + 1)));
}

// A spreadsheet evaluates a cell that starts with one of =+-@, which is harmless for a negative
// number. An apostrophe makes it text; a value that itself starts with one gets another, so that
// removing one restores every value.
bool needs_apostrophe(std::string_view text) {
  const size_t start = text.find_first_not_of(' ');
  if (start == std::string_view::npos) return false;
  const char first = text[start];
  return first == '=' || first == '+' || first == '@' || first == '\'' ||
         (first == '-' && !is_unsigned_decimal(text.substr(start + 1)));
}

// Writes \\ for a backslash if `escapes_backslash`, and \xHH for each byte of a control character
// or of invalid UTF-8.
char* write_csv_text(std::string_view bytes, bool escapes_backslash, char* output) {
  const uint8_t flags = combine_flags(bytes);
  if ((flags & kQuotedInCsv) != 0) *output++ = '"';
  if (needs_apostrophe(bytes)) *output++ = '\'';
  if (flags == 0) return write_text(bytes, output);
  while (!bytes.empty()) {
    const auto lead = static_cast<uint8_t>(bytes[0]);
    const size_t size = lead < 0x80 ? 1 : get_utf8_sequence_size(bytes);
    const bool is_control = lead < 0x20 || lead == 0x7f ||
                            (size == 2 && lead == 0xc2 && static_cast<uint8_t>(bytes[1]) < 0xa0);
    if (size == 0 || is_control) {
      output = write_escaped_byte("\\x", bytes[0], output);
      bytes.remove_prefix(1);
      continue;
    }
    if (lead == '"' || (lead == '\\' && escapes_backslash)) *output++ = bytes[0];
    output = write_text(bytes.substr(0, size), output);
    bytes.remove_prefix(size);
  }
  if ((flags & kQuotedInCsv) != 0) *output++ = '"';
  return output;
}

// Returns whether `bytes` starts with one of the escapes in the value of a JSON string.
bool starts_with_escape(std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  return bytes.starts_with("\\x5c") ||
         (bytes.starts_with("\\x") && bytes.size() >= 4 && bytes[2] >= '8' &&
          bytes.substr(2, 2).find_first_not_of(kDigits) == std::string_view::npos);
}

// The string's value has \xHH for each byte of invalid UTF-8, and \x5c for a backslash that would
// otherwise start such an escape.
char* write_json_string(std::string_view bytes, char* output) {
  *output++ = '"';
  if ((combine_flags(bytes) & kEscapedInJson) == 0)
    output = write_text(std::exchange(bytes, {}), output);
  while (!bytes.empty()) {
    const auto lead = static_cast<uint8_t>(bytes[0]);
    const size_t size = get_utf8_sequence_size(bytes);
    const bool is_escaped_in_value = size == 0 || starts_with_escape(bytes);
    if (is_escaped_in_value || lead < 0x20 || lead == 0x7f) {
      output = write_escaped_byte(is_escaped_in_value ? "\\\\x" : "\\u00", bytes[0], output);
      bytes.remove_prefix(1);
      continue;
    }
    if (lead == '"' || lead == '\\') *output++ = '\\';
    output = write_text(bytes.substr(0, size), output);
    bytes.remove_prefix(size);
  }
  *output++ = '"';
  return output;
}

}  // namespace

RowFormatter::RowFormatter(RowFormat format, const sort::RecordLayout& layout,
                           const std::vector<sort::KeyField>& columns,
                           const std::optional<sort::KeyField>& suffix)
    : format_(format),
      record_size_(layout.get_record_size() + (suffix ? suffix->length : 0)),
      has_payload_(format == RowFormat::kCsv && columns.empty()),
      payload_intervals_(find_payload_intervals(layout)),
      max_row_bytes_(has_payload_ ? record_size_ * kMaxEscapeBytes + kMaxCellOverheadBytes : 0) {
  const std::vector<sort::KeyField> fields = list_table_fields(layout, columns);
  for (const sort::KeyField& field : fields) cells_.push_back(add_column(field));
  if (has_payload_) header_.append(",").append(make_unused_name("payload", fields));
  if (suffix) suffix_cell_ = add_column(*suffix);
  if (format == RowFormat::kCsv) header_ += '\n';
}

RowFormatter::Cell RowFormatter::add_column(const sort::KeyField& field) {
  std::string name(field.name.size() * kMaxEscapeBytes + kMaxCellOverheadBytes, '\0');
  const char* name_end = format_ == RowFormat::kCsv
                             ? write_csv_text(field.name, /*escapes_backslash=*/true, name.data())
                             : write_json_string(field.name, name.data());
  name.resize(name_end - name.data());
  std::string prefix = cells_.empty() ? "" : ",";
  if (format_ == RowFormat::kCsv) {
    header_ += prefix + name;
  } else {
    prefix = fmt::format("{}{}:", cells_.empty() ? '{' : ',', name);
  }
  max_row_bytes_ += prefix.size() + field.length * kMaxEscapeBytes + kMaxCellOverheadBytes;
  return {field, std::move(prefix)};
}

std::vector<RowFormatter::ByteInterval> RowFormatter::find_payload_intervals(
    const sort::RecordLayout& layout) {
  std::vector<sort::KeyField> fields = layout.get_fields();
  std::ranges::sort(fields, {}, &sort::KeyField::offset);
  fields.push_back({.offset = layout.get_record_size()});
  std::vector<ByteInterval> intervals;
  size_t offset = 0;
  for (const sort::KeyField& field : fields) {
    if (field.offset > offset) intervals.push_back({offset, field.offset - offset});
    offset = std::max<size_t>(offset, field.offset + field.length);
  }
  return intervals;
}

char* RowFormatter::write_cell(const sort::KeyField& field, const std::byte* record,
                               char* output) const {
  const std::string_view bytes(reinterpret_cast<const char*>(record + field.offset), field.length);
  if (field.is_integer()) return sort::write_decimal(field, bytes, output);
  if (field.is_converted() && sort::is_valid_value(field, bytes)) {
    const std::string number = sort::format_stored_value(field, bytes);
    // JSON has no infinity and no NaN.
    const bool is_string = format_ == RowFormat::kJsonLines && !absl::ascii_isdigit(number.back());
    return is_string ? write_json_string(number, output) : write_text(number, output);
  }
  const bool is_text = field.type == sort::FieldType::kText;
  // A column's malformed decimal is written in hex.
  const std::string_view text = is_text                ? remove_padding(bytes, ' ')
                                : field.is_converted() ? ""
                                                       : sort::find_plain_text(bytes);
  if (is_text || !text.empty()) {
    return format_ == RowFormat::kCsv ? write_csv_text(text, /*escapes_backslash=*/is_text, output)
                                      : write_json_string(text, output);
  }
  const std::string_view quote = format_ == RowFormat::kCsv ? "" : "\"";
  output = write_text("0x", write_text(quote, output));
  return write_text(quote, sort::write_hex_digits(bytes, output));
}

size_t RowFormatter::write_rows(std::span<const std::byte> records, std::string& text,
                                size_t offset) const {
  std::string payload;
  for (; !records.empty(); records = records.subspan(record_size_)) {
    if (text.size() - offset < max_row_bytes_) text.resize(offset + offset / 2 + max_row_bytes_);
    char* output = &text[offset];
    char* const row = output;
    for (const Cell& cell : cells_) {
      output = write_cell(cell.field, records.data(), write_text(cell.prefix, output));
    }
    if (has_payload_) {
      payload.clear();
      for (const ByteInterval& interval : payload_intervals_) {
        payload.append(reinterpret_cast<const char*>(&records[interval.offset]), interval.size);
      }
      *output++ = ',';
      output = write_csv_text(remove_padding(payload, '\0'), /*escapes_backslash=*/true, output);
    }
    if (suffix_cell_) {
      output =
          write_cell(suffix_cell_->field, records.data(), write_text(suffix_cell_->prefix, output));
    }
    if (format_ == RowFormat::kJsonLines) *output++ = '}';
    // CSV readers skip an empty line.
    if (output == row) output = write_text("\"\"", output);
    *output++ = '\n';
    offset = output - text.data();
  }
  return offset;
}

}  // namespace rangesort::output
