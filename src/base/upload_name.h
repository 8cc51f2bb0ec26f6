// The names that tools give to a file while they upload it.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

namespace rangesort {

// The Python reader has the same list.
inline constexpr auto kUploadExtensions = std::to_array<std::string_view>(
    {"tmp", "temp", "part", "partial", "filepart", "crdownload", "download", "downloading",
     "upload", "uploading", "pending", "incomplete", "inprogress", "in-progress", "_copying_",
     "gstmp", "minio", "swp"});

// Returns the URL that an upload has once it is complete: b.dat for b.dat.part, b.dat.tmp-a1 and
// b.dat.tmp.1234. Returns any other URL as it is.
inline std::string_view remove_upload_suffix(std::string_view url) {
  std::string_view stem = url;
  for (int extension_count = 0; extension_count < 2; ++extension_count) {
    const size_t dot = stem.find_last_of("./");
    if (dot == std::string_view::npos || stem[dot] == '/') break;
    const std::string extension = absl::AsciiStrToLower(std::string(stem.substr(dot + 1)));
    stem = stem.substr(0, dot);
    if (std::ranges::count(kUploadExtensions, extension) > 0 ||
        (extension.starts_with("tmp") && !absl::ascii_isalpha(extension[3]))) {
      return stem;
    }
  }
  return url;
}

}  // namespace rangesort
