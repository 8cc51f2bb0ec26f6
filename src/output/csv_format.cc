#include "output/csv_format.h"

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <thread>
#include <vector>

#include "base/parallel.h"
#include "base/sizes.h"
#include "base/utf8.h"
#include "sort/key_text.h"

namespace rangesort::output {
namespace {

// Formatting is several times slower than reading, so threads format batches of this size.
constexpr size_t kBatchBytes = 512 * kKiB;

// Returns whether `predicate` holds for a byte. It has no early exit, so that it is vectorized.
template <typename Predicate>
bool contains_byte(std::string_view text, Predicate predicate) {
  uint8_t found = 0;
  for (const char character : text) found |= predicate(static_cast<uint8_t>(character));
  return found != 0;
}

// A spreadsheet evaluates a cell that starts with one of =+-@. An apostrophe makes it text; a
// value that itself starts with one gets another, so that removing one restores every value.
bool needs_apostrophe(std::string_view text) {
  const size_t start = text.find_first_not_of(' ');
  return start != std::string_view::npos &&
         std::string_view("=+-@'").find(text[start]) != std::string_view::npos;
}

// Requires: `text` has no control characters.
void append_text_cell(std::string_view text, std::string& output) {
  // Spreadsheets in some locales split at semicolons.
  const bool is_quoted = contains_byte(
      text, [](uint8_t byte) { return (byte == ',') | (byte == '"') | (byte == ';'); });
  if (is_quoted) output += '"';
  if (needs_apostrophe(text)) output += '\'';
  if (!is_quoted) {
    output += text;
    return;
  }
  for (const char character : text) output.append(character == '"' ? 2 : 1, character);
  output += '"';
}

// Returns `bytes` without trailing NUL bytes, with \\ for a backslash, and \xHH for each byte of
// a control character or of invalid UTF-8. The result may refer to `escaped`.
std::string_view escape_bytes(std::string_view bytes, std::string& escaped) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  bytes = bytes.substr(0, bytes.find_last_not_of('\0') + 1);
  if (!contains_byte(bytes,
                     [](uint8_t byte) { return (byte < 0x20) | (byte > 0x7e) | (byte == '\\'); })) {
    return bytes;
  }
  escaped.clear();
  while (!bytes.empty()) {
    const auto lead = static_cast<uint8_t>(bytes[0]);
    size_t size = get_utf8_sequence_size(bytes);
    const bool is_control = lead < 0x20 || lead == 0x7f ||
                            (size == 2 && lead == 0xc2 && static_cast<uint8_t>(bytes[1]) < 0xa0);
    if (size == 0 || is_control) {
      size = 1;
      escaped += {'\\', 'x', kHexDigits[lead / 16], kHexDigits[lead % 16]};
    } else {
      if (lead == '\\') escaped += '\\';
      escaped += bytes.substr(0, size);
    }
    bytes.remove_prefix(size);
  }
  return escaped;
}

struct ByteInterval {
  size_t offset = 0;
  size_t size = 0;
};

// Returns the parts of a record that are in no key field.
std::vector<ByteInterval> find_payload_intervals(const sort::RecordLayout& layout) {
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

std::string format_rows(const sort::RecordLayout& layout, std::span<const std::byte> records) {
  const std::vector<ByteInterval> payload_intervals = find_payload_intervals(layout);
  std::string rows;
  rows.reserve(records.size() + records.size() / 4);
  std::string payload;
  std::string escaped;
  for (size_t offset = 0; offset < records.size(); offset += layout.get_record_size()) {
    const std::byte* record = &records[offset];
    for (const sort::KeyField& field : layout.get_fields()) {
      if (field.type == sort::FieldType::kBytes) {
        append_text_cell(sort::format_field(field, record), rows);
      } else {
        rows += sort::format_field(field, record);
      }
      rows += ',';
    }
    payload.clear();
    for (const ByteInterval& interval : payload_intervals) {
      payload.append(reinterpret_cast<const char*>(record + interval.offset), interval.size);
    }
    append_text_cell(escape_bytes(payload, escaped), rows);
    rows += '\n';
  }
  return rows;
}

}  // namespace

std::string format_csv_header(const sort::RecordLayout& layout) {
  std::string header;
  std::string escaped;
  for (size_t index = 0; index < layout.get_fields().size(); ++index) {
    const std::string& name = layout.get_fields()[index].name;
    append_text_cell(escape_bytes(name.empty() ? fmt::format("field_{}", index) : name, escaped),
                     header);
    header += ',';
  }
  return header + "payload\n";
}

void append_csv_rows(const sort::RecordLayout& layout, std::span<const std::byte> records,
                     std::string& output) {
  const size_t batch_bytes = kBatchBytes / layout.get_record_size() * layout.get_record_size();
  std::vector<std::string> batches(divide_rounding_up(records.size(), batch_bytes));
  const auto format_batch = [&](size_t index, size_t) {
    const std::span<const std::byte> remaining = records.subspan(index * batch_bytes);
    batches[index] = format_rows(layout, remaining.first(std::min(batch_bytes, remaining.size())));
    return absl::OkStatus();
  };
  RS_CHECK(run_in_parallel(batches.size(), std::thread::hardware_concurrency(), format_batch).ok());
  for (const std::string& batch : batches) output += batch;
}

}  // namespace rangesort::output
