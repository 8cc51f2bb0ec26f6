// A view of one field of consecutive fixed-width records, and exact accesses to its values.
#pragma once

#include <emmintrin.h>

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>

namespace rangesort::columnar {

inline constexpr size_t kWordBytes = sizeof(uint64_t);

template <typename Byte>
struct BasicTable {
  Byte* data = nullptr;
  size_t width = 0;
  size_t row_count = 0;
  size_t stride = width;

  Byte* get_row(size_t row) const { return data + row * stride; }
  BasicTable select_columns(size_t offset, size_t size) const {
    return {data + offset, size, row_count, stride};
  }
  BasicTable select_rows(size_t first_row, size_t count) const {
    return {get_row(first_row), width, count, stride};
  }
  operator BasicTable<const Byte>() const { return {data, width, row_count, stride}; }
};
using Table = BasicTable<const std::byte>;
using MutableTable = BasicTable<std::byte>;

template <typename Value>
Value load_value(const void* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <typename Value>
void store_value(void* bytes, Value value) {
  std::memcpy(bytes, &value, sizeof value);
}

using WordPair [[gnu::vector_size(16)]] = uint64_t;

// Accesses values of `width` bytes in kPartCount parts, of which the last overlaps the previous.
// With a kPartCount of 0, the number of parts follows from the width.
template <typename Part, size_t kPartCount>
struct ValueAccess {
  static constexpr bool kIsPair = std::is_same_v<Part, WordPair>;
  static constexpr bool kFitsWord = kPartCount > 0 && sizeof(Part) * kPartCount <= kWordBytes;

  template <typename Visit>
  [[gnu::always_inline]] void visit_parts(Visit visit) const {
    visit(size_t{0});
    if constexpr (kPartCount == 0) {
      for (size_t offset = sizeof(Part); offset + sizeof(Part) < width; offset += sizeof(Part)) {
        visit(offset);
      }
    }
    if constexpr (kPartCount != 1) visit(width - sizeof(Part));
  }

  [[gnu::always_inline]] void copy_value(const std::byte* input, std::byte* output) const {
    visit_parts(
        [&](size_t offset) { store_value(output + offset, load_value<Part>(input + offset)); });
  }

  // Returns a part that has a set bit if the values differ.
  [[gnu::always_inline]] Part find_difference(const std::byte* left, const std::byte* right) const {
    Part bits{};
    visit_parts([&](size_t offset) {
      bits |= load_value<Part>(left + offset) ^ load_value<Part>(right + offset);
    });
    return bits;
  }

  [[gnu::always_inline]] static bool is_zero(Part bits) {
    if constexpr (kIsPair) {
      return _mm_movemask_epi8(_mm_cmpeq_epi8(__m128i(bits), _mm_setzero_si128())) == 0xffff;
    } else {
      return bits == 0;
    }
  }

  [[gnu::always_inline]] bool is_equal(const std::byte* left, const std::byte* right) const {
    return is_zero(find_difference(left, right));
  }

  // Only the high bits of the result are well distributed.
  [[gnu::always_inline]] uint64_t hash_value(const std::byte* bytes) const {
    constexpr uint64_t kFactor = 0x9e3779b97f4a7c15;
    uint64_t hash = 0;
    visit_parts([&](size_t offset) {
      if constexpr (kIsPair) {
        hash = (hash + load_value<uint64_t>(bytes + offset)) * kFactor +
               std::rotl(load_value<uint64_t>(bytes + offset + kWordBytes), 29);
      } else {
        hash = hash * kFactor + load_value<Part>(bytes + offset);
      }
    });
    return hash * kFactor;
  }

  // A hash whose low bits are well distributed. Requires SSE4.2.
  [[gnu::always_inline]] uint64_t compute_crc(const std::byte* bytes) const {
    uint64_t crc = 0;
    const auto add_word = [&](uint64_t word) {
      asm volatile("crc32q %1, %0" : "+r"(crc) : "rm"(word));
    };
    visit_parts([&](size_t offset) {
      if constexpr (kIsPair) {
        add_word(load_value<uint64_t>(bytes + offset));
        add_word(load_value<uint64_t>(bytes + offset + kWordBytes));
      } else {
        add_word(load_value<Part>(bytes + offset));
      }
    });
    return crc;
  }

  // These two require kFitsWord. A word is little-endian.
  [[gnu::always_inline]] uint64_t load_word(const std::byte* bytes) const {
    uint64_t word = 0;
    visit_parts(
        [&](size_t offset) { word |= uint64_t{load_value<Part>(bytes + offset)} << 8 * offset; });
    return word;
  }
  [[gnu::always_inline]] void store_word(uint64_t word, std::byte* bytes) const {
    visit_parts(
        [&](size_t offset) { store_value(bytes + offset, static_cast<Part>(word >> 8 * offset)); });
  }

  size_t width;
};

// Returns visit(access), for an access to values of `width` bytes, from 1 to kWordBytes.
template <typename Visit>
auto dispatch_word_width(size_t width, Visit visit) {
  if (width == 8) return visit(ValueAccess<uint64_t, 1>{width});
  if (width > 4) return visit(ValueAccess<uint32_t, 2>{width});
  if (width == 4) return visit(ValueAccess<uint32_t, 1>{width});
  if (width == 3) return visit(ValueAccess<uint16_t, 2>{width});
  if (width == 2) return visit(ValueAccess<uint16_t, 1>{width});
  return visit(ValueAccess<uint8_t, 1>{width});
}

// As dispatch_word_width, for any positive width.
template <typename Visit>
auto dispatch_width(size_t width, Visit visit) {
  if (width > 32) return visit(ValueAccess<WordPair, 0>{width});
  if (width > 16) return visit(ValueAccess<WordPair, 2>{width});
  if (width == 16) return visit(ValueAccess<WordPair, 1>{width});
  if (width > 8) return visit(ValueAccess<uint64_t, 2>{width});
  return dispatch_word_width(width, visit);
}

}  // namespace rangesort::columnar
