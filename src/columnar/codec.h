// Compresses fixed-width records field by field, for runs and for column frames. A payload is a
// stored format. Measurements: journal/field-codec.md.
//
// Integers are little-endian; a number in parentheses is a size in bytes. A column frame is `8e 52
// 53 43 04`, the record size (4), the record count (4), the payload's size (4), the payload, and
// the low half (4) of the records' XXH3-64.
//
// The payload is the table of the records, then 8 zero bytes. A table is its fields from left to
// right. A field is its kind (1), its size `S` (1), and the following. An array is packed from the
// least significant bit, and padded to a byte.
//
// - 0, constant: The value (`S`).
// - 1, bits: A mask (`S`), the bits outside it (`S`), and an array of each row's bits inside it.
// - 2, deltas: The format (1): 0 for big-endian, 1 for little-endian, 2 for ASCII digits. A width
//   (1), an exception count (2), an array of each row's number less the previous one modulo 2^64,
//   then each exception's row (2) and value (`S`). Exceptions, such as row 0, ignore the array.
// - 3, runs: A width (1), a run count (2), an array of each run's length less 1, and the table of
//   their values.
// - 4, dictionary: A value count `N` (2), an array of each row's index in the bits that `N - 1`
//   needs, and the table of the values.
// - 5, text: A delimiter (1), a padding byte (1), a token count (1), and that many tables of 16
//   bytes. A value is its tokens, each up to and including its first delimiter, cut or padded to
//   `S`.
#pragma once

#include <cstddef>
#include <span>

#include "columnar/plan.h"
#include "columnar/table.h"

namespace rangesort::columnar {

inline constexpr size_t kMinRecordSize = kWordBytes;

// Returns the size of the `workspace` arguments below, which are 8-byte aligned. A payload must be
// read with a workspace of its encoder's size. Requires: `max_records_bytes` is from 64 to 256 KiB.
constexpr size_t get_workspace_bytes(size_t max_records_bytes) { return 3 * max_records_bytes; }

// Returns the size of the payload, or 0 if it exceeds `output`.
size_t encode_records(Table records, const TablePlan& plan, std::span<std::byte> output,
                      std::span<std::byte> workspace);

struct Payload {
  std::span<const std::byte> bytes;
  size_t record_size = 0;
  size_t record_count = 0;
};

// Fills `output` with the records from `first_row`. Returns whether the payload is valid, which
// does not depend on the rows; there may be none. Uses only the first half of `workspace`.
bool decode_records(const Payload& payload, size_t first_row, MutableTable output,
                    std::span<std::byte> workspace);

// Sets at least the first `prefix_bytes` of each row of `output`, from the records from
// `first_row`. Requires: `payload` is valid.
void decode_prefixes(const Payload& payload, size_t first_row, size_t prefix_bytes,
                     MutableTable output, std::span<std::byte> workspace);

// Writes a payload with `row_count` of the records from `first_row`, mostly by copying their bits.
// Returns its size, or 0 if it exceeds `output`. Requires: `payload` is valid.
size_t slice_records(const Payload& payload, size_t first_row, size_t row_count,
                     std::span<std::byte> output, std::span<std::byte> workspace);

}  // namespace rangesort::columnar
