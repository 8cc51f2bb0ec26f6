// Decodes and slices payloads. Only the structure of a payload can be invalid: an index beyond its
// dictionary selects the last value, and so on.
#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "columnar/codec.h"
#include "columnar/table_writer.h"

namespace rangesort::columnar {
namespace {

// A field up to its nested tables.
struct Field {
  FieldKind kind{};
  size_t size = 0;
  size_t row_count = 0;
  const std::byte* begin = nullptr;  // In the payload.

  BitArray array;
  // Of kConstant; the mask and the other bits of kBits; the exceptions of kDeltas.
  const std::byte* bytes = nullptr;
  size_t count = 0;  // Of exceptions, runs, values or tokens.
  NumberFormat number_format{};
  std::byte delimiter{};
  std::byte padding{};

  // For the nested tables.
  RowIndex* indexes = nullptr;  // kRuns has its lengths here.
  std::byte* values = nullptr;

  uint64_t load_word(const std::byte* value) const {
    return load_value<uint64_t>(value) & UINT64_MAX >> 8 * (kWordBytes - size);
  }
  const std::byte* get_exception(size_t index) const {
    return bytes + index * (sizeof(RowIndex) + size);
  }
  size_t get_exception_row(size_t index) const {
    return index < count ? load_value<RowIndex>(get_exception(index)) : row_count;
  }
};

void decode_bits(const Field& field, size_t first_row, MutableTable output) {
  dispatch_word_width(field.size, [=, array = field.array, mask = field.load_word(field.bytes),
                                   constant_bits = field.load_word(field.bytes + field.size),
                                   use_bmi2 = sort::has_bmi2()](auto access) {
#pragma GCC unroll 4
    for (size_t row = 0; row < output.row_count; ++row) {
      access.store_word(
          sort::deposit_bits(array.load_element(first_row + row), mask, use_bmi2) | constant_bits,
          output.get_row(row));
    }
  });
}

template <NumberFormat kFormat, typename Access>
void decode_deltas(const Field& field, size_t first_row, MutableTable output, Access access) {
  const BitArray array = field.array;
  const uint64_t mask = (uint64_t{1} << array.bit_count) - 1;
  const size_t end_row = first_row + output.row_count;
  for (size_t index = 0; field.get_exception_row(index) < end_row; ++index) {
    const size_t end = std::min(field.get_exception_row(index + 1), end_row);
    if (end <= first_row) continue;
    size_t row = field.get_exception_row(index);
    const uint64_t word = field.load_word(field.get_exception(index) + sizeof(RowIndex));
    if (row >= first_row) access.store_word(word, output.get_row(row - first_row));
    uint64_t number = parse_number<kFormat>(word, output.width);
    for (++row; row < first_row; ++row) number += array.load_element(row) & mask;
    for (; row < end; ++row) {
      number += array.load_element(row) & mask;
      access.store_word(format_number<kFormat>(number, output.width),
                        output.get_row(row - first_row));
    }
  }
}

// The runs that hold some rows.
struct RunRange {
  size_t first_run = 0;
  size_t run_count = 0;
};

// Moves the lengths of those runs to the start of `lengths`, without the other rows.
RunRange select_runs(RowIndex* lengths, size_t first_row, size_t row_count) {
  if (row_count == 0) return {};
  RunRange range;
  for (; first_row > lengths[range.first_run]; ++range.first_run) {
    first_row -= lengths[range.first_run] + 1;
  }
  lengths[range.first_run] -= first_row;
  for (; row_count > 0; ++range.run_count) {
    const size_t length =
        std::min<size_t>(lengths[range.first_run + range.run_count] + 1, row_count);
    lengths[range.run_count] = length - 1;
    row_count -= length;
  }
  return range;
}

// Replaces the lengths of runs by the run of each row.
void expand_runs(RowIndex* indexes, size_t run_count, size_t row_count) {
  // A short run is filled with two stores, which also modify rows of the earlier runs.
  constexpr size_t kFilledCount = 2 * sizeof(__m128i) / sizeof(RowIndex);
  for (size_t run = run_count; run-- > 0;) {
    const size_t length = indexes[run] + 1;
    if (length <= kFilledCount && row_count >= run + kFilledCount) {
      std::fill_n(indexes + row_count - kFilledCount, kFilledCount, run);
    } else {
      std::fill_n(indexes + row_count - length, length, run);
    }
    row_count -= length;
  }
}

class TableReader {
 public:
  explicit TableReader(std::span<const std::byte> payload)
      : next_(payload.data()), end_(payload.data() + payload.size()) {}

