#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace rangesort {

// Returns the size of the UTF-8 sequence that starts `text`, or 0 if it is not valid (RFC 3629).
// Requires: `text` is not empty.
constexpr size_t get_utf8_sequence_size(std::string_view text) {
  const auto lead = static_cast<uint8_t>(text[0]);
  if (lead < 0x80) return 1;
  const size_t size = lead < 0xe0 ? 2 : lead < 0xf0 ? 3 : 4;
  if (lead < 0xc2 || lead > 0xf4 || text.size() < size) return 0;
  uint32_t code_point = lead & (0x7f >> size);
  for (const char character : text.substr(1, size - 1)) {
    if ((character & 0xc0) != 0x80) return 0;
    code_point = code_point << 6 | (character & 0x3f);
  }
  const bool is_overlong = (size == 3 && code_point < 0x800) || (size == 4 && code_point < 0x10000);
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  return is_overlong || is_surrogate || code_point > 0x10ffff ? 0 : size;
}

constexpr bool is_valid_utf8(std::string_view text) {
  while (!text.empty()) {
    const size_t size = get_utf8_sequence_size(text);
    if (size == 0) return false;
    text.remove_prefix(size);
  }
  return true;
}

}  // namespace rangesort
