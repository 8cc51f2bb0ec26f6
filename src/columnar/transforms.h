// The operations that turn a field into a smaller or more regular table, and back.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "columnar/table.h"

namespace rangesort::columnar {

using RowIndex = uint16_t;
inline constexpr size_t kMaxRowCount = size_t{1} << 15;

// All tables have at most kMaxRowCount rows. Those that are searched have at least one.

bool is_constant(Table table);

// Lists the rows that differ from the previous one, and row 0. Returns their number.
// `first_rows` holds an index for each row.
size_t find_runs(Table table, RowIndex* first_rows);

inline constexpr size_t kHashTableSize = 8192;

// Lists the first row of each value, sets `indexes` to each row's position in that list, and
// returns its size. A value may be listed again after hash collisions. `hash_table` holds
// kHashTableSize indexes, and the other arrays one for each row.
size_t find_distinct_rows(Table table, RowIndex* hash_table, RowIndex* hashes, RowIndex* first_rows,
                          RowIndex* indexes);

// Sets each row of `output` to the row of `input` that `rows` names.
void gather_rows(Table input, const RowIndex* rows, MutableTable output);
// With a stride of 0, `input` repeats one row.
void copy_rows(Table input, MutableTable output);

// Divides rows of text into tokens, or joins them. A token ends with a delimiter, or after
// kTokenBytes. Its table has that width, and is filled up with padding, as the text is.
class TextBuffer {
 public:
  static constexpr size_t kTokenBytes = 16;
  static constexpr size_t kMaxTokenCount = 16;

  static size_t get_memory_bytes(size_t width, size_t row_count) {
    return row_count * (sizeof(RowIndex) * 2 + width + 2 * kTokenBytes);
  }

  // Starts with rows of padding. `memory` is 2-byte aligned and holds get_memory_bytes.
  TextBuffer(size_t width, size_t row_count, std::byte delimiter, std::byte padding,
             std::byte* memory);

  MutableTable get_text() const { return text_; }
  MutableTable get_tokens() const { return tokens_; }

  void assign_text(Table text);
  // Sets the tokens to the next ones of the text. Returns whether more than padding follows them.
  bool split_tokens();
  // Appends the tokens to the text, as far as they fit.
  void join_tokens();

 private:
  RowIndex* positions_;
  RowIndex* ends_;  // Of what is not padding.
  MutableTable tokens_;
  MutableTable text_;
  std::byte delimiter_;
  std::byte padding_;
};

// Conversions between a value of `width` bytes, as a little-endian word, and its number.
enum class NumberFormat : uint8_t { kBigEndian, kLittleEndian, kDecimal };

// Returns an arbitrary number for a word that is not decimal digits.
template <NumberFormat kFormat>
uint64_t parse_number(uint64_t word, size_t width) {
  if constexpr (kFormat == NumberFormat::kLittleEndian) return word;
  word <<= 8 * (kWordBytes - width);
  if constexpr (kFormat == NumberFormat::kBigEndian) return __builtin_bswap64(word);
  word = (word & 0x0f0f'0f0f'0f0f'0f0f) * (10 << 8 | 1) >> 8;
  word = (word & 0x00ff'00ff'00ff'00ff) * (100 << 16 | 1) >> 16;
  return (word & 0x0000'ffff'0000'ffff) * (uint64_t{10'000} << 32 | 1) >> 32;
}

// Returns whether format_number restores a word from its number.
template <NumberFormat kFormat>
bool is_number(uint64_t word, size_t width) {
  if constexpr (kFormat != NumberFormat::kDecimal) return true;
  const uint64_t digits = (word ^ 0x3030'3030'3030'3030) << 8 * (kWordBytes - width);
  return ((digits | (digits + 0x0606'0606'0606'0606)) & 0xf0f0'f0f0'f0f0'f0f0) == 0;
}

// Returns an arbitrary word for a number that does not fit.
template <NumberFormat kFormat>
uint64_t format_number(uint64_t number, size_t width) {
  if constexpr (kFormat == NumberFormat::kLittleEndian) return number;
  if constexpr (kFormat == NumberFormat::kBigEndian) {
    return __builtin_bswap64(number) >> 8 * (kWordBytes - width);
  }
  // Each step divides the lanes of the word into a quotient and a remainder.
  const uint64_t high = static_cast<uint32_t>(number) / 10'000;
  uint64_t word = (number << 32) - high * ((uint64_t{10'000} << 32) - 1);
  const uint64_t hundreds = word * 10'486 >> 20 & 0x0000'007f'0000'007f;
  word = (word << 16) - hundreds * ((100 << 16) - 1);
  const uint64_t tens = word * 103 >> 10 & 0x000f'000f'000f'000f;
  word = (word << 8) - tens * ((10 << 8) - 1);
  return (word | 0x3030'3030'3030'3030) >> 8 * (kWordBytes - width);
}

// Returns visit(format), where `format` is a std::integral_constant.
template <typename Visit>
auto dispatch_format(NumberFormat format, Visit visit) {
  using enum NumberFormat;
  if (format == kBigEndian) return visit(std::integral_constant<NumberFormat, kBigEndian>());
  if (format == kDecimal) return visit(std::integral_constant<NumberFormat, kDecimal>());
  return visit(std::integral_constant<NumberFormat, kLittleEndian>());
}

inline constexpr int kMaxPackedBits = 56;

// Sets `deltas` to each row's number less the previous one, or to UINT64_MAX unless both are
// numbers. Rows whose delta exceeds `bit_count` must be stored whole.
struct DeltaSummary {
  int bit_count = 0;
  size_t exception_count = 0;
};
DeltaSummary compute_deltas(Table table, NumberFormat format, uint64_t* deltas);

}  // namespace rangesort::columnar
