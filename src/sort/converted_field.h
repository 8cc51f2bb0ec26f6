// The field types whose order no permutation of their bytes gives.
//
// float   IEEE 754: -inf, numbers, +inf, NaN. All NaNs are equal, and -0 equals 0.
// packed  Two decimal digits in each byte, and the sign in the last half byte.
// zoned   EBCDIC digits, F0 to F9. The high half of the last byte is the sign.
//
// The signs B and D are negative, and A, C, E and F positive. -0 equals 0. A field's *ordered form*
// has its length, sorts in memcmp order, and is equal for equal values.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/status.h"
#include "sort/record_layout.h"

namespace rangesort::sort {

// All of these require field.is_converted(). `stored` is the field as a record holds it.

bool is_valid_value(const KeyField& field, std::string_view stored);

// Writes field.length bytes. Those of an invalid value have no meaning.
void write_ordered_form(const KeyField& field, const std::byte* stored, std::byte* ordered);

// Return a decimal number, or inf, -inf or nan. Requires: a stored value is valid.
std::string format_stored_value(const KeyField& field, std::string_view stored);
std::string format_ordered_value(const KeyField& field, std::string_view ordered);

// Returns the ordered form of such a text, or kInvalidArgument. A float is rounded to its type.
Result<std::string> parse_ordered_value(const KeyField& field, std::string_view text);

}  // namespace rangesort::sort
