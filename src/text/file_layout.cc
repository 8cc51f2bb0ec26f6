#include "text/file_layout.h"

#include <algorithm>
#include <utility>

#include "base/record_content.h"
#include "text/csv_scanner.h"
#include "text/record_defect.h"

namespace rangesort::text {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kSeparatorPrefix = "sep=";
constexpr std::string_view kUsualDelimiters = ",;\t|";
constexpr size_t kMaxListedNameCount = 30;
constexpr size_t kMaxTitleLineCount = 100;

Status check_encoding(const TextFormat& format, std::string_view head) {
  const bool has_mark = head.starts_with("\xff\xfe") || head.starts_with("\xfe\xff") ||
                        head.starts_with("\0\0\xfe\xff"sv);
  // Lines may be binary. The other formats start with ASCII, whose high bytes would be 0.
  const bool has_wide_characters =
      format.kind != FormatKind::kLines && head.size() >= 4 &&
      ((head[0] == 0 && head[2] == 0) || (head[1] == 0 && head[3] == 0));
  if (!has_mark && !has_wide_characters) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "first_bytes={} are those of UTF-16 or UTF-32; save the file as UTF-8, or "
                    "convert it with iconv",
                    quote_content(head.substr(0, 4)));
}

// Returns the terminator of the first line.
std::string detect_terminator(std::string_view text) {
  return text.substr(0, text.find('\n') + 1).ends_with("\r\n") ? "\r\n" : "\n";
}

std::string suggest_delimiter(char delimiter) {
  return delimiter == '\t' ? "set --delimiter tab"
                           : "set --delimiter " + quote_value({&delimiter, 1});
}

// Returns the record at the start of `text`, or nothing if it does not end there.
std::optional<std::string_view> scan_record(std::string_view text, CsvScanner& scanner) {
  scanner.start_record();
  for (size_t end = text.find('\n'); end != std::string_view::npos;
       end = text.find('\n', end + 1)) {
    if (scanner.add_line(text.substr(0, end + 1))) return text.substr(0, end + 1);
  }
  return std::nullopt;
}

// Requires: `record` has no defect.
std::vector<std::string> decode_fields(std::string_view record, char delimiter) {
  CsvScanner scanner(delimiter, std::ranges::count(record, delimiter) + 1);
  scan_record(record, scanner);
  std::vector<std::string> fields(scanner.get_field_count());
  std::string buffer;
  for (size_t index = 0; index < fields.size(); ++index) {
    fields[index] = scanner.decode_field(record, index, buffer);
  }
  return fields;
}

std::string list_names(const std::vector<std::string>& names) {
  std::string list;
  for (size_t index = 0; index < std::min(names.size(), kMaxListedNameCount); ++index) {
    list += (index == 0 ? "" : ", ") + quote_content(names[index]);
  }
  return names.size() > kMaxListedNameCount ? list + ", ..." : list;
}

// Reads the first record of a CSV or TSV file.
class CsvLayoutParser {
 public:
  // `head` ends with LF if it is the whole file. `layout` covers the byte order mark.
  CsvLayoutParser(const TextFormat& format, std::string_view head, bool is_whole_file,
                  FileLayout layout)
      : format_(format),
        head_(head),
        is_whole_file_(is_whole_file),
        layout_(std::move(layout)),
        offset_(layout_.data_offset) {}

  Result<std::optional<FileLayout>> parse_layout() {
    RS_RETURN_IF_ERROR(skip_separator_line());
    start_data();
    skip_empty_lines();
    if (offset_ == head_.size() && is_whole_file_) {
      start_data();
      return layout_;
    }
    if (offset_ > kFileHeadBytes) {
      return make_error(StatusCode::kInvalidArgument,
                        "the file starts with more than {} bytes of empty lines", kFileHeadBytes);
    }

    const size_t max_bytes = format_.has_header ? kMaxHeaderBytes : format_.max_record_bytes;
    const std::string_view text = head_.substr(offset_, max_bytes + 2);
    CsvScanner scanner(format_.delimiter, 0);
    const std::optional<std::string_view> record = scan_record(text, scanner);
    if (!record && !is_whole_file_ && text.size() < max_bytes + 2) return std::nullopt;
    record_ = record.value_or(text);
    if (const std::optional<RecordDefect> defect = scanner.find_defect(record_)) {
      return report_error(describe_defect(*defect, line_));
    }
    if (!record) {
      return report_error(fmt::format(
          "line={}: the first record exceeds max_bytes={}{}", line_, max_bytes,
          text.find('\r') == std::string_view::npos ? "" : "; lines must end with LF or CR LF"));
    }

    layout_.column_count = scanner.get_field_count();
    layout_.terminator = record_.ends_with("\r\n") ? "\r\n" : "\n";
    if (format_.has_header) {
      layout_.header = record_;
      layout_.column_names = decode_fields(record_, format_.delimiter);
    }
    for (const KeyField& field : format_.key) {
      RS_ASSIGN_OR_RETURN(const size_t column, find_column(field));
      layout_.key_columns.push_back(column);
    }
    if (format_.has_header) {
      skip_text(record_);
      start_data();
    }
    return layout_;
  }

 private:
  std::string_view get_line() const {
    const std::string_view rest = head_.substr(offset_);
    return rest.substr(0, rest.find('\n') + 1);
  }

  void skip_text(std::string_view text) {
    offset_ += text.size();
    line_ += std::ranges::count(text, '\n');
  }

  void start_data() {
    layout_.data_offset = offset_;
    layout_.first_data_line = line_;
  }

