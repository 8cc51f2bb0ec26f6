#include "input/glob_matching.h"

#include <boost/locale/utf.hpp>
#include <clocale>
#include <cwctype>
#include <optional>
#include <string>

#include "base/utf8.h"

namespace rangesort::input {
namespace {

// An invalid byte becomes a surrogate, as in Python, so that it equals no valid code point.
constexpr char32_t kInvalidByteOffset = 0xdc00;

// Requires: `text` is not empty.
char32_t take_code_point(std::string_view& text) {
  const size_t size = get_utf8_sequence_size(text);
  const char* start = text.data();
  text.remove_prefix(size == 0 ? 1 : size);
  if (size == 0) return kInvalidByteOffset + static_cast<unsigned char>(*start);
  return boost::locale::utf::utf_traits<char>::decode_valid(start);
}

char32_t take_literal(std::string_view& glob) {
  if (glob.size() > 1 && glob.front() == '\\') glob.remove_prefix(1);
  return take_code_point(glob);
}

// On a host without the locale C.UTF-8, the classes have only their ASCII members.
bool is_in_class(char32_t code_point, const std::string& class_name) {
  static auto* const kLocale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  return kLocale == nullptr
             ? std::iswctype(code_point, std::wctype(class_name.c_str())) != 0
             : iswctype_l(code_point, wctype_l(class_name.c_str(), kLocale), kLocale) != 0;
}

// Removes the bracket expression that starts `glob`, and returns whether it matches `code_point`.
// Returns nothing, and removes nothing, if it has no closing bracket.
std::optional<bool> take_bracket_expression(std::string_view& glob, char32_t code_point) {
  std::string_view rest = glob.substr(1);
  const bool is_negated = rest.starts_with('!') || rest.starts_with('^');
  if (is_negated) rest.remove_prefix(1);
  bool is_member = false;
  for (bool is_first = true; !rest.empty(); is_first = false) {
    if (!is_first && rest.front() == ']') {
      glob = rest.substr(1);
      return is_member != is_negated;
    }
    if (const size_t end = rest.find(":]", 2); rest.starts_with("[:") && end != rest.npos) {
      is_member |= is_in_class(code_point, std::string(rest.substr(2, end - 2)));
      rest.remove_prefix(end + 2);
      continue;
    }
    const char32_t first = take_literal(rest);
    const bool is_range = rest.size() > 1 && rest[0] == '-' && rest[1] != ']';
    if (is_range) rest.remove_prefix(1);
    const char32_t last = is_range ? take_literal(rest) : first;
    is_member |= first <= code_point && code_point <= last;
  }
  return std::nullopt;
}

// Removes the first element of `glob`, which is not `*`, and returns whether it matches.
bool take_element(std::string_view& glob, char32_t code_point) {
  if (glob.front() == '[') {
    if (const std::optional<bool> is_match = take_bracket_expression(glob, code_point)) {
      return *is_match;
    }
  }
  const bool is_wildcard = glob.front() == '?';
  return take_literal(glob) == code_point || is_wildcard;
}

}  // namespace

bool matches_glob(std::string_view glob, std::string_view name) {
  // After a mismatch, the last `*` takes one more code point.
  std::optional<std::string_view> glob_after_star;
  std::string_view name_after_star;
  while (!name.empty()) {
    if (glob.starts_with('*')) {
      glob.remove_prefix(1);
      if (glob.empty()) return true;
      glob_after_star = glob;
      name_after_star = name;
    } else if (glob.empty() || !take_element(glob, take_code_point(name))) {
      if (!glob_after_star) return false;
      take_code_point(name_after_star);
      glob = *glob_after_star;
      name = name_after_star;
    }
  }
  return glob.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace rangesort::input
