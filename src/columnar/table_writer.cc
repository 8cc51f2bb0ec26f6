#include "columnar/table_writer.h"

#include <algorithm>
#include <bit>

#include "columnar/codec.h"

namespace rangesort::columnar {
namespace {

const TablePlan& get_table_plan(const FieldPlan& field, size_t index) {
  static const TablePlan kEmptyPlan;
  return index < field.tables.size() ? field.tables[index] : kEmptyPlan;
}

}  // namespace

TableWriter::TableWriter(std::span<std::byte> output, std::span<std::byte> workspace)
    : output_(output),
      hash_table_(reinterpret_cast<RowIndex*>(&workspace[workspace.size() / 2])),
      words_(reinterpret_cast<uint64_t*>(hash_table_ + kHashTableSize)) {}

std::byte* TableWriter::append_bytes(size_t size_bytes) {
  size_ += size_bytes;
  return is_full() ? nullptr : &output_[size_ - size_bytes];
}

void TableWriter::write_bytes(const void* bytes, size_t size_bytes) {
  if (std::byte* const output = append_bytes(size_bytes)) std::memcpy(output, bytes, size_bytes);
}

void TableWriter::write_count(size_t count) { write_bytes(&count, sizeof(RowIndex)); }

void TableWriter::write_header(FieldKind kind, size_t size, std::initializer_list<size_t> bytes) {
  write_bytes(&kind, 1);
  write_bytes(&size, 1);
  for (const size_t value : bytes) write_bytes(&value, 1);
}

size_t TableWriter::finish_payload() {
  if (is_full()) return 0;
  store_value<uint64_t>(&output_[size_], 0);
  return size_ + kWordBytes;
}

void TableWriter::write_bits(Table values) {
  uint64_t* const words = words_;
  uint64_t mask = dispatch_word_width(values.width, [=](auto access) {
    const uint64_t first_word = access.load_word(values.data);
    uint64_t varying_bits = 0;
#pragma GCC unroll 4
    for (size_t row = 0; row < values.row_count; ++row) {
      const uint64_t word = access.load_word(values.get_row(row));
      words[row] = word;
      varying_bits |= word ^ first_word;
    }
    return varying_bits;
  });
  if (mask == 0) {
    write_header(FieldKind::kConstant, values.width);
    return write_bytes(values.data, values.width);
  }
  if (std::popcount(mask) > kMaxPackedBits) mask = UINT64_MAX;
  const uint64_t constant_bits = words[0] & ~mask;
  write_header(FieldKind::kBits, values.width);
  write_bytes(&mask, values.width);
  write_bytes(&constant_bits, values.width);
  const size_t bit_count = std::popcount(mask);
  if (std::byte* const output = append_bytes(get_array_bytes(values.row_count, bit_count))) {
    pack_array(values.row_count, bit_count, output, [=, use_bmi2 = sort::has_bmi2()](size_t row) {
      return sort::extract_bits(words[row], mask, use_bmi2);
    });
  }
}

void TableWriter::write_deltas(Table values, NumberFormat format) {
  uint64_t* const deltas = words_;
  const auto [bit_count, exception_count] = compute_deltas(values, format, deltas);
  const size_t array_bytes = get_array_bytes(values.row_count, bit_count);
  const size_t exception_bytes = sizeof(RowIndex) + values.width;
  if (array_bytes + exception_count * exception_bytes > values.row_count * values.width) {
    return write_bits(values);
  }
  write_header(FieldKind::kDeltas, values.width,
               {static_cast<size_t>(format), static_cast<size_t>(bit_count)});
  write_count(exception_count);
  std::byte* const output = append_bytes(array_bytes);
  if (output == nullptr) return;
  const uint64_t limit = uint64_t{1} << bit_count;
  pack_array(values.row_count, bit_count, output,
             [=](size_t row) { return deltas[row] & (limit - 1); });
  for (size_t row = 0; row < values.row_count; ++row) {
    if (deltas[row] < limit) continue;
    write_count(row);
    write_bytes(values.get_row(row), values.width);
  }
}

void TableWriter::write_run_lengths(size_t field_size, RowIndex* lengths, size_t run_count) {
  const size_t bit_count = std::bit_width(*std::max_element(lengths, lengths + run_count));
  write_header(FieldKind::kRuns, field_size, {bit_count});
  write_count(run_count);
  if (std::byte* const output = append_bytes(get_array_bytes(run_count, bit_count))) {
    pack_indexes(lengths, run_count, bit_count, output);
  }
}

bool TableWriter::write_indexed_field(Table values, const FieldPlan& field, NestedMemory memory) {
  const size_t row_count = values.row_count;
  RowIndex* const indexes = memory.enter_indexed_field(row_count);
  if (indexes == nullptr) return false;
  auto* const first_rows = reinterpret_cast<RowIndex*>(words_);
  const bool has_runs = field.kind == FieldKind::kRuns;
  const size_t value_count =
      has_runs
          ? find_runs(values, first_rows)
          : find_distinct_rows(values, hash_table_, first_rows + row_count, first_rows, indexes);
  const size_t index_bits = std::bit_width(value_count - 1);
  const size_t added_bits = has_runs ? value_count * (std::bit_width(row_count / value_count) + 2)
                                     : row_count * index_bits;
  if (static_cast<double>(added_bits) >=
      static_cast<double>(row_count - value_count) * field.value_bits)
    return false;
  const MutableTable distinct_values = {memory.reserve_bytes(value_count * values.width),
                                        values.width, value_count};
  if (distinct_values.data == nullptr) return false;
  gather_rows(values, first_rows, distinct_values);

  if (has_runs) {
    first_rows[value_count] = row_count;
    for (size_t run = 0; run < value_count; ++run) {
      indexes[run] = first_rows[run + 1] - first_rows[run] - 1;
    }
    write_run_lengths(values.width, indexes, value_count);
  } else {
    write_header(FieldKind::kDictionary, values.width);
    write_count(value_count);
    if (std::byte* const output = append_bytes(get_array_bytes(row_count, index_bits))) {
      pack_indexes(indexes, row_count, index_bits, output);
    }
  }
  write_table(distinct_values, get_table_plan(field, 0), memory);
  return true;
}

bool TableWriter::write_text(Table values, const FieldPlan& field, NestedMemory memory) {
  std::byte* const bytes = memory.enter_text_field(values.width, values.row_count);
  if (bytes == nullptr) return false;
  TextBuffer buffer(values.width, values.row_count, field.delimiter, field.padding, bytes);
  buffer.assign_text(values);
  const size_t begin = size_;
  write_header(FieldKind::kText, values.width,
               {static_cast<size_t>(field.delimiter), static_cast<size_t>(field.padding)});
  std::byte* const token_count = append_bytes(1);
  if (token_count == nullptr) return true;
  for (size_t index = 0; index < TextBuffer::kMaxTokenCount; ++index) {
    const bool has_more = buffer.split_tokens();
    write_table(buffer.get_tokens(), get_table_plan(field, index), memory);
    *token_count = static_cast<std::byte>(index + 1);
    if (!has_more) return true;
  }
  size_ = begin;
  return false;
}

void TableWriter::write_field(Table values, const FieldPlan& field, NestedMemory memory) {
  if (field.kind != FieldKind::kBits && is_constant(values)) {
    write_header(FieldKind::kConstant, values.width);
    return write_bytes(values.data, values.width);
  }
  switch (field.kind) {
    case FieldKind::kDeltas:
      return write_deltas(values, field.number_format);
    case FieldKind::kRuns:
    case FieldKind::kDictionary:
      if (write_indexed_field(values, field, memory)) return;
      return write_table(values, get_table_plan(field, 0), memory);
    case FieldKind::kText:
      if (write_text(values, field, memory)) return;
      break;
    case FieldKind::kConstant:
      // The sample missed a rare change.
      if (write_indexed_field(values, {.kind = FieldKind::kRuns, .value_bits = 8}, memory)) return;
      break;
    case FieldKind::kBits:
      break;
  }
  write_table(values, {}, memory);
}

void TableWriter::write_table(Table table, const TablePlan& plan, NestedMemory memory) {
  size_t offset = 0;
  for (const FieldPlan& field : plan) {
    if (is_full()) return;
    write_field(table.select_columns(offset, field.size), field, memory);
    offset += field.size;
  }
  for (; offset < table.width && !is_full(); offset += kWordBytes) {
    write_bits(table.select_columns(offset, std::min(table.width - offset, kWordBytes)));
  }
}

size_t encode_records(Table records, const TablePlan& plan, std::span<std::byte> output,
                      std::span<std::byte> workspace) {
  TableWriter writer(output, workspace);
  writer.write_table(records, plan, NestedMemory(workspace));
  return writer.finish_payload();
}

}  // namespace rangesort::columnar
