// Recognizes compressed files, archives and table formats by their first bytes.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace rangesort::input {

// Enough of a file's start for identify_format: a tar header has its signature at byte 257.
inline constexpr size_t kSignatureBytes = 512;

// Returns the format of the file that starts with `head`, such as "gzip data". Random bytes have
// one with a probability below 1e-9.
std::optional<std::string_view> identify_format(std::string_view head);

}  // namespace rangesort::input
