// Formats users' text for the commands that messages advise.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <string>
#include <string_view>

namespace rangesort {

// Returns `text` as one word of a POSIX shell.
inline std::string quote_argument(std::string_view text) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("/:=._-").find(character) != std::string_view::npos;
  };
  if (!text.empty() && std::ranges::all_of(text, is_plain)) return std::string(text);
  return '\'' + absl::StrReplaceAll(std::string(text), {{"'", "'\\''"}}) + '\'';
}

// Returns the glob that matches only `text`.
inline std::string escape_glob(std::string_view text) {
  return absl::StrReplaceAll(std::string(text),
                             {{"[", "[[]"}, {"*", "[*]"}, {"?", "[?]"}, {"\\", "\\\\"}});
}

// Returns whether one of `globs` spells `url`, as it is or escaped.
bool has_exact_url(const auto& globs, const std::string& url) {
  const std::string escaped_url = escape_glob(url);
  return std::ranges::any_of(
      globs, [&](const std::string& glob) { return glob == url || glob == escaped_url; });
}

}  // namespace rangesort
