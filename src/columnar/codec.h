// Compresses fixed-width records field by field, for runs and for column frames. A payload is a
// stored format: see "Column frames" in docs/formats.md. Measurements: journal/field-codec.md.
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
