#include "text/key_values.h"

#include <absl/strings/str_replace.h>

#include "sort/record_format.h"
#include "sort/typed_key_text.h"
#include "text/csv_scanner.h"
#include "text/record_defect.h"

namespace rangesort::text {
namespace {

constexpr std::string_view kJsonNull = "null";
constexpr std::string_view kTruncationMark = "...";

bool is_null(const TextFormat& format, const KeyField& field, std::string_view value,
             bool is_quoted) {
  if (format.kind == FormatKind::kJsonLines) {
    return !is_quoted && (value.empty() || value == kJsonNull);
  }
  if (!value.empty()) return value == format.null_text;
  return format.has_quoted_fields() || field.order.type != sort::ValueType::kText;
}

std::string spell_null(const TextFormat& format) {
  return std::string(format.kind == FormatKind::kJsonLines ? kJsonNull : format.null_text);
}

std::string quote_if_needed(const TextFormat& format, const std::string& value) {
  const bool looks_null =
      format.kind == FormatKind::kJsonLines && (value.empty() || value == kJsonNull);
  if (!looks_null && value.find_first_of(",\"\r\n") == std::string::npos) return value;
  return '"' + absl::StrReplaceAll(value, {{"\"", "\"\""}}) + '"';
}

}  // namespace

std::optional<std::string> find_prefix_end(std::string prefix) {
  prefix.resize(prefix.find_last_not_of('\xff') + 1);
  if (prefix.empty()) return std::nullopt;
  ++prefix.back();
  return prefix;
}

Result<KeyInterval> parse_key_values(const TextFormat& format, std::string_view values,
                                     bool is_prefix) {
  if (format.has_line_key()) {
    const std::string line(values);
    return KeyInterval{line, is_prefix ? find_prefix_end(line) : line + '\0'};
  }
  const std::string record = std::string(values) + '\n';
  CsvScanner scanner(',', format.key.size());
  size_t end = 0;
  while (end < record.size()) {
    end = record.find('\n', end) + 1;
    if (scanner.add_line(std::string_view(record).substr(0, end))) break;
  }
  if (end < record.size() || scanner.has_defect() ||
      scanner.get_field_count() > format.key.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "key={} is not one CSV record with at most field_count={}: put a value with "
                      "a comma, a quote or a line break in double quotes",
                      quote_value(values), format.key.size());
  }
  std::string key;
  std::string buffer;
  for (size_t index = 0; index < scanner.get_field_count(); ++index) {
    const KeyField& field = format.key[index];
    const std::string_view value = scanner.decode_field(record, index, buffer);
    const bool is_last = index + 1 == scanner.get_field_count();
    const bool is_quoted = record[scanner.get_field_offset(index)] == '"';
    const bool spells_null = is_null(format, field, value, is_quoted);
    // An empty text, or that of --null, may also start other texts. JSON's null is no text.
    const bool is_start = is_prefix && is_last && field.order.type == sort::ValueType::kText &&
                          !(spells_null && format.kind == FormatKind::kJsonLines && !value.empty());
    const bool has_value = is_start || !spells_null;
    const Status status =
        sort::append_key_field(field.order, has_value ? std::optional(value) : std::nullopt, key);
    if (!status.ok()) {
      return make_error(StatusCode::kInvalidArgument, "key field={}: {}",
                        format_field_name(field, format.get_key_naming()), get_message(status));
    }
    if (is_start) key.pop_back();  // The byte that ends the text.
  }
  return KeyInterval{key, find_prefix_end(key)};
}

std::string format_key_values(const TextFormat& format, std::string_view key) {
  std::string values;
  if (format.has_line_key()) {
    values = key;
    if (key.size() >= sort::kMaxCutKeySize) values += kTruncationMark;
    return values;
  }
  for (const KeyField& field : format.key) {
    if (&field != &format.key.front()) values += ',';
    const std::optional<size_t> size = sort::measure_key_field(field.order, key);
    if (!size) {
      if (field.order.type == sort::ValueType::kText && !key.empty()) {
        values += quote_if_needed(format, sort::format_key_field(field.order, key).value_or(""));
      }
      return values += kTruncationMark;
    }
    const auto value = sort::format_key_field(field.order, key.substr(0, *size));
    values += value ? quote_if_needed(format, *value) : spell_null(format);
    key.remove_prefix(*size);
  }
  return values.empty() ? "\"\"" : values;
}

}  // namespace rangesort::text