  bool is_at_end() const { return end_ - next_ == kWordBytes; }

  // Returns false if the table is invalid. Stops after the field that ends `prefix_bytes`.
  bool decode_table(size_t row_count, size_t first_row, MutableTable output, NestedMemory memory,
                    size_t prefix_bytes = SIZE_MAX) {
    for (size_t offset = 0; offset < std::min(output.width, prefix_bytes);) {
      NestedMemory field_memory = memory;
      Field field = {.row_count = row_count};
      if (!parse_field(output.width - offset, field, field_memory) ||
          !decode_field(field, first_row, output.select_columns(offset, field.size),
                        field_memory)) {
        return false;
      }
      offset += field.size;
    }
    return true;
  }

  // Requires: the table is valid.
  void slice_table(size_t width, size_t row_count, size_t first_row, size_t slice_count,
                   NestedMemory memory, TableWriter& writer) {
    for (size_t offset = 0; offset < width;) {
      NestedMemory field_memory = memory;
      Field field = {.row_count = row_count};
      parse_field(width - offset, field, field_memory);
      slice_field(field, first_row, slice_count, field_memory, writer);
      offset += field.size;
    }
  }

 private:
  // Returns null if the bytes, and a word after them, are missing.
  const std::byte* read_bytes(size_t size_bytes) {
    if (size_bytes + kWordBytes > static_cast<size_t>(end_ - next_)) return nullptr;
    return std::exchange(next_, next_ + size_bytes);
  }

  // Returns SIZE_MAX if it is missing.
  template <typename Integer>
  size_t read_integer() {
    const std::byte* const bytes = read_bytes(sizeof(Integer));
    return bytes == nullptr ? SIZE_MAX : load_value<Integer>(bytes);
  }

  bool read_count(Field& field) {
    field.count = read_integer<RowIndex>();
    return field.count > 0 && field.count <= kMaxRowCount;
  }

  bool read_array(size_t count, size_t bit_count, Field& field) {
    field.array = {read_bytes(get_array_bytes(count, bit_count)), bit_count};
    return field.array.data != nullptr;
  }

  static bool reserve_values(Field& field, NestedMemory& memory) {
    field.indexes = memory.enter_indexed_field(field.row_count);
    field.values = memory.reserve_bytes(field.count * field.size);
    return field.indexes != nullptr && field.values != nullptr;
  }

  bool parse_bits(Field& field) {
    field.bytes = read_bytes(2 * field.size);
    if (field.size > kWordBytes || field.bytes == nullptr) return false;
    const size_t bit_count = std::popcount(field.load_word(field.bytes));
    return (bit_count <= kMaxPackedBits || bit_count == 64) &&
           read_array(field.row_count, bit_count, field);
  }

  bool parse_deltas(Field& field) {
    const size_t format = read_integer<uint8_t>();
    const size_t bit_count = read_integer<uint8_t>();
    if (field.size > kWordBytes || format > static_cast<size_t>(NumberFormat::kDecimal) ||
        bit_count > kMaxPackedBits || !read_count(field) ||
        !read_array(field.row_count, bit_count, field)) {
      return false;
    }
    field.number_format = static_cast<NumberFormat>(format);
    field.bytes = read_bytes(field.count * (sizeof(RowIndex) + field.size));
    if (field.bytes == nullptr || field.get_exception_row(0) != 0) return false;
    for (size_t index = 0; index < field.count; ++index) {
      if (field.get_exception_row(index) >= field.get_exception_row(index + 1)) return false;
    }
    return true;
  }

  bool parse_runs(Field& field, NestedMemory& memory) {
    const size_t bit_count = read_integer<uint8_t>();
    if (bit_count > 8 * sizeof(RowIndex) || !read_count(field) || field.count > field.row_count ||
        !read_array(field.count, bit_count, field) || !reserve_values(field, memory)) {
      return false;
    }
    unpack_indexes(field.array, 0, field.count, field.indexes);
    return std::accumulate(field.indexes, field.indexes + field.count, field.count) ==
           field.row_count;
  }

