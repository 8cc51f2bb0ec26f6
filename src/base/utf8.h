#pragma once

#include <boost/locale/utf.hpp>
#include <cstddef>
#include <string_view>

namespace rangesort {

// Returns the size of the UTF-8 sequence that starts `text`, or 0 if it is not valid (RFC 3629).
// Requires: `text` is not empty.
inline size_t get_utf8_sequence_size(std::string_view text) {
  namespace utf = boost::locale::utf;
  const char* end = text.data();
  const utf::code_point code_point = utf::utf_traits<char>::decode(end, end + text.size());
  return utf::is_valid_codepoint(code_point) ? end - text.data() : 0;
}

inline bool is_valid_utf8(std::string_view text) {
  while (!text.empty()) {
    const size_t size = get_utf8_sequence_size(text);
    if (size == 0) return false;
    text.remove_prefix(size);
  }
  return true;
}

}  // namespace rangesort
