#pragma once

#include <string>
#include <string_view>

namespace rangesort {

// Returns `text` with each byte of a control character (C0, DEL, C1), a bidirectional override or
// an invalid UTF-8 sequence written as \xNN.
std::string escape_control_characters(std::string_view text);

}  // namespace rangesort
