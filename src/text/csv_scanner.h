// The syntax of one CSV record.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "text/line_text.h"
#include "text/record_defect.h"

namespace rangesort::text {

// Finds a record's fields, one line at a time. After a line it has one of two states: the record
// has ended, or a quoted field continues. Malformed records end by the same rule: text after a
// closing quote continues the field without quotes.
//
// It keeps only offsets, so the record may move between calls. Not thread-safe.
class CsvScanner {
 public:
  // Only the first `stored_field_count` fields can be decoded or located.
  CsvScanner(char delimiter, size_t stored_field_count);

  void start_record(bool is_inside_quotes = false);

  // `record` is that of the last call, if any, and one more line with its LF. Returns whether the
  // record has ended. Requires: it had not, and it is below 4 GiB.
  bool add_line(std::string_view record);

  // Returns the first error in the lines so far, or else their unclosed quote.
  std::optional<RecordDefect> find_defect(std::string_view record) const;
  bool has_defect() const { return state_.error != Error::kNone || state_.is_inside_quotes; }
  bool is_inside_quotes() const { return state_.is_inside_quotes; }

  // The others require that the record has ended without a defect.

  size_t get_field_count() const { return state_.field_count; }
  uint32_t get_field_offset(size_t index) const {
    return index == 0 ? 0 : field_ends_[index - 1] + 1;
  }
  bool is_blank_line(std::string_view record) const {
    return state_.field_count == 1 && is_blank(record);
  }

  // The result is a part of `record` or `buffer`.
  std::string_view decode_field(std::string_view record, size_t index, std::string& buffer) const;

  // Returns a defect at the start of that field.
  RecordDefect make_defect(std::string_view record, size_t index, std::string message) const;

 private:
  enum class Error : uint8_t { kNone, kTextAfterQuote, kCarriageReturn };

  struct State {
    uint32_t scanned_bytes = 0;
    uint32_t field_count = 0;   // Of those that have ended.
    uint32_t field_offset = 0;  // Of the next.
    uint32_t quote_end = 0;     // After that field's last closing quote; 0 if it has none.
    bool is_inside_quotes = false;
    Error error = Error::kNone;
  };

  struct FieldSpan {
    uint32_t index = 0;
    uint32_t offset = 0;
    uint32_t end_offset = 0;
  };

  void end_field(State& state, uint32_t end_offset);
  void record_error(State& state, Error error, uint32_t end_offset);

  const char delimiter_;
  State state_;
  FieldSpan error_field_;
  std::vector<uint32_t> field_ends_;
};

}  // namespace rangesort::text
