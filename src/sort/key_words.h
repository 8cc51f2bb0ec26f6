// Reads normalized keys from records as 64-bit integers, without storing the keys.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <vector>

#include "sort/record_layout.h"

namespace rangesort::sort {

// Up to 8 consecutive bytes of a normalized key.
class KeyWord {
 public:
  KeyWord(const RecordLayout& layout, uint32_t key_offset, uint32_t size_bytes);

  // Returns the bytes from the most significant one down, followed by zeros.
  uint64_t load_value(const std::byte* record) const {
    if (!is_single_load_) [[unlikely]] {
      return load_pieces(record);
    }
    const uint64_t value = load_bytes(record + first_piece_.record_offset);
    return ((__builtin_bswap64(value) << first_piece_.rotation) & first_piece_.mask) ^ xor_mask_;
  }

  // If true, load_value is a fixed transformation of load_big_endian(record + get_load_offset()),
  // which moves bit i to bit i + get_load_shift() if get_value_mask() has the latter.
  bool is_single_load() const { return is_single_load_; }
  uint32_t get_load_offset() const { return first_piece_.record_offset; }
  int get_load_shift() const { return first_piece_.rotation; }
  uint64_t get_value_mask() const { return first_piece_.mask; }
  static uint64_t load_big_endian(const std::byte* bytes) {
    return __builtin_bswap64(load_bytes(bytes));
  }

  // Returns load_value(left) == load_value(right), without assembling a word of several pieces.
  bool has_equal_value(const std::byte* left, const std::byte* right) const {
    if (compares_values_) [[likely]] {
      return load_value(left) == load_value(right);
    }
    uint64_t difference = 0;
    for (const auto& [offset, mask] : record_masks_) {
      difference |= (load_bytes(left + offset) ^ load_bytes(right + offset)) & mask;
    }
    return difference == 0;
  }

 private:
  // The word's bytes among the 8 at `record_offset`.
  struct RecordMask {
    uint32_t record_offset;
    uint64_t mask;
  };

  // The bytes of the word that one load, byte swap and left rotation put in position.
  struct Piece {
    uint64_t mask = 0;
    uint32_t record_offset = 0;
    uint8_t rotation = 0;
    bool is_big_endian = true;
  };

  // The word's bytes that are those of a converted field's ordered form.
  struct ConvertedPart {
    KeyField field;
    uint32_t field_offset;
    uint32_t word_offset;
    uint32_t size_bytes;
  };

  static uint64_t load_bytes(const std::byte* bytes) {
    uint64_t value = 0;
    std::memcpy(&value, bytes, sizeof value);
    return value;
  }

  uint64_t load_pieces(const std::byte* record) const;
  uint64_t replace_converted_parts(const std::byte* record, uint64_t word) const;

  Piece first_piece_;
  uint64_t xor_mask_ = 0;
  bool is_single_load_ = false;
  bool compares_values_ = false;  // In has_equal_value.
  uint32_t load_size_;            // Below 8 for records shorter than that.
  std::vector<Piece> pieces_;
  std::vector<RecordMask> record_masks_;
  std::vector<ConvertedPart> converted_parts_;
};

// Divides the normalized key into words of `word_size_bytes` (at most 8); the last may be shorter.
std::vector<KeyWord> make_key_words(const RecordLayout& layout, uint32_t word_size_bytes);

// Compares the keys of two records. `key_words` is from make_key_words.
inline bool has_smaller_key(const std::vector<KeyWord>& key_words, const std::byte* record,
                            const std::byte* other_record) {
  for (const KeyWord& word : key_words) {
    if (word.has_equal_value(record, other_record)) continue;
    return word.load_value(record) < word.load_value(other_record);
  }
  return false;
}

}  // namespace rangesort::sort
