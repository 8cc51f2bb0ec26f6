// The name that a file keeps when it is compressed or decompressed.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string_view>

namespace rangesort {

inline constexpr const char* kColumnsExtension = ".rscol";

// Returns `name`, which may be a URL, without a final .gz, .zst or .rscol in any case.
inline std::string_view remove_compression_extension(std::string_view name) {
  const std::string_view extension = name.substr(std::min(name.rfind('.'), name.size()));
  for (const std::string_view expected : {".gz", ".zst", kColumnsExtension}) {
    if (std::ranges::equal(extension, expected, {}, absl::ascii_tolower)) {
      return name.substr(0, name.size() - extension.size());
    }
  }
  return name;
}

}  // namespace rangesort
