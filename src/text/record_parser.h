// What differs between the formats: where a record ends, and how it gives a key.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "text/file_layout.h"
#include "text/record_defect.h"
#include "text/text_format.h"

namespace rangesort::text {

struct ParsedRecord {
  std::string_view key;             // Valid until the parser's next call.
  uint64_t present_field_mask = 0;  // Bit i: the record has the key's field i, even as a null.
  uint64_t empty_field_mask = 0;    // Bit i: that field of a line is empty, and so not present.
  bool is_skipped = false;          // A blank line that is no record.
  std::unique_ptr<RecordDefect> defect;  // A pointer keeps the usual result small.
};

inline ParsedRecord make_defective_record(RecordDefect defect) {
  return {.defect = std::make_unique<RecordDefect>(std::move(defect))};
}

// Not thread-safe.
class RecordParser {
 public:
  virtual ~RecordParser() = default;

  // As CsvScanner::add_line.
  virtual bool add_line(std::string_view /*record*/) { return true; }

  // Returns why `record` has not ended with the lines so far.
  virtual std::optional<RecordDefect> explain_continuation(std::string_view /*record*/) const {
    return std::nullopt;
  }

  // `record` is that of the last add_line. The next add_line starts a new one.
  virtual ParsedRecord parse_record(std::string_view record) = 0;
};

// The arguments must outlive the parser.
std::unique_ptr<RecordParser> make_line_parser(const TextFormat& format);
std::unique_ptr<RecordParser> make_csv_parser(const TextFormat& format, const FileLayout& layout);
std::unique_ptr<RecordParser> make_json_parser(const TextFormat& format);

// Returns the message of a RecordDefect for an error such as that of sort::make_value_error.
std::string describe_value_error(const TextFormat& format, const KeyField& field,
                                 const Status& error);

}  // namespace rangesort::text
