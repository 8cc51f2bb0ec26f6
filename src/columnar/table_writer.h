// Writes the tables of a payload. See codec.h.
#pragma once

#include <cstddef>
#include <initializer_list>
#include <span>

#include "columnar/bit_arrays.h"
#include "columnar/plan.h"

namespace rangesort::columnar {

// What remains for the tables inside a field. The encoder and the decoder make the same
// reservations, which limits the nesting and the memory of a valid payload.
class NestedMemory {
 public:
  explicit NestedMemory(std::span<std::byte> workspace)
      : bytes_(workspace.first(workspace.size() / 2)) {}

  // These three return null if the field is invalid, since it needs too much.
  RowIndex* enter_indexed_field(size_t row_count) {
    return enter_field() ? reinterpret_cast<RowIndex*>(
                               reserve_bytes((row_count + kIndexGroupSize) * sizeof(RowIndex)))
                         : nullptr;
  }
  std::byte* enter_text_field(size_t width, size_t row_count) {
    return enter_field() ? reserve_bytes(TextBuffer::get_memory_bytes(width, row_count)) : nullptr;
  }
  std::byte* reserve_bytes(size_t size_bytes) {
    size_bytes = round_up(size_bytes, kWordBytes);
    if (size_bytes > bytes_.size()) return nullptr;
    bytes_ = bytes_.subspan(size_bytes);
    return bytes_.data() - size_bytes;
  }

 private:
  static constexpr int kMaxDepth = 8;

  bool enter_field() { return ++depth_ <= kMaxDepth; }

  std::span<std::byte> bytes_;
  int depth_ = 0;
};

// After the output is full, all methods do nothing, and finish_payload returns 0.
class TableWriter {
 public:
  // Uses the second half of `workspace`.
  TableWriter(std::span<std::byte> output, std::span<std::byte> workspace);

  void write_table(Table table, const TablePlan& plan, NestedMemory memory);
  // `lengths` are less 1, and hold a whole number of groups.
  void write_run_lengths(size_t field_size, RowIndex* lengths, size_t run_count);

  void write_header(FieldKind kind, size_t size, std::initializer_list<size_t> bytes = {});
  void write_count(size_t count);
  void write_bytes(const void* bytes, size_t size_bytes);
  // Returns null if the output is full. A word after the bytes may be modified.
  std::byte* append_bytes(size_t size_bytes);

  size_t get_size() const { return size_; }
  // Removes the bytes that were written since get_size() returned `size`.
  void set_size(size_t size) { size_ = size; }
  size_t finish_payload();

 private:
  bool is_full() const { return size_ + kWordBytes > output_.size(); }
  void write_field(Table values, const FieldPlan& field, NestedMemory memory);
  void write_bits(Table values);
  void write_deltas(Table values, NumberFormat format);
  // These two return false, and write nothing, if the field does not suit these values.
  bool write_indexed_field(Table values, const FieldPlan& field, NestedMemory memory);
  bool write_text(Table values, const FieldPlan& field, NestedMemory memory);

  std::span<std::byte> output_;
  size_t size_ = 0;
  RowIndex* hash_table_;
  uint64_t* words_;  // For each row.
};

}  // namespace rangesort::columnar
