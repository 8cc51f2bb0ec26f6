// Records as lines of CSV or JSON Lines. docs/formats.md describes how each type is written.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sort/record_layout.h"

namespace rangesort::output {

enum class RowFormat : uint8_t { kCsv, kJsonLines };

// Thread-safe.
class RowFormatter {
 public:
  // A row has the key fields and `columns`. Without columns, a CSV row ends with `payload`, the
  // record's other bytes. `suffix` is a last column, whose bytes follow each record.
  RowFormatter(RowFormat format, const sort::RecordLayout& layout,
               const std::vector<sort::KeyField>& columns,
               const std::optional<sort::KeyField>& suffix = std::nullopt);

  // With the suffix.
  uint32_t get_record_size() const { return record_size_; }

  // Returns the line that precedes the rows, with its line end, or nothing if the format has none.
  const std::string& get_header() const { return header_; }

  // Writes one line for each record from `offset` of `text`, which it enlarges as needed, and
  // returns the offset after the last line.
  size_t write_rows(std::span<const std::byte> records, std::string& text, size_t offset) const;

 private:
  struct Cell {
    sort::KeyField field;
    std::string prefix;  // The separator, and in JSON the member's name.
  };
  struct ByteInterval {
    size_t offset = 0;
    size_t size = 0;
  };

  static std::vector<ByteInterval> find_payload_intervals(const sort::RecordLayout& layout);
  Cell add_column(const sort::KeyField& field);
  char* write_cell(const sort::KeyField& field, const std::byte* record, char* output) const;

  RowFormat format_;
  uint32_t record_size_;
  std::vector<Cell> cells_;
  std::optional<Cell> suffix_cell_;
  bool has_payload_;
  std::vector<ByteInterval> payload_intervals_;
  std::string header_;
  size_t max_row_bytes_ = 0;
};

}  // namespace rangesort::output
