// Finds a wrong record size, or foreign framing, in records of any content. See
// journal/framing-test.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace rangesort::input {

struct OtherFraming {
  size_t period_bytes = 0;  // The distance at which the bytes repeat, or 0 if there is none.
  bool has_lines = false;   // Their columns start after line feeds.
};

// Compares `head`, the start of a file, with itself. Returns a framing under which its bytes match
// far better than in the columns of its records. A divisor of `record_size` counts if it matches
// as well in every column. Returns nothing for bytes without structure, such as random ones, and
// for a period that is a multiple of `record_size`.
std::optional<OtherFraming> find_other_framing(std::string_view head, uint32_t record_size);

}  // namespace rangesort::input
