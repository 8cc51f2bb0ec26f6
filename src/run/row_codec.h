// Compresses a block of whole rows field by field, as padded records (row_layout.h).
//
// A payload is a RowPayloadHeader, the width of each slot, the rules of the key, the rows that
// could not be padded, and the payload of the padded records (columnar/codec.h).
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "columnar/codec.h"
#include "run/row_layout.h"

namespace rangesort::run {

// All `workspace` arguments are as in block_codec.h, and all rows are those of one block.

// The rows of a block as padded records. Not thread-safe.
class PaddedRows {
 public:
  // Returns false unless `rows` are whole, and `layout` suits most of them.
  bool try_assign_rows(std::span<const std::byte> rows, const RowLayout& layout);

  columnar::Table get_table() const { return {table_.data(), width_, row_count_}; }

  // Returns the size of the payload, or 0 if it exceeds `output`. The arguments of try_assign_rows
  // must still be valid.
  size_t encode_payload(const columnar::TablePlan& plan, std::span<std::byte> output,
                        std::span<std::byte> workspace) const;

 private:
  const RowLayout* layout_ = nullptr;
  size_t width_ = 0;
  size_t row_count_ = 0;
  std::vector<std::byte> table_;
  std::vector<sort::Row> verbatim_rows_;
};

// Reads parts of a payload. Offsets are those in the decoded rows. Not thread-safe.
class RowPayloadReader {
 public:
  // Returns nothing unless `payload` is valid and has rows of `size_bytes` in all. `payload` and
  // `workspace` must stay unchanged while the reader is used.
  static std::optional<RowPayloadReader> open(std::span<const std::byte> payload, size_t size_bytes,
                                              std::span<std::byte> workspace);

  // The start of each row, and the end of the last.
  std::span<const uint32_t> get_row_offsets() const { return row_offsets_; }

  // Returns false unless whole rows from `offset` fill `output`.
  bool try_decode_rows(size_t offset, std::span<std::byte> output);

  // Returns the key of the row that starts at `offset`. It is valid until the next call of any
  // method. The first call decodes the fields of all keys.
  std::string_view read_key(size_t offset);

  // Writes a payload with the rows between two offsets. Returns its size, or 0 if it exceeds
  // `output`, or unless rows start and end there.
  size_t write_slice(size_t begin_offset, size_t end_offset, std::span<std::byte> output);

 private:
  explicit RowPayloadReader(RowLayout layout) : converter_(std::move(layout)) {}

  std::optional<size_t> find_row(size_t offset) const;
  columnar::MutableTable decode_table(size_t first_row, size_t row_count, size_t prefix_bytes);

  RowConverter converter_;
  std::span<const std::byte> verbatim_rows_;
  columnar::Payload columns_;
  std::vector<uint32_t> row_offsets_;
  std::vector<uint32_t> verbatim_offsets_;  // Likewise, in verbatim_rows_.
  std::span<std::byte> workspace_;
  columnar::Table key_fields_;  // Of all rows, or empty.
};

}  // namespace rangesort::run
