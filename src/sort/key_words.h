// Reads normalized keys from records as 64-bit integers, without storing the keys.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <vector>

#include "sort/record_layout.h"

namespace rangesort {

// Up to 8 consecutive bytes of a normalized key.
class KeyWord {
 public:
  KeyWord(const RecordLayout& layout, uint32_t key_offset, uint32_t size_bytes);

  // Returns the bytes from the most significant one down, followed by zeros.
  uint64_t load_value(const std::byte* record) const {
    if (!is_single_load_) [[unlikely]] {
      return load_pieces(record);
    }
    uint64_t value = 0;
    std::memcpy(&value, record + first_piece_.record_offset, sizeof value);
    return ((__builtin_bswap64(value) << first_piece_.rotation) & first_piece_.mask) ^ xor_mask_;
  }

 private:
  // The bytes of the word that one load, byte swap and left rotation put in position.
  struct Piece {
    uint64_t mask = 0;
    uint32_t record_offset = 0;
    uint8_t rotation = 0;
    bool is_big_endian = true;
  };

  uint64_t load_pieces(const std::byte* record) const;

  Piece first_piece_;
  uint64_t xor_mask_ = 0;
  bool is_single_load_ = false;
  uint32_t load_size_;  // Below 8 for records shorter than that.
  std::vector<Piece> pieces_;
};

// Divides the normalized key into words of `word_size_bytes` (at most 8); the last may be shorter.
std::vector<KeyWord> make_key_words(const RecordLayout& layout, uint32_t word_size_bytes);

}  // namespace rangesort
