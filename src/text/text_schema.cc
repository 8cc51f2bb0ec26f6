#include "text/text_schema.h"

#include <algorithm>
#include <utility>

namespace rangesort::text {
namespace {

// FormatKind has the order of the message's kinds.
constexpr int kFirstMessageKind = proto::TextFormat::LINES;

Result<FileLayout> make_range_layout(const TextFormat& format, const TextSchema& schema) {
  FileLayout layout;
  if (format.has_header && !schema.header.empty()) {
    // The mark is removed in place of one with which the first name may start.
    RS_ASSIGN_OR_RETURN(std::optional<FileLayout> parsed,
                        parse_file_layout(format, std::string(kByteOrderMark) + schema.header,
                                          /*is_whole_file=*/true));
    layout = std::move(parsed).value();
    layout.data_offset = schema.header.size();
  } else if (format.has_quoted_fields() && !format.has_header && schema.column_count > 0) {
    layout.column_count = schema.column_count;
    for (const KeyField& field : format.key) layout.key_columns.push_back(field.position - 1);
  }
  if (layout.header == schema.header && layout.column_count == schema.column_count &&
      std::ranges::all_of(layout.key_columns,
                          [&](size_t column) { return column < layout.column_count; })) {
    return layout;
  }
  return make_error(StatusCode::kInvalidArgument,
                    "column_count={} and a header of size_bytes={} do not fit format={} and key={}",
                    schema.column_count, schema.header.size(), get_format_name(format.kind),
                    schema.options.key);
}

}  // namespace

proto::TextFormat::Kind convert_to_message(FormatKind kind) {
  return static_cast<proto::TextFormat::Kind>(static_cast<int>(kind) + kFirstMessageKind);
}

proto::TextFormat convert_to_message(const TextSchema& schema) {
  proto::TextFormat message;
  message.set_kind(convert_to_message(schema.options.kind));
  if (schema.options.delimiter) message.set_delimiter(*schema.options.delimiter);
  message.set_no_header(schema.options.no_header);
  message.set_null_text(schema.options.null_text);
  message.set_header(schema.header);
  message.set_column_count(schema.column_count);
  return message;
}

Result<TextSchema> read_schema(const proto::TextFormat& message, std::string_view key) {
  if (message.kind() < kFirstMessageKind || message.kind() > proto::TextFormat::Kind_MAX) {
    return make_error(StatusCode::kInvalidArgument, "text_format.kind={} is no format",
                      static_cast<int>(message.kind()));
  }
  TextOptions options{.kind = static_cast<FormatKind>(message.kind() - kFirstMessageKind),
                      .key = std::string(key),
                      .no_header = message.no_header(),
                      .null_text = message.null_text()};
  if (message.has_delimiter()) options.delimiter = message.delimiter();
  return TextSchema{std::move(options), message.header(), message.column_count()};
}

Result<RecordSyntax> RecordSyntax::parse(const TextSchema& schema) {
  RS_ASSIGN_OR_RETURN(TextFormat format, TextFormat::parse(schema.options));
  RS_ASSIGN_OR_RETURN(FileLayout layout, make_range_layout(format, schema));
  return RecordSyntax{std::move(format), std::move(layout)};
}

Result<RecordSyntax> RecordSyntax::parse(const proto::RecordFormat& message) {
  RS_ASSIGN_OR_RETURN(const TextSchema schema, read_schema(message.text_format(), message.key()));
  return parse(schema);
}

bool can_take_format(const proto::TextFormat& known, const proto::RecordFormat& other) {
  proto::RecordFormat format = other;
  format.mutable_text_format()->set_header(known.header());
  format.mutable_text_format()->set_column_count(known.column_count());
  if (format.text_format().SerializeAsString() != known.SerializeAsString()) return false;
  const Result<RecordSyntax> known_syntax = RecordSyntax::parse(format);
  const Result<RecordSyntax> syntax = RecordSyntax::parse(other);
  return known_syntax.ok() && syntax.ok() &&
         check_same_columns(syntax->layout, "", known_syntax->layout).ok();
}

std::string_view RecordSyntax::get_first_field(std::string_view key) const {
  if (format.key.size() == 1) return key;
  return key.substr(0, sort::measure_key_field(format.key.front().order, key).value_or(key.size()));
}

}  // namespace rangesort::text
