#include "sort/key_words.h"

#include <algorithm>
#include <array>
#include <bit>
#include <set>
#include <span>

#include "sort/converted_field.h"

namespace rangesort::sort {

KeyWord::KeyWord(const RecordLayout& layout, uint32_t key_offset, uint32_t size_bytes)
    : load_size_(std::min(layout.get_record_size(), 8U)) {
  const auto bytes = std::span(layout.get_key_bytes()).subspan(key_offset, size_bytes);
  for (uint32_t begin = 0, end = 0; begin < size_bytes; begin = end) {
    // A piece is a maximal sequence of ascending or of descending record offsets.
    const int first_offset = bytes[begin].record_offset;
    const bool is_descending =
        begin + 1 < size_bytes && bytes[begin + 1].record_offset == first_offset - 1;
    const int step = is_descending ? -1 : 1;
    Piece piece{.is_big_endian = !is_descending};
    for (int offset = first_offset; end < size_bytes && bytes[end].record_offset == offset;
         ++end, offset += step) {
      piece.mask |= uint64_t{0xff} << (56 - 8 * end);
      xor_mask_ |= uint64_t{bytes[end].xor_mask} << (56 - 8 * end);
    }
    const uint32_t lowest_offset = bytes[is_descending ? end - 1 : begin].record_offset;
    piece.record_offset = std::min(lowest_offset, layout.get_record_size() - load_size_);
    const uint32_t load_index = first_offset - piece.record_offset;
    const uint32_t index_from_top = is_descending ? 7 - load_index : load_index;
    piece.rotation = 8 * (index_from_top - begin) % 64;
    pieces_.push_back(piece);
  }
  std::set<uint32_t> record_offsets;
  for (const auto& byte : bytes) record_offsets.insert(byte.record_offset);
  for (const uint32_t offset : record_offsets) {
    if (record_masks_.empty() || offset >= record_masks_.back().record_offset + load_size_) {
      record_masks_.push_back({std::min(offset, layout.get_record_size() - load_size_), 0});
    }
    RecordMask& last = record_masks_.back();
    last.mask |= uint64_t{0xff} << (8 * (offset - last.record_offset));
  }
  uint32_t field_start = 0;
  for (const KeyField& field : layout.get_fields()) {
    const uint32_t begin = std::max(field_start, key_offset);
    const uint32_t end = std::min(field_start + field.length, key_offset + size_bytes);
    if (field.is_converted() && begin < end) {
      converted_parts_.push_back({field, begin - field_start, begin - key_offset, end - begin});
    }
    field_start += field.length;
  }
  first_piece_ = pieces_.front();
  is_single_load_ = pieces_.size() == 1 && first_piece_.is_big_endian && load_size_ == 8 &&
                    converted_parts_.empty();
  compares_values_ = is_single_load_ || load_size_ < 8 || !converted_parts_.empty();
}

uint64_t KeyWord::replace_converted_parts(const std::byte* record, uint64_t word) const {
  word = __builtin_bswap64(word);
  for (const ConvertedPart& part : converted_parts_) {
    std::array<std::byte, kMaxDecimalDigitCount> ordered;
    write_ordered_form(part.field, record + part.field.offset, ordered.data());
    std::memcpy(reinterpret_cast<std::byte*>(&word) + part.word_offset, &ordered[part.field_offset],
                part.size_bytes);
  }
  return __builtin_bswap64(word);
}

uint64_t KeyWord::load_pieces(const std::byte* record) const {
  uint64_t padded_record = 0;
  if (load_size_ < sizeof padded_record) [[unlikely]] {
    for (uint32_t index = 0; index < load_size_; ++index) {
      padded_record |= std::to_integer<uint64_t>(record[index]) << (8 * index);
    }
    record = reinterpret_cast<const std::byte*>(&padded_record);
  }
  uint64_t word = 0;
  for (const Piece& piece : pieces_) {
    uint64_t value = load_bytes(record + piece.record_offset);
    if (piece.is_big_endian) value = __builtin_bswap64(value);
    word |= std::rotl(value, piece.rotation) & piece.mask;
  }
  if (!converted_parts_.empty()) [[unlikely]] {
    word = replace_converted_parts(record, word);
  }
  return word ^ xor_mask_;
}

std::vector<KeyWord> make_key_words(const RecordLayout& layout, uint32_t word_size_bytes) {
  std::vector<KeyWord> words;
  for (uint32_t offset = 0; offset < layout.get_key_size(); offset += word_size_bytes) {
    words.emplace_back(layout, offset, std::min(word_size_bytes, layout.get_key_size() - offset));
  }
  return words;
}

}  // namespace rangesort::sort
