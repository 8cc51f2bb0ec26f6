// The records of a chunk with their keys, in any format.
#pragma once

#include <cstddef>
#include <span>
#include <string>

#include "output/output_format.h"
#include "output/range_decoder.h"

namespace rangesort::output {

// Calls `visit_row` with the sort::RowContent of each of `records`, which a reader has returned.
template <typename Visitor>
Status visit_records(const OutputFormat& format, std::span<const std::byte> records,
                     const Visitor& visit_row) {
  if (format.is_text()) {
    return visit_rows(format.get_syntax(), records, "", 0,
                      [&](const sort::RowContent& row, uint64_t) {
                        visit_row(row);
                        return Status();
                      });
  }
  const sort::RecordLayout& layout = format.get_layout();
  std::string key(layout.get_key_size(), '\0');
  for (; !records.empty(); records = records.subspan(layout.get_record_size())) {
    layout.normalize_key(records.data(), reinterpret_cast<std::byte*>(key.data()));
    visit_row(sort::RowContent{
        key, {reinterpret_cast<const char*>(records.data()), layout.get_record_size()}});
  }
  return {};
}

}  // namespace rangesort::output
