// Conversion between keys and the text that users read and type.
//
// A number is written in decimal. A `bytes` field is written as text without its trailing NUL
// bytes if the rest is printable ASCII with no comma and no leading "0x"; otherwise as "0x" and
// hex digits. Formatted keys parse back to the same key, less the trailing NUL bytes of a last
// field that is written as text.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "sort/record_layout.h"

namespace rangesort::sort {

// Of a 64-bit integer, with its sign.
inline constexpr size_t kMaxDecimalBytes = 20;

// `bytes` holds a field as a record stores it. These return the end of what they write.
char* write_decimal(const KeyField& field, std::string_view bytes, char* output);
char* write_hex_digits(std::string_view bytes, char* output);

// Returns the text for a `bytes` field, or an empty one if the field is written in hex.
std::string_view find_plain_text(std::string_view bytes);

// Returns the value of each field. Requires: key.size() == layout.get_key_size().
std::vector<std::string> format_key_fields(const RecordLayout& layout, std::string_view key);

// Returns format_key_fields joined by commas.
std::string format_key(const RecordLayout& layout, std::string_view key);

// For each consecutive part of a key, the normalized values that match it. A part is the value of a
// field, or one byte of its padding.
using KeyPattern = std::vector<std::vector<std::string>>;

// What a short last value of type `bytes` stands for.
enum class LastValue : uint8_t { kPadded, kPrefix };

// The bytes that may pad a short value in hex.
enum class HexPadding : uint8_t { kNul, kNulOrSpace };

// Parses comma-separated field values (text, decimal or 0x hex). Trailing fields may be omitted.
// Each padding byte of a short `bytes` value is NUL or a space, except as `hex_padding` says.
// Returns kInvalidArgument naming the value.
Result<KeyPattern> parse_key_pattern(const RecordLayout& layout, std::string_view text,
                                     LastValue last_value,
                                     HexPadding hex_padding = HexPadding::kNul);

// Returns the prefix of a normalized key that the first alternatives of the pattern form.
Result<std::string> parse_key_prefix(const RecordLayout& layout, std::string_view text);

}  // namespace rangesort::sort
