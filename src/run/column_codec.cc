#include "run/column_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/memory_copy.h"
#include "sort/extract_bits.h"

namespace rangesort::run {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kMaxRecordCount = kMaxBlockRecordBytes / kWordBytes;
// The widest field that one word holds at any bit offset. Wider fields are stored as whole words.
constexpr int kMaxPackedBits = 56;
constexpr int kHashBits = 13;
constexpr size_t kIndexesPerWord = kWordBytes / sizeof(uint16_t);
static_assert(kIndexesPerWord * std::bit_width(kMaxRecordCount - 1) <= kMaxPackedBits);

struct [[gnu::packed]] ColumnHeader {
  uint64_t constant_bits;
  uint64_t varying_mask;
  uint16_t dictionary_size;  // 0 if the column stores a value for each record.

  int get_value_bits() const { return std::popcount(varying_mask); }
  int get_index_bits() const {
    return dictionary_size == 0 ? 0 : std::bit_width(dictionary_size - 1U);
  }
  size_t get_value_count(size_t record_count) const {
    return dictionary_size == 0 ? record_count : dictionary_size;
  }
  size_t get_value_bytes(size_t record_count) const {
    return divide_rounding_up(get_value_count(record_count) * get_value_bits(), 8);
  }
  size_t get_column_bytes(size_t record_count) const {
    return sizeof(ColumnHeader) + get_value_bytes(record_count) +
           divide_rounding_up(record_count * get_index_bits(), 8);
  }
};

struct Workspace {
  std::array<uint64_t, kMaxRecordCount> values;
  std::array<uint16_t, kMaxRecordCount + 512> indexes;
  std::array<uint64_t, kMaxRecordCount> dictionary;
  std::array<uint16_t, size_t{1} << kHashBits> first_row_by_hash;
};
static_assert(sizeof(Workspace) <= kCodecWorkspaceBytes);

Workspace& construct_workspace(std::span<std::byte> bytes) {
  RS_CHECK(bytes.size() >= sizeof(Workspace));
  return *new (bytes.data()) Workspace;
}

uint64_t load_word(const void* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

void store_word(std::byte* bytes, uint64_t word) { std::memcpy(bytes, &word, sizeof word); }

// Returns field `index` of `width` bits, with arbitrary bits above it. May read a word after it.
uint64_t load_field(const std::byte* input, size_t index, size_t width) {
  return load_word(input + index * width / 8) >> index * width % 8;
}

size_t hash_value(uint64_t value) { return value * 0x9e3779b97f4a7c15 >> (64 - kHashBits); }

// Concatenates the `mask` bits of `count` words. May modify a word after the result.
void pack_words(const void* words, size_t count, uint64_t mask, std::byte* output) {
  const unsigned width = std::popcount(mask);
  if (width == 0) return;
  if (width == 64) {
    std::memcpy(output, words, count * kWordBytes);
    return;
  }
  const auto* input = static_cast<const std::byte*>(words);
  const bool use_bmi2 = sort::has_bmi2();
  uint64_t pending_bits = 0;
  unsigned pending_count = 0;
  for (size_t index = 0; index < count; ++index) {
    pending_bits |= sort::extract_bits(load_word(input + index * kWordBytes), mask, use_bmi2)
                    << pending_count;
    store_word(output, pending_bits);
    pending_count += width;
    output += pending_count / 8;
    pending_bits >>= pending_count & ~7U;
    pending_count %= 8;
  }
}

// Stores convert(field) every `stride` bytes for `count` fields of `width` bits. The argument of
// `convert` has arbitrary bits above the field. May read a word after the fields.
template <typename Convert>
void unpack_fields(const std::byte* input, size_t first_index, size_t count, size_t width,
                   std::byte* output, size_t stride, Convert convert) {
#pragma GCC unroll 4
  for (size_t index = 0; index < count; ++index) {
    store_word(output + index * stride, convert(load_field(input, first_index + index, width)));
  }
}

// As unpack_fields for indexes into `dictionary`, of which one load holds kIndexesPerWord.
void unpack_indexes(const std::byte* input, size_t first_index, size_t count, size_t width,
                    std::byte* output, size_t stride, const uint64_t* dictionary) {
  const uint64_t index_mask = (uint64_t{1} << width) - 1;
  const auto unpack_word = [&](size_t first_row, size_t index_count) {
    uint64_t indexes = load_field(input, first_index + first_row, width);
    for (size_t index = 0; index < index_count; ++index, indexes >>= width, output += stride) {
      store_word(output, dictionary[indexes & index_mask]);
    }
  };
  size_t row = 0;
  for (; row + kIndexesPerWord <= count; row += kIndexesPerWord) unpack_word(row, kIndexesPerWord);
  unpack_word(row, count - row);
}

// Fills `values` and `first_row_by_hash`, and returns the mask of the bits that vary.
uint64_t load_column(const std::byte* column, size_t record_size, size_t record_count,
                     uint64_t column_mask, Workspace& workspace) {
  uint64_t any_bits = 0;
  uint64_t common_bits = UINT64_MAX;
#pragma GCC unroll 4
  for (size_t row = record_count; row-- > 0;) {
    const uint64_t value = load_word(column + row * record_size) & column_mask;
    workspace.values[row] = value;
    workspace.first_row_by_hash[hash_value(value)] = row;
    any_bits |= value;
    common_bits &= value;
  }
  return any_bits ^ common_bits;
}

// Fills `dictionary` and `indexes`, and returns the dictionary's size. The hash table is complete
// and read-only here, so iterations overlap. A value that loses a hash collision is stored again.
size_t build_dictionary(size_t record_count, Workspace& workspace) {
  size_t size = 0;
#pragma GCC unroll 4
  for (size_t row = 0; row < record_count; ++row) {
    const uint64_t value = workspace.values[row];
    const size_t first_row = workspace.first_row_by_hash[hash_value(value)];
    workspace.dictionary[size] = value;
    workspace.indexes[row] = size;
    if (workspace.values[first_row] != value) [[unlikely]] {
      ++size;
      continue;
    }
    workspace.indexes[row] = workspace.indexes[first_row];
    size += static_cast<size_t>(first_row == row);
  }
  return size;
}

// Extrapolates from the last rows, where new values are rarest, so the result tends to be low.
size_t estimate_dictionary_size(size_t record_count, const Workspace& workspace) {
  const size_t sample_count = std::min<size_t>(record_count, 16);
  size_t new_value_count = 0;
  for (size_t row = record_count - sample_count; row < record_count; ++row) {
    new_value_count +=
        static_cast<size_t>(workspace.first_row_by_hash[hash_value(workspace.values[row])] == row);
  }
  return std::max<size_t>(2, new_value_count * record_count / sample_count);
}

// Builds the dictionary and returns its size, or returns 0 if the column is smaller without one.
size_t choose_dictionary_size(ColumnHeader header, size_t record_count, Workspace& workspace) {
  const size_t plain_bytes = header.get_column_bytes(record_count);
  header.dictionary_size = estimate_dictionary_size(record_count, workspace);
  if (header.get_column_bytes(record_count) >= plain_bytes) return 0;
  header.dictionary_size = build_dictionary(record_count, workspace);
  return header.get_column_bytes(record_count) >= plain_bytes ? 0 : header.dictionary_size;
}

// The last column's word ends with the record, so it may overlap the previous column.
size_t get_word_offset(size_t column_index, size_t record_size) {
  return std::min(column_index * kWordBytes, record_size - kWordBytes);
}

// Copies `count` fields from `first_index`. May read and modify a word after them.
void copy_fields(const std::byte* input, size_t first_index, size_t count, size_t width,
                 std::byte* output) {
  input += first_index * width / 8;
  for (size_t offset = 0; offset * 8 < count * width; offset += kMaxPackedBits / 8) {
    store_word(output + offset, load_word(input + offset) >> first_index * width % 8);
  }
}

// Calls visit(header, values, word_offset) for each column. Returns whether `payload` is valid.
template <typename Visit>
bool visit_columns(std::span<const std::byte> payload, uint32_t record_size, size_t record_count,
                   Visit visit) {
  if (record_size < kWordBytes) return false;
  for (size_t column = divide_rounding_up(record_size, kWordBytes); column-- > 0;) {
    ColumnHeader header;
    if (payload.size() < sizeof header) return false;
    std::memcpy(&header, payload.data(), sizeof header);
    const int value_bits = header.get_value_bits();
    const size_t column_bytes = header.get_column_bytes(record_count);
    if ((value_bits > kMaxPackedBits && value_bits < 64) ||
        header.dictionary_size > kMaxRecordCount || column_bytes + kWordBytes > payload.size()) {
      return false;
    }
    visit(header, &payload[sizeof header], get_word_offset(column, record_size));
    payload = payload.subspan(column_bytes);
  }
  return payload.size() == kWordBytes;
}

// Returns the word of record `row`. An index beyond the dictionary selects its last entry.
uint64_t load_value(const ColumnHeader& header, const std::byte* values, size_t row) {
  if (header.dictionary_size > 0) {
    const int index_bits = header.get_index_bits();
    const uint64_t field = load_field(values + header.get_value_bytes(0), row, index_bits);
    row = std::min<size_t>(field & ((1U << index_bits) - 1), header.dictionary_size - 1);
  }
  return sort::deposit_bits(load_field(values, row, header.get_value_bits()), header.varying_mask,
                            sort::has_bmi2()) |
         header.constant_bits;
}

// Stores the words of `row_count` records from `first_row`, one every `stride` bytes.
void decode_column(ColumnHeader header, const std::byte* values, size_t first_row, size_t row_count,
                   std::byte* output, size_t stride, uint64_t* dictionary) {
  const int value_bits = header.get_value_bits();
  const auto restore_value = [constant_bits = header.constant_bits, mask = header.varying_mask,
                              use_bmi2 = sort::has_bmi2()](uint64_t field) {
    return sort::deposit_bits(field, mask, use_bmi2) | constant_bits;
  };
  if (header.dictionary_size == 0) {
    return unpack_fields(values, first_row, row_count, value_bits, output, stride, restore_value);
  }
  unpack_fields(values, 0, header.dictionary_size, value_bits,
                reinterpret_cast<std::byte*>(dictionary), kWordBytes, restore_value);
  // Every index that fits its field has an entry, so none needs a bounds check.
  const size_t index_mask = (size_t{1} << header.get_index_bits()) - 1;
  std::fill(dictionary + header.dictionary_size, dictionary + index_mask + 1, 0);
  unpack_indexes(values + header.get_value_bytes(row_count), first_row, row_count,
                 header.get_index_bits(), output, stride, dictionary);
}

}  // namespace

size_t compress_columns(std::span<const std::byte> records, uint32_t record_size,
                        std::span<std::byte> output, std::span<std::byte> workspace) {
  if (record_size < kWordBytes) return 0;
  Workspace& arrays = construct_workspace(workspace);
  const size_t record_count = records.size() / record_size;
  size_t size_bytes = 0;
  for (size_t column = divide_rounding_up(record_size, kWordBytes); column-- > 0;) {
    const size_t offset = get_word_offset(column, record_size);
    uint64_t varying_mask = load_column(&records[offset], record_size, record_count,
                                        UINT64_MAX << 8 * (column * kWordBytes - offset), arrays);
    if (std::popcount(varying_mask) > kMaxPackedBits) varying_mask = UINT64_MAX;
    ColumnHeader header = {arrays.values[0] & ~varying_mask, varying_mask, 0};
    header.dictionary_size = choose_dictionary_size(header, record_count, arrays);
    const size_t end = size_bytes + header.get_column_bytes(record_count);
    if (end + kWordBytes > output.size()) return 0;
    std::memcpy(&output[size_bytes], &header, sizeof header);
    std::byte* values = &output[size_bytes + sizeof header];
    if (header.dictionary_size == 0) {
      pack_words(arrays.values.data(), record_count, varying_mask, values);
    } else {
      pack_words(arrays.dictionary.data(), header.dictionary_size, varying_mask, values);
      std::fill_n(&arrays.indexes[record_count], kIndexesPerWord, 0);
      pack_words(arrays.indexes.data(), divide_rounding_up(record_count, kIndexesPerWord),
                 ((uint64_t{1} << header.get_index_bits()) - 1) * 0x0001'0001'0001'0001,
                 values + header.get_value_bytes(record_count));
    }
    size_bytes = end;
  }
  store_word(&output[size_bytes], 0);
  return size_bytes + kWordBytes;
}

bool decompress_columns(std::span<const std::byte> payload, uint32_t record_size,
                        size_t record_count, size_t first_row, std::span<std::byte> records,
                        std::span<std::byte> workspace, Destination destination) {
  Workspace& arrays = construct_workspace(workspace);
  // Strided stores are slow if they miss the cache.
  std::byte* const decoded = destination == Destination::kCache
                                 ? records.data()
                                 : reinterpret_cast<std::byte*>(arrays.values.data());
  const auto decode_words = [&](ColumnHeader header, const std::byte* values, size_t word_offset) {
    decode_column(header, values, first_row, records.size() / record_size, decoded + word_offset,
                  record_size, arrays.dictionary.data());
  };
  if (!visit_columns(payload, record_size, record_count, decode_words)) return false;
  if (decoded != records.data()) copy_bypassing_cache(records.data(), decoded, records.size());
  return true;
}

bool decompress_record(std::span<const std::byte> payload, size_t record_count, size_t row,
                       std::span<std::byte> record) {
  return visit_columns(payload, record.size(), record_count,
                       [&](ColumnHeader header, const std::byte* values, size_t word_offset) {
                         store_word(&record[word_offset], load_value(header, values, row));
                       });
}

size_t slice_columns(std::span<const std::byte> payload, uint32_t record_size, size_t record_count,
                     size_t first_row, size_t row_count, std::span<std::byte> output,
                     std::span<std::byte> workspace) {
  Workspace& arrays = construct_workspace(workspace);
  size_t size_bytes = 0;
  const auto slice_column = [&](ColumnHeader source, const std::byte* values, size_t) {
    ColumnHeader header = {source.constant_bits, source.varying_mask, 0};
    if (source.get_column_bytes(row_count) < header.get_column_bytes(row_count)) header = source;
    const size_t start = std::exchange(size_bytes, size_bytes + header.get_column_bytes(row_count));
    if (size_bytes + kWordBytes > output.size()) return;
    std::memcpy(&output[start], &header, sizeof header);
    std::byte* const new_values = &output[start + sizeof header];
    if (source.dictionary_size == 0) {
      copy_fields(values, first_row, row_count, header.get_value_bits(), new_values);
    } else if (header.dictionary_size > 0) {
      const size_t dictionary_bytes = header.get_value_bytes(row_count);
      std::memcpy(new_values, values, dictionary_bytes);
      copy_fields(values + dictionary_bytes, first_row, row_count, header.get_index_bits(),
                  new_values + dictionary_bytes);
    } else {
      decode_column(source, values, first_row, row_count,
                    reinterpret_cast<std::byte*>(arrays.values.data()), kWordBytes,
                    arrays.dictionary.data());
      pack_words(arrays.values.data(), row_count, header.varying_mask, new_values);
    }
  };
  if (!visit_columns(payload, record_size, record_count, slice_column) ||
      size_bytes + kWordBytes > output.size()) {
    return 0;
  }
  store_word(&output[size_bytes], 0);
  return size_bytes + kWordBytes;
}

}  // namespace rangesort::run
