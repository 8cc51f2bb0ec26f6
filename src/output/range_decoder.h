// Finds the records and keys in the bytes of a text range file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "base/status.h"
#include "output/range_reader.h"
#include "sort/row.h"
#include "text/text_schema.h"

namespace rangesort::output {

// Gets a record and its offset. The views are valid during the call.
using RowVisitor = std::function<Status(const sort::RowContent& row, uint64_t offset_bytes)>;

// Visits `records`, which are whole. Returns kDataLoss, which names `url`, if one is malformed.
// The first is at `start_offset` of that file.
Status visit_rows(const text::RecordSyntax& syntax, std::span<const std::byte> records,
                  const std::string& url, uint64_t start_offset, const RowVisitor& visit_row);

// Visits the records that start in `offsets`, of which the first is the start of one. Reads and
// checks the blocks that hold `offsets` and those records, in `buffer`, which holds at least one.
// Returns the end of the last record. Fails as above, and as RangeReader does.
Result<uint64_t> visit_range_rows(const text::RecordSyntax& syntax, const RangeReader& reader,
                                  RecordInterval offsets, std::span<std::byte> buffer,
                                  const RowVisitor& visit_row);

}  // namespace rangesort::output