  bool parse_text(Field& field, NestedMemory& memory) {
    field.delimiter = static_cast<std::byte>(read_integer<uint8_t>());
    field.padding = static_cast<std::byte>(read_integer<uint8_t>());
    field.count = read_integer<uint8_t>();
    field.values = memory.enter_text_field(field.size, field.row_count);
    return field.count <= TextBuffer::kMaxTokenCount && field.values != nullptr;
  }

  bool parse_field(size_t max_size, Field& field, NestedMemory& memory) {
    field.begin = next_;
    field.kind = static_cast<FieldKind>(read_integer<uint8_t>());
    field.size = read_integer<uint8_t>();
    if (field.size == 0 || field.size > max_size) return false;
    switch (field.kind) {
      case FieldKind::kConstant:
        field.bytes = read_bytes(field.size);
        return field.bytes != nullptr;
      case FieldKind::kBits:
        return parse_bits(field);
      case FieldKind::kDeltas:
        return parse_deltas(field);
      case FieldKind::kRuns:
        return parse_runs(field, memory);
      case FieldKind::kDictionary:
        return read_count(field) &&
               read_array(field.row_count, std::bit_width(field.count - 1), field) &&
               reserve_values(field, memory);
      case FieldKind::kText:
        return parse_text(field, memory);
    }
    return false;
  }

  bool decode_field(const Field& field, size_t first_row, MutableTable output,
                    NestedMemory memory) {
    switch (field.kind) {
      case FieldKind::kConstant:
        copy_rows({field.bytes, field.size, output.row_count, /*stride=*/0}, output);
        return true;
      case FieldKind::kBits:
        decode_bits(field, first_row, output);
        return true;
      case FieldKind::kDeltas:
        dispatch_format(field.number_format, [&](auto format) {
          dispatch_word_width(field.size, [&](auto access) {
            decode_deltas<decltype(format)::value>(field, first_row, output, access);
          });
        });
        return true;
      case FieldKind::kRuns: {
        const auto [first_run, run_count] = select_runs(field.indexes, first_row, output.row_count);
        expand_runs(field.indexes, run_count, output.row_count);
        return decode_indexed_rows(field, first_run, run_count, output, memory);
      }
      case FieldKind::kDictionary:
        return decode_dictionary(field, first_row, output, memory);
      case FieldKind::kText:
        return decode_text(field, first_row, output, memory);
    }
    return false;
  }

  // The field's indexes are relative to `first_value`.
  bool decode_indexed_rows(const Field& field, size_t first_value, size_t value_count,
                           MutableTable output, NestedMemory memory) {
    const MutableTable values = {field.values, field.size, value_count};
    if (!decode_table(field.count, first_value, values, memory)) return false;
    gather_rows(values, field.indexes, output);
    return true;
  }

  bool decode_dictionary(const Field& field, size_t first_row, MutableTable output,
                         NestedMemory memory) {
    unpack_indexes(field.array, first_row, output.row_count, field.indexes);
    // They are below 2^15, and SSE2 has only a signed minimum.
    for (RowIndex& index : std::span(field.indexes, output.row_count)) {
      index = std::min<int16_t>(index, field.count - 1);
    }
    if (output.row_count > 1) return decode_indexed_rows(field, 0, field.count, output, memory);
    const size_t first_value = output.row_count == 0 ? 0 : std::exchange(field.indexes[0], 0);
    return decode_indexed_rows(field, first_value, output.row_count, output, memory);
  }

  bool decode_text(const Field& field, size_t first_row, MutableTable output, NestedMemory memory) {
    TextBuffer buffer(field.size, output.row_count, field.delimiter, field.padding, field.values);
    for (size_t index = 0; index < field.count; ++index) {
      if (!decode_table(field.row_count, first_row, buffer.get_tokens(), memory)) return false;
      buffer.join_tokens();
    }
    copy_rows(buffer.get_text(), output);
    return true;
  }

