#include "output/columns.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace rangesort::output {
namespace {

// More than a spreadsheet or a database table usually has; bounds the size of a formatted row.
constexpr size_t kMaxColumnCount = 1024;

}  // namespace

Result<std::vector<sort::KeyField>> parse_columns(std::string_view specification,
                                                  const sort::RecordLayout& layout) {
  std::vector<sort::KeyField> columns;
  if (specification.empty()) return columns;
  const std::vector<sort::KeyField> key_fields = list_table_fields(layout, {});
  const std::vector<std::string> texts = absl::StrSplit(std::string(specification), ',');
  if (texts.size() > kMaxColumnCount) {
    return make_error(StatusCode::kInvalidArgument,
                      "columns: column_count={} exceeds the limit of {}", texts.size(),
                      kMaxColumnCount);
  }
  for (const std::string& text : texts) {
    RS_ASSIGN_OR_RETURN(sort::KeyField column, sort::parse_field(text, layout.get_record_size(),
                                                                 sort::FieldRole::kColumn));
    if (column.name.empty()) column.name = fmt::format("column_{}", columns.size());
    column.descending = false;
    const auto key_field = std::ranges::find(key_fields, column.name, &sort::KeyField::name);
    if (key_field != key_fields.end() &&
        (key_field->offset != column.offset || key_field->length != column.length)) {
      return make_error(
          StatusCode::kInvalidArgument,
          "columns: name=\"{}\" is that of a key field, so it must have offset={} and "
          "length={}",
          column.name, key_field->offset, key_field->length);
    }
    if (std::ranges::count(columns, column.name, &sort::KeyField::name) > 0) {
      return make_error(StatusCode::kInvalidArgument,
                        "columns: name=\"{}\" is given to two columns", column.name);
    }
    columns.push_back(std::move(column));
  }
  return columns;
}

Result<std::string> normalize_columns(std::string_view specification,
                                      const sort::RecordLayout& layout) {
  RS_ASSIGN_OR_RETURN(const std::vector<sort::KeyField> columns,
                      parse_columns(specification, layout));
  return sort::format_field_list(columns);
}

std::string make_unused_name(std::string name, const std::vector<sort::KeyField>& fields) {
  while (std::ranges::count(fields, name, &sort::KeyField::name) > 0) name += '_';
  return name;
}

std::vector<sort::KeyField> list_table_fields(const sort::RecordLayout& layout,
                                              const std::vector<sort::KeyField>& columns) {
  std::vector<sort::KeyField> fields = layout.get_fields();
  for (size_t index = 0; index < fields.size(); ++index) {
    if (fields[index].name.empty()) {
      fields[index].name = make_unused_name(fmt::format("field_{}", index), fields);
    }
  }
  for (const sort::KeyField& column : columns) {
    const auto key_field = std::ranges::find(fields, column.name, &sort::KeyField::name);
    (key_field == fields.end() ? fields.emplace_back() : *key_field) = column;
  }
  return fields;
}

}  // namespace rangesort::output
