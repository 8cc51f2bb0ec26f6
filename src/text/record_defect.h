// What is wrong with a record, and where.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace rangesort::text {

struct RecordDefect {
  // From 0, at the start of the record or the part that was decoded: a part does not know how many
  // lines precede it.
  uint64_t line_index = 0;
  // From 1. The position of a field; in JSON Lines, that of a byte in its line.
  uint64_t column = 1;
  std::string message;            // Quotes the value. Valid UTF-8 without control characters.
  bool has_wrong_quotes = false;  // So the record's end is doubtful.
  // It has several lines, and wrong quotes or a later line that is a valid record by itself.
  bool may_join_records = false;

  bool operator==(const RecordDefect&) const = default;
};

// Returns "line=L column=C: MESSAGE". `first_line` is the number, from 1, of line_index 0.
std::string describe_defect(const RecordDefect& defect, uint64_t first_line);

// Returns the start of `value` in double quotes, for a message.
std::string quote_value(std::string_view value);

}  // namespace rangesort::text
