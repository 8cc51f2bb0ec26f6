// Matches one path component against a glob.
#pragma once

#include <string_view>

namespace rangesort::input {

// Returns whether `name` matches `glob`, as in a shell with a UTF-8 locale: `?` and `[...]` match
// one code point, or one byte that is not valid UTF-8. A leading dot is not special.
//
// fnmatch does not serve: it matches bytes in the C locale, and in a UTF-8 locale glibc accepts a
// match of either the code points or the bytes.
bool matches_glob(std::string_view glob, std::string_view name);

}  // namespace rangesort::input
