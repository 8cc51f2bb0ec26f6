#include "base/control_characters.h"

#include <fmt/format.h>

#include <boost/locale/utf.hpp>

namespace rangesort {
namespace {

using Utf8 = boost::locale::utf::utf_traits<char>;

bool is_printable(uint32_t code_point) {
  const bool is_control = code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
  const bool is_override = (code_point >= 0x202a && code_point <= 0x202e) ||
                           (code_point >= 0x2066 && code_point <= 0x2069);
  return boost::locale::utf::is_valid_codepoint(code_point) && !is_control && !is_override;
}

}  // namespace

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char* position = text.begin(); position != text.end();) {
    const char* next = position;
    if (is_printable(Utf8::decode(next, text.end()))) {
      escaped.append(position, next);
      position = next;
    } else {
      escaped += fmt::format("\\x{:02x}", static_cast<unsigned char>(*position++));
    }
  }
  return escaped;
}

}  // namespace rangesort