  void slice_field(const Field& field, size_t first_row, size_t slice_count, NestedMemory memory,
                   TableWriter& writer) {
    const auto copy_header_and_array = [&] {
      writer.write_bytes(field.begin, field.array.data - field.begin);
      if (std::byte* const output =
              writer.append_bytes(get_array_bytes(slice_count, field.array.bit_count))) {
        field.array.copy_elements(first_row, slice_count, output);
      }
    };
    switch (field.kind) {
      case FieldKind::kConstant:
        return writer.write_bytes(field.begin, next_ - field.begin);
      case FieldKind::kBits:
        return copy_header_and_array();
      case FieldKind::kDeltas:
        return slice_deltas(field, first_row, slice_count, memory, writer);
      case FieldKind::kRuns: {
        const auto [first_run, run_count] = select_runs(field.indexes, first_row, slice_count);
        writer.write_run_lengths(field.size, field.indexes, run_count);
        return slice_table(field.size, field.count, first_run, run_count, memory, writer);
      }
      case FieldKind::kDictionary: {
        const std::byte* const values = next_;
        if (field.count > slice_count &&
            slice_values(field, first_row, slice_count, memory, writer))
          return;
        next_ = values;
        copy_header_and_array();
        decode_table(field.count, 0, {field.values, field.size, 0}, memory);
        return writer.write_bytes(values, next_ - values);
      }
      case FieldKind::kText:
        writer.write_bytes(field.begin, next_ - field.begin);
        for (size_t index = 0; index < field.count; ++index) {
          slice_table(TextBuffer::kTokenBytes, field.row_count, first_row, slice_count, memory,
                      writer);
        }
    }
  }

  // The first row becomes an exception.
  void slice_deltas(const Field& field, size_t first_row, size_t slice_count, NestedMemory memory,
                    TableWriter& writer) {
    size_t begin = 0;
    while (field.get_exception_row(begin) <= first_row) ++begin;
    size_t end = begin;
    while (field.get_exception_row(end) < first_row + slice_count) ++end;
    writer.write_header(FieldKind::kDeltas, field.size,
                        {static_cast<size_t>(field.number_format), field.array.bit_count});
    writer.write_count(1 + end - begin);
    if (std::byte* const output =
            writer.append_bytes(get_array_bytes(slice_count, field.array.bit_count))) {
      field.array.copy_elements(first_row, slice_count, output);
    }
    std::byte first_value[kWordBytes];
    decode_field(field, first_row, {first_value, field.size, 1}, memory);
    writer.write_count(0);
    writer.write_bytes(first_value, field.size);
    for (size_t index = begin; index < end; ++index) {
      writer.write_count(field.get_exception_row(index) - first_row);
      writer.write_bytes(field.get_exception(index) + sizeof(RowIndex), field.size);
    }
  }

  // Writes a few rows of a dictionary without it, unless that is larger.
  bool slice_values(const Field& field, size_t first_row, size_t slice_count, NestedMemory memory,
                    TableWriter& writer) {
    std::array<std::byte, 4096> bytes;
    if (slice_count * field.size > bytes.size()) return false;
    const MutableTable values = {bytes.data(), field.size, slice_count};
    decode_field(field, first_row, values, memory);
    const size_t begin = writer.get_size();
    writer.write_table(values, {}, memory);
    const size_t unused_index_bytes = (field.row_count - slice_count) * field.array.bit_count / 8;
    if (writer.get_size() - begin + unused_index_bytes <= static_cast<size_t>(next_ - field.begin))
      return true;
    writer.set_size(begin);
    return false;
  }

  const std::byte* next_;
  const std::byte* end_;
};

}  // namespace

bool decode_records(const Payload& payload, size_t first_row, MutableTable output,
                    std::span<std::byte> workspace) {
  TableReader reader(payload.bytes);
  return reader.decode_table(payload.record_count, first_row, output, NestedMemory(workspace)) &&
         reader.is_at_end();
}

void decode_prefixes(const Payload& payload, size_t first_row, size_t prefix_bytes,
                     MutableTable output, std::span<std::byte> workspace) {
  TableReader(payload.bytes)
      .decode_table(payload.record_count, first_row, output, NestedMemory(workspace), prefix_bytes);
}

size_t slice_records(const Payload& payload, size_t first_row, size_t row_count,
                     std::span<std::byte> output, std::span<std::byte> workspace) {
  TableWriter writer(output, workspace);
  TableReader(payload.bytes)
      .slice_table(payload.record_size, payload.record_count, first_row, row_count,
                   NestedMemory(workspace), writer);
  return writer.finish_payload();
}

}  // namespace rangesort::columnar
