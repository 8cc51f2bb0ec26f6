// A row holds one record of variable length and its normalized key. Rows are stored one after
// another, without alignment. Keys sort as std::string_view does: by unsigned bytes, with a prefix
// first. The record is opaque: it is what the output gets, and what checksums cover.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort::sort {

inline constexpr size_t kRowHeaderBytes = 8;
// Holds a record of 16 MiB and a key in which every byte of it is escaped.
inline constexpr size_t kMaxRowBytes = 64 * kMiB;

// What a pass over rows prefetches for each.
inline constexpr size_t kTypicalRowBytes = 192;

// What a row is made from. A key that is the start of `record`, by address, is stored only once.
struct RowContent {
  std::string_view key;
  std::string_view record;
  std::optional<uint32_t> source;  // An offset in a run, and an index in a reducer.

  bool has_shared_key() const { return key.data() == record.data() && key.size() <= record.size(); }
  size_t get_row_bytes() const {
    return kRowHeaderBytes + (has_shared_key() ? 0 : key.size()) + record.size() +
           (source ? sizeof(uint32_t) : 0);
  }
};

// A pointer to a row: a header, the key unless it is shared, the record, and any source.
class Row {
 public:
  Row() = default;
  explicit Row(const std::byte* start) : start_(start) {}

  // Writes content.get_row_bytes() bytes, at most kMaxRowBytes, to the start of `output`.
  static Row write(const RowContent& content, std::span<std::byte> output);

  // The others may then be called for any bytes that exist. Requires: the header exists.
  bool has_valid_header() const {
    const Header header = load_header();
    return header.key_bytes + header.get_source_bytes() <= header.body_bytes &&
           header.body_bytes <= kMaxRowBytes - kRowHeaderBytes;
  }

  size_t get_size_bytes() const { return kRowHeaderBytes + load_header().body_bytes; }
  std::span<const std::byte> get_bytes() const { return {start_, get_size_bytes()}; }
  std::string_view get_key() const {
    return {reinterpret_cast<const char*>(start_ + kRowHeaderBytes), load_header().key_bytes};
  }
  std::span<const std::byte> get_record() const {
    const Header header = load_header();
    const size_t key_bytes = header.is_key_shared ? 0 : header.key_bytes;
    return {start_ + kRowHeaderBytes + key_bytes,
            header.body_bytes - key_bytes - header.get_source_bytes()};
  }
  bool has_shared_key() const { return load_header().is_key_shared; }
  bool has_source() const { return load_header().has_source; }
  // Returns 0 if the row has none.
  uint32_t get_source() const {
    uint32_t source = 0;
    if (load_header().has_source) {
      std::memcpy(&source, start_ + get_size_bytes() - sizeof source, sizeof source);
    }
    return source;
  }

  // Returns this row's term of a checksum of records; see checksum.h.
  uint64_t hash_record() const;

 private:
  struct Header {
    uint32_t body_bytes;
    uint32_t key_bytes : 30;
    uint32_t has_source : 1;
    uint32_t is_key_shared : 1;

    size_t get_source_bytes() const { return has_source * sizeof(uint32_t); }
  };
  static_assert(sizeof(Header) == kRowHeaderBytes);

  Header load_header() const {
    Header header;
    std::memcpy(&header, start_, sizeof header);
    return header;
  }

  const std::byte* start_ = nullptr;
};

// Returns whether `bytes` are a sequence of whole rows with valid headers.
bool has_whole_rows(std::span<const std::byte> bytes);

// Adds `first_index` to the source of each of `rows`. Requires: they are whole, and have sources.
void add_to_sources(std::span<std::byte> rows, uint32_t first_index);

// Returns the size of the prefix that two keys share. They are equal before `offset`.
inline size_t find_key_difference(std::string_view left, std::string_view right, size_t offset) {
  const size_t end_offset = std::min(left.size(), right.size());
  for (; offset + sizeof(uint64_t) <= end_offset; offset += sizeof(uint64_t)) {
    uint64_t left_word = 0;
    uint64_t right_word = 0;
    std::memcpy(&left_word, &left[offset], sizeof left_word);
    std::memcpy(&right_word, &right[offset], sizeof right_word);
    if (left_word != right_word) return offset + std::countr_zero(left_word ^ right_word) / 8;
  }
  while (offset < end_offset && left[offset] == right[offset]) ++offset;
  return std::min(offset, end_offset);
}

// A sequence of rows. Not thread-safe.
class RowSource {
 public:
  virtual ~RowSource() = default;

  // Fills a prefix of `rows` with the next rows and returns their count, which is 0 only at the
  // end. They stay valid at least until the next call. Must not be called again after an error.
  // Requires: `rows` is not empty.
  virtual Result<size_t> read_rows(std::span<Row> rows) = 0;
};

// A size for the argument of read_rows at which its call costs little, and typical rows stay in the
// processor's cache.
inline constexpr size_t kRowsPerRead = 256;

}  // namespace rangesort::sort
