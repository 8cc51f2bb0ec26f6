// Conversion between the normalized keys of a text format and the values that users read and type.
//
// The values of a key are one CSV record. Each means what it would in a record of the format, so an
// empty one is usually null. In JSON Lines, `null` without quotes is null. A key that is the whole
// line is that line, without quoting.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "text/text_format.h"

namespace rangesort::text {

// The normalized keys from `begin` to, but without, `end`.
struct KeyInterval {
  std::string begin;
  std::optional<std::string> end;  // Absent: no key is above the interval.
};

// Returns the least string that is above all that start with `prefix`.
std::optional<std::string> find_prefix_end(std::string prefix);

// Returns the keys whose leading fields have `values`. With `is_prefix`, a last value of type text
// need only be the start of its field. Returns kInvalidArgument naming the value.
Result<KeyInterval> parse_key_values(const TextFormat& format, std::string_view values,
                                     bool is_prefix = false);

// The result parses back to `key`, except that a field in which `key` is truncated ends with "...".
std::string format_key_values(const TextFormat& format, std::string_view key);

}  // namespace rangesort::text
