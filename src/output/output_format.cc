#include "output/output_format.h"

#include <algorithm>
#include <tuple>

#include "sort/key_text.h"
#include "text/key_values.h"

namespace rangesort::output {

Result<OutputFormat> OutputFormat::parse(const Manifest& manifest) {
  if (manifest.text) {
    RS_ASSIGN_OR_RETURN(text::RecordSyntax syntax, text::RecordSyntax::parse(*manifest.text));
    return OutputFormat(std::move(syntax));
  }
  RS_ASSIGN_OR_RETURN(sort::RecordLayout layout,
                      sort::RecordLayout::parse(manifest.key, manifest.record_size));
  return OutputFormat(std::move(layout));
}

Result<OutputFormat> OutputFormat::parse(const proto::RecordFormat& message) {
  Manifest manifest{.record_size = message.record_size(), .key = message.key()};
  if (message.has_text_format()) {
    RS_ASSIGN_OR_RETURN(manifest.text, text::read_schema(message.text_format(), message.key()));
  }
  return parse(manifest);
}

bool OutputFormat::can_merge_with(const OutputFormat& other) const {
  return is_sorted_as(other) &&
         (is_text() || get_layout().get_fields().size() == other.get_layout().get_fields().size());
}

bool OutputFormat::is_sorted_as(const OutputFormat& other) const {
  if (is_text() != other.is_text()) return false;
  if (is_text()) {
    const auto& [format, layout] = get_syntax();
    return format.get_canonical_options() == other.get_syntax().format.get_canonical_options() &&
           (layout.column_count == 0 ||
            text::check_same_columns(layout, "", other.get_syntax().layout).ok());
  }
  // Field names have no effect on order, so they may differ.
  const auto get_order = [](const sort::KeyField& field) {
    return std::tuple(field.offset, field.length, field.type, field.descending);
  };
  const auto& fields = other.get_layout().get_fields();
  return get_layout().get_record_size() == other.get_layout().get_record_size() &&
         std::ranges::mismatch(fields, get_layout().get_fields(), {}, get_order, get_order).in1 ==
             fields.end();
}

std::string_view OutputFormat::get_first_field(std::string_view key) const {
  return is_text() ? get_syntax().get_first_field(key)
                   : key.substr(0, get_layout().get_first_field_size());
}

std::string OutputFormat::format_key(std::string_view key) const {
  return is_text() ? text::format_key_values(get_syntax().format, key)
                   : sort::format_key(get_layout(), key);
}

}  // namespace rangesort::output
