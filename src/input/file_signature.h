// Recognizes compressed files, archives and table formats by their content.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace rangesort::input {

// Enough of a file's start for has_signature: a tar header has its signature at byte 257.
inline constexpr size_t kSignatureBytes = 512;

// Enough of either end of a file for identify_format: it holds the largest zstd block twice.
inline constexpr size_t kFormatSampleBytes = size_t{272} * 1024;

// The ends of a file, each of kFormatSampleBytes or the whole file.
struct FileSample {
  std::string_view head;
  std::string_view tail;
  uint64_t size_bytes = 0;
};

// Returns whether identify_format can succeed for a file that starts with `head`.
bool has_signature(std::string_view head);

// Returns the format, such as "gzip data". A signature counts only if the structure after it
// parses, because any bytes can occur at the start of a record.
std::optional<std::string_view> identify_format(const FileSample& sample);

}  // namespace rangesort::input
