#include "columnar/transforms.h"

#include <algorithm>
#include <array>

#include "base/avx2.h"

namespace rangesort::columnar {
namespace {

__m128i broadcast_byte(std::byte value) { return _mm_set1_epi8(static_cast<char>(value)); }

uint32_t find_bytes(__m128i bytes, __m128i values) {
  return _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, values));
}

uint32_t measure_token(__m128i bytes, __m128i delimiters) {
  return std::countr_zero(find_bytes(bytes, delimiters) | 1U << (TextBuffer::kTokenBytes - 1)) + 1;
}

template <bool kUsesCrc, typename Access>
[[gnu::always_inline]] inline size_t list_distinct_rows(Table table, Access access,
                                                        RowIndex* hash_table, RowIndex* hashes,
                                                        RowIndex* first_rows, RowIndex* indexes) {
  const std::byte* value = table.get_row(table.row_count - 1);
#pragma GCC unroll 4
  for (size_t end = table.row_count; end > 0; --end, value -= table.stride) {
    const size_t hash = kUsesCrc
                            ? access.compute_crc(value) % kHashTableSize
                            : access.hash_value(value) >> (64 - std::countr_zero(kHashTableSize));
    hashes[end - 1] = hash;
    hash_table[hash] = end - 1;
  }
  // The hash table is complete and read-only now, so iterations overlap.
  size_t count = 0;
  value = table.data;
#pragma GCC unroll 4
  for (size_t row = 0; row < table.row_count; ++row, value += table.stride) {
    size_t first_row = hash_table[hashes[row]];
    if (!access.is_equal(value, table.get_row(first_row))) [[unlikely]] {
      // The first row's hash is no longer needed. It names the last row that collided with it.
      RowIndex& other_row = hashes[first_row];
      if (other_row >= row || !access.is_equal(value, table.get_row(other_row))) other_row = row;
      first_row = other_row;
    }
    first_rows[count] = row;
    indexes[row] = count;
    indexes[row] = indexes[first_row];
    count += first_row >= row ? 1 : 0;
  }
  return count;
}

template <typename Access>
RS_AVX2 size_t list_distinct_rows_with_avx2(Table table, Access access, RowIndex* hash_table,
                                            RowIndex* hashes, RowIndex* first_rows,
                                            RowIndex* indexes) {
  return list_distinct_rows</*kUsesCrc=*/true>(table, access, hash_table, hashes, first_rows,
                                               indexes);
}

}  // namespace

bool is_constant(Table table) {
  return dispatch_width(table.width, [table](auto access) {
    constexpr size_t kGroupSize = 8;
    // Most fields that vary do so between these two.
    auto bits = access.find_difference(table.data, table.get_row(table.row_count - 1));
    size_t row = 1;
    for (; row + kGroupSize <= table.row_count && access.is_zero(bits); row += kGroupSize) {
      const std::byte* value = table.get_row(row);
#pragma GCC unroll 8
      for (size_t index = 0; index < kGroupSize; ++index, value += table.stride) {
        bits |= access.find_difference(table.data, value);
      }
    }
    for (; row < table.row_count && access.is_zero(bits); ++row) {
      bits |= access.find_difference(table.data, table.get_row(row));
    }
    return access.is_zero(bits);
  });
}

size_t find_runs(Table table, RowIndex* first_rows) {
  return dispatch_width(table.width, [=](auto access) {
    first_rows[0] = 0;
    size_t count = 1;
    const std::byte* value = table.data;
#pragma GCC unroll 4
    for (size_t row = 1; row < table.row_count; ++row, value += table.stride) {
      first_rows[count] = row;
      count += access.is_equal(value, value + table.stride) ? 0 : 1;
    }
    return count;
  });
}

size_t find_distinct_rows(Table table, RowIndex* hash_table, RowIndex* hashes, RowIndex* first_rows,
                          RowIndex* indexes) {
  return dispatch_width(table.width, [=](auto access) {
    return has_avx2() ? list_distinct_rows_with_avx2(table, access, hash_table, hashes, first_rows,
                                                     indexes)
                      : list_distinct_rows</*kUsesCrc=*/false>(table, access, hash_table, hashes,
                                                               first_rows, indexes);
  });
}

void gather_rows(Table input, const RowIndex* rows, MutableTable output) {
  dispatch_width(output.width, [=](auto access) {
#pragma GCC unroll 4
    for (size_t row = 0; row < output.row_count; ++row) {
      access.copy_value(input.get_row(rows[row]), output.get_row(row));
    }
  });
}

