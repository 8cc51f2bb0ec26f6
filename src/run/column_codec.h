// Compresses fixed-width records as columns of 8 bytes. A column stores only the bits that vary in
// it, either for each record or once for each distinct value.
//
// If the record size is not a multiple of 8, the last column ends with the record, and its bytes
// that belong to the previous column are zero. A payload has the columns from last to first, then 8
// zero bytes. A column has a header, the varying bits of each dictionary entry or record, and with
// a dictionary an index for each record. Both arrays are packed from the least significant bit and
// padded to a whole byte.
//
// `records` holds from one record to kMaxBlockRecordBytes. `workspace` is as in block_codec.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "run/block_codec.h"

namespace rangesort::run {

// Returns the size of the payload, or 0 if it exceeds `output` or `record_size` is below 8.
size_t compress_columns(std::span<const std::byte> records, uint32_t record_size,
                        std::span<std::byte> output, std::span<std::byte> workspace);

// Fills `records` with those from `first_row` of the `record_count` in `payload`. Returns whether
// that is valid.
bool decompress_columns(std::span<const std::byte> payload, uint32_t record_size,
                        size_t record_count, size_t first_row, std::span<std::byte> records,
                        std::span<std::byte> workspace,
                        Destination destination = Destination::kCache);

// As decompress_columns for one record, without the time to decode whole dictionaries.
bool decompress_record(std::span<const std::byte> payload, size_t record_count, size_t row,
                       std::span<std::byte> record);

// Writes a payload with `row_count` of the records from `first_row`, by copying their bits. Returns
// its size, or 0 if it exceeds `output` or `payload` is invalid.
size_t slice_columns(std::span<const std::byte> payload, uint32_t record_size, size_t record_count,
                     size_t first_row, size_t row_count, std::span<std::byte> output,
                     std::span<std::byte> workspace);

}  // namespace rangesort::run
