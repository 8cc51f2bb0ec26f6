#include <algorithm>

#include "base/record_content.h"
#include "text/csv_scanner.h"
#include "text/record_parser.h"

namespace rangesort::text {
namespace {

class CsvParser final : public RecordParser {
 public:
  CsvParser(const TextFormat& format, const FileLayout& layout)
      : format_(format),
        layout_(layout),
        scanner_(format.delimiter,
                 layout.key_columns.empty() ? 0 : std::ranges::max(layout.key_columns) + 1) {}

  bool add_line(std::string_view record) override { return scanner_.add_line(record); }

  std::optional<RecordDefect> explain_continuation(std::string_view record) const override {
    return scanner_.is_inside_quotes() ? scanner_.find_defect(record) : std::nullopt;
  }

  ParsedRecord parse_record(std::string_view record) override {
    ParsedRecord parsed = parse_fields(record);
    scanner_.start_record();
    return parsed;
  }

 private:
  ParsedRecord parse_fields(std::string_view record) {
    if (scanner_.has_defect()) return make_defective_record(scanner_.find_defect(record).value());
    if (scanner_.get_field_count() != layout_.column_count) {
      if (scanner_.is_blank_line(record)) return {.is_skipped = true};
      return make_defective_record(describe_field_count(record));
    }
    key_.clear();
    for (size_t index = 0; index < format_.key.size(); ++index) {
      const KeyField& field = format_.key[index];
      const size_t column = layout_.key_columns[index];
      const std::string_view text = scanner_.decode_field(record, column, field_buffer_);
      if (text.empty() || text == format_.null_text) {
        key_.add_null(field.order);
      } else if (!key_.try_add_value(field.order, text)) {
        return make_defective_record(scanner_.make_defect(
            record, column,
            describe_value_error(format_, field, sort::make_value_error(field.order, text))));
      }
    }
    return {.key = key_.get_key(), .present_field_mask = UINT64_MAX >> (64 - format_.key.size())};
  }

  RecordDefect describe_field_count(std::string_view record) const {
    return {.column = std::min(scanner_.get_field_count(), layout_.column_count) + 1,
            .message =
                fmt::format("record={} has field_count={}, but the {} has {}",
                            quote_content(remove_terminator(record)), scanner_.get_field_count(),
                            format_.has_header ? "header" : "first record", layout_.column_count)};
  }

  const TextFormat& format_;
  const FileLayout& layout_;
  CsvScanner scanner_;
  std::string field_buffer_;
  sort::KeyBuilder key_;
};

}  // namespace

std::unique_ptr<RecordParser> make_csv_parser(const TextFormat& format, const FileLayout& layout) {
  return std::make_unique<CsvParser>(format, layout);
}

}  // namespace rangesort::text