void copy_rows(Table input, MutableTable output) {
  dispatch_width(output.width, [=](auto access) {
#pragma GCC unroll 4
    for (size_t row = 0; row < output.row_count; ++row) {
      access.copy_value(input.get_row(row), output.get_row(row));
    }
  });
}

TextBuffer::TextBuffer(size_t width, size_t row_count, std::byte delimiter, std::byte padding,
                       std::byte* memory)
    : positions_(reinterpret_cast<RowIndex*>(memory)),
      ends_(positions_ + row_count),
      tokens_{reinterpret_cast<std::byte*>(ends_ + row_count), kTokenBytes, row_count},
      text_{tokens_.get_row(row_count), width, row_count, width + kTokenBytes},
      delimiter_(delimiter),
      padding_(padding) {
  std::fill_n(positions_, row_count, 0);
  std::fill_n(text_.data, row_count * text_.stride, padding);
}

void TextBuffer::assign_text(Table text) {
  copy_rows(text, text_);
  const MutableTable rows = text_;
  const __m128i padding = broadcast_byte(padding_);
  for (size_t row = 0; row < rows.row_count; ++row) {
    size_t end = 0;
    for (size_t offset = 0; offset < rows.width; offset += kTokenBytes) {
      const uint32_t text_bits =
          find_bytes(load_value<__m128i>(rows.get_row(row) + offset), padding) ^ 0xffff;
      const size_t size = std::bit_width(2 * text_bits + 1) - 1;
      end = std::max(end, (offset + size) & -size_t{size > 0});
    }
    ends_[row] = end;
  }
}

bool TextBuffer::split_tokens() {
  static constexpr uint64_t kMasks[4] = {UINT64_MAX, UINT64_MAX};
  const TextBuffer buffer = *this;
  const __m128i delimiters = broadcast_byte(delimiter_);
  const __m128i padding = broadcast_byte(padding_);
  bool has_more = false;
  for (size_t row = 0; row < buffer.text_.row_count; ++row) {
    const size_t position = buffer.positions_[row];
    const auto bytes = load_value<__m128i>(buffer.text_.get_row(row) + position);
    const size_t size = measure_token(bytes, delimiters);
    const auto mask =
        load_value<__m128i>(reinterpret_cast<const std::byte*>(kMasks) + kTokenBytes - size);
    store_value(buffer.tokens_.data + row * kTokenBytes, ((bytes ^ padding) & mask) ^ padding);
    buffer.positions_[row] = std::min(position + size, buffer.text_.width);
    has_more |= position + size < buffer.ends_[row];
  }
  return has_more;
}

void TextBuffer::join_tokens() {
  const TextBuffer buffer = *this;
  const __m128i delimiters = broadcast_byte(delimiter_);
  for (size_t row = 0; row < buffer.text_.row_count; ++row) {
    const size_t position = buffer.positions_[row];
    const auto bytes = load_value<__m128i>(buffer.tokens_.data + row * kTokenBytes);
    store_value(buffer.text_.get_row(row) + position, bytes);
    buffer.positions_[row] =
        std::min(position + measure_token(bytes, delimiters), buffer.text_.width);
  }
}

DeltaSummary compute_deltas(Table table, NumberFormat format, uint64_t* deltas) {
  dispatch_format(format, [=](auto format) {
    dispatch_word_width(table.width, [=](auto access) {
      uint64_t previous = 0;
      bool follows_number = false;
      for (size_t row = 0; row < table.row_count; ++row) {
        const uint64_t word = access.load_word(table.get_row(row));
        const uint64_t number = parse_number<decltype(format)::value>(word, table.width);
        const bool is_valid = is_number<decltype(format)::value>(word, table.width);
        deltas[row] = is_valid && follows_number ? number - previous : UINT64_MAX;
        follows_number = is_valid;
        previous = number;
      }
    });
  });
  std::array<uint16_t, 65> counts{};
  for (size_t row = 0; row < table.row_count; ++row) ++counts[std::bit_width(deltas[row] | 1)];
  const size_t exception_bits = 8 * (sizeof(RowIndex) + table.width);
  DeltaSummary best;
  size_t best_bits = SIZE_MAX;
  size_t exception_count = table.row_count;
  for (int bit_count = 1; bit_count <= kMaxPackedBits; ++bit_count) {
    exception_count -= counts[bit_count];
    const size_t bits = table.row_count * bit_count + exception_count * exception_bits;
    if (bits < best_bits) best = {bit_count, exception_count};
    best_bits = std::min(best_bits, bits);
  }
  return best;
}

}  // namespace rangesort::columnar