  void skip_empty_lines() {
    while (offset_ <= kFileHeadBytes && !get_line().empty() &&
           remove_terminator(get_line()).empty()) {
      skip_text(get_line());
    }
  }

  // Excel reads such a line as the name of the delimiter.
  Status skip_separator_line() {
    const std::string_view line = get_line();
    if (!line.starts_with(kSeparatorPrefix)) return {};
    const std::string_view value = remove_terminator(line).substr(kSeparatorPrefix.size());
    if (value.size() != 1) return {};
    if (value.front() != format_.delimiter) {
      return make_error(StatusCode::kInvalidArgument,
                        "line=1: value={} names another delimiter; {}",
                        quote_content(remove_terminator(line)), suggest_delimiter(value.front()));
    }
    skip_text(line);
    return {};
  }

  Result<size_t> find_column(const KeyField& field) const {
    if (!format_.has_header) {
      if (field.position <= layout_.column_count) return field.position - 1;
      return report_error(fmt::format("line={}: the key's position={} exceeds field_count={}",
                                      line_, field.position, layout_.column_count));
    }
    const std::string& name = field.path.front();
    const std::vector<std::string>& names = layout_.column_names;
    const size_t count = std::ranges::count(names, name);
    if (count == 1) return std::ranges::find(names, name) - names.begin();
    if (count > 1) {
      return make_error(StatusCode::kInvalidArgument,
                        "line={}: the header has {} columns with the key's name={}", line_, count,
                        quote_value(name));
    }
    return report_error(
        fmt::format("line={}: the header lacks the key's name={}; it has values={}{}", line_,
                    quote_value(name), list_names(names), explain_missing_name(name)));
  }

  std::string explain_missing_name(const std::string& name) const {
    if (!name.empty() && name.find_first_not_of("0123456789") == std::string::npos) {
      return "; a position requires --no-header";
    }
    std::string_view text = head_.substr(0, kFileHeadBytes).substr(offset_);
    CsvScanner scanner(format_.delimiter, 0);
    for (uint64_t line = line_; line <= line_ + kMaxTitleLineCount;) {
      const std::optional<std::string_view> record = scan_record(text, scanner);
      if (!record) break;
      if (!scanner.has_defect() &&
          std::ranges::count(decode_fields(*record, format_.delimiter), name) > 0) {
        return fmt::format(
            "; line={} has that name: if it is the header, remove the lines above it", line);
      }
      line += std::ranges::count(*record, '\n');
      text.remove_prefix(record->size());
    }
    return "";
  }

  // Adds the most frequent other delimiter of the first record to `message`.
  Status report_error(const std::string& message) const {
    const auto count_delimiter = [&](char delimiter) {
      return delimiter == format_.delimiter ? 0 : std::ranges::count(record_, delimiter);
    };
    const char other = std::ranges::max(kUsualDelimiters, {}, count_delimiter);
    if (count_delimiter(other) == 0) return {StatusCode::kInvalidArgument, message};
    return make_error(StatusCode::kInvalidArgument,
                      "{}; line={} has another usual delimiter: if that separates its fields, {}",
                      message, line_, suggest_delimiter(other));
  }

  const TextFormat& format_;
  const std::string_view head_;
  const bool is_whole_file_;
  FileLayout layout_;
  size_t offset_;
  uint64_t line_ = 1;
  std::string_view record_;
};

Result<std::optional<FileLayout>> parse_csv_layout(const TextFormat& format, std::string_view head,
                                                   bool is_whole_file, const FileLayout& start) {
  if (!is_whole_file || head.ends_with('\n') || head.size() == start.data_offset) {
    return CsvLayoutParser(format, head, is_whole_file, start).parse_layout();
  }
  const std::string terminated_head = std::string(head) + '\n';
  RS_ASSIGN_OR_RETURN(std::optional<FileLayout> layout,
                      CsvLayoutParser(format, terminated_head, true, start).parse_layout());
  if (layout) layout->data_offset = std::min<uint64_t>(layout->data_offset, head.size());
  return layout;
}

}  // namespace

Result<std::optional<FileLayout>> parse_file_layout(const TextFormat& format, std::string_view head,
                                                    bool is_whole_file) {
  if (!is_whole_file && head.size() < kFileHeadBytes) return std::nullopt;
  RS_RETURN_IF_ERROR(check_encoding(format, head));
  FileLayout layout;
  if (head.starts_with(kByteOrderMark)) layout.data_offset = kByteOrderMark.size();
  if (format.has_quoted_fields()) return parse_csv_layout(format, head, is_whole_file, layout);
  if (format.kind == FormatKind::kJsonLines) {
    layout.terminator = detect_terminator(head.substr(0, kFileHeadBytes));
  }
  return layout;
}

Status check_same_columns(const FileLayout& reference, std::string_view reference_name,
                          const FileLayout& layout) {
  if (layout.column_count == 0) return {};
  const auto [name, other_name] =
      std::ranges::mismatch(layout.column_names, reference.column_names);
  if (name != layout.column_names.end() && other_name != reference.column_names.end()) {
    return make_error(StatusCode::kInvalidArgument,
                      "the header has value={} in column={}, but that of {} has value={}",
                      quote_content(*name), name - layout.column_names.begin() + 1, reference_name,
                      quote_content(*other_name));
  }
  if (layout.column_count == reference.column_count) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the file has column_count={}, but {} has column_count={}", layout.column_count,
                    reference_name, reference.column_count);
}

}  // namespace rangesort::text
