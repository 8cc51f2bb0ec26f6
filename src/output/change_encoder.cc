#include "output/change_encoder.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/sizes.h"
#include "output/columns.h"

namespace rangesort::output {
namespace {

constexpr std::string_view kChangeColumnName = "_change";
constexpr size_t kChunkBytes = kMiB;
constexpr std::string_view kJsonWhitespace = " \t\r\n";

void append_with_field(std::string_view record, char delimiter, std::string_view value,
                       std::string& text) {
  const size_t end = record.find_last_not_of('\r', record.size() - 2) + 1;
  const size_t terminator_offset = record.size() > 1 ? end : 0;
  text.append(record.substr(0, terminator_offset)).append(1, delimiter).append(value);
  text.append(record.substr(terminator_offset));
}

// Whether the outermost object of the valid JSON `record` has a member kChangeColumnName.
bool has_change_member(std::string_view record) {
  if (record.find(kChangeColumnName) == record.npos && record.find("\\u") == record.npos)
    return false;
  size_t depth = 0;
  for (size_t offset = 0; offset < record.size(); ++offset) {
    depth += record[offset] == '{' || record[offset] == '[';
    depth -= record[offset] == '}' || record[offset] == ']';
    if (record[offset] != '"') continue;
    const size_t begin = offset++;
    while (offset < record.size() && record[offset] != '"')
      offset += record[offset] == '\\' ? 2 : 1;
    const size_t next = record.find_first_not_of(kJsonWhitespace, offset + 1);
    if (depth != 1 || next == record.npos || record[next] != ':') continue;
    const auto name = nlohmann::json::parse(record.substr(begin, offset + 1 - begin), nullptr,
                                            /*allow_exceptions=*/false);
    if (name.is_string() && name.get_ref<const std::string&>() == kChangeColumnName) return true;
  }
  return false;
}

// `record` is an object or an array.
void append_with_member(std::string_view record, std::string_view value, std::string& text) {
  const size_t end = record.find_last_not_of(kJsonWhitespace);
  const char last_byte = record[record.find_last_not_of(kJsonWhitespace, end - 1)];
  text.append(record.substr(0, end));
  if (last_byte != '{' && last_byte != '[') text += ',';
  if (record[end] == '}') text.append("\"").append(kChangeColumnName).append("\":");
  text.append("\"").append(value).append("\"").append(record.substr(end));
}

}  // namespace

sort::KeyField make_change_field(uint32_t record_size, const std::vector<sort::KeyField>& fields) {
  static_assert(get_change_name(ChangeKind::kDelete).size() ==
                get_change_name(ChangeKind::kInsert).size());
  return {.name = make_unused_name(std::string(kChangeColumnName), fields),
          .offset = record_size,
          .length = get_change_name(ChangeKind::kDelete).size(),
          .type = sort::FieldType::kText};
}

std::string make_change_header(const text::RecordSyntax& syntax) {
  std::string header;
  if (syntax.layout.header.empty()) return header;
  std::string name(kChangeColumnName);
  while (std::ranges::count(syntax.layout.column_names, name) > 0) name += '_';
  append_with_field(syntax.layout.header, syntax.format.delimiter, name, header);
  return header;
}

Status ChangeEncoder::add_change(ChangeKind kind, std::string_view record) {
  if (encoding_ != ChangeEncoding::kColumn) {
    text_ += record;
    if (encoding_ == ChangeEncoding::kSuffix) text_ += get_change_name(kind);
    if (encoding_ == ChangeEncoding::kSuffix && format_.is_text()) text_ += '\n';
  } else if (const text::TextFormat& format = format_.get_syntax().format;
             format.kind == text::FormatKind::kJsonLines) {
    if (has_change_member(record)) {
      return make_error(StatusCode::kInvalidArgument,
                        "a changed record has a member {} of its own: read --changes delete and "
                        "--changes insert separately",
                        kChangeColumnName);
    }
    append_with_member(record, get_change_name(kind), text_);
  } else {
    append_with_field(record, format.delimiter, get_change_name(kind), text_);
  }
  return text_.size() < kChunkBytes ? Status() : flush_changes();
}

Status ChangeEncoder::flush_changes() {
  if (text_.empty()) return {};
  RS_ASSIGN_OR_RETURN(const RecordChunk chunk, buffers_.copy_records(text_));
  text_.clear();
  return consume_(chunk);
}

}  // namespace rangesort::output
