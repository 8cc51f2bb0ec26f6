// Records as CSV (RFC 4180, with LF line ends): one column for each key field, then `payload`,
// the record's other bytes. docs/formats.md describes how bytes are written.
#pragma once

#include <cstddef>
#include <span>
#include <string>

#include "sort/record_layout.h"

namespace rangesort::output {

// Returns the header line, with its line end.
std::string format_csv_header(const sort::RecordLayout& layout);

// Appends one line for each record. Requires: `records` holds whole records.
void append_csv_rows(const sort::RecordLayout& layout, std::span<const std::byte> records,
                     std::string& output);

}  // namespace rangesort::output
