// The fields of a record that `--columns` names, and the table that they form with the key fields.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "sort/record_layout.h"

namespace rangesort::output {

// Parses comma-separated fields in the syntax of a key, with the added type `text`. A column with
// the name, offset and length of a key field gives that field another type. An empty
// specification has no columns. Errors are kInvalidArgument.
Result<std::vector<sort::KeyField>> parse_columns(std::string_view specification,
                                                  const sort::RecordLayout& layout);

// Returns the canonical form of `specification`, in which every column has a name.
Result<std::string> normalize_columns(std::string_view specification,
                                      const sort::RecordLayout& layout);

// Returns `name`, with underscores appended while one of `fields` has that name.
std::string make_unused_name(std::string name, const std::vector<sort::KeyField>& fields);

// Returns the key fields, then the other `columns`. Each has a name.
std::vector<sort::KeyField> list_table_fields(const sort::RecordLayout& layout,
                                              const std::vector<sort::KeyField>& columns);

}  // namespace rangesort::output
