// The normalized keys of rows, made from typed, nullable values.
//
// A field is a marker byte, which places nulls, and then its value, complemented if the field is
// descending. No encoded field is a prefix of another, so the concatenation of a record's fields
// sorts bytewise in the order of the fields. Equal values have equal bytes.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace rangesort::sort {

// All but kText may have ASCII white space around them.
enum class ValueType {
  kText,     // Any bytes. A prefix comes first.
  kInt,      // A sign and digits, of any number. Exact.
  kDecimal,  // Likewise, with a fraction and an exponent.
  // The nearest double: -inf, numbers, +inf, NaN. All NaNs are equal, and -0 equals 0.
  kFloat,
  // An instant, to nanoseconds: RFC 3339 with T or a space. The seconds, the time and the offset
  // may be absent, and then are zero. An offset may lack its colon or its minutes.
  kTimestamp,
  kDate,  // As kTimestamp.
};

struct TypedKeyField {
  ValueType type = ValueType::kText;
  bool descending = false;
  bool nulls_first = false;  // Nulls are otherwise last, in both directions.
};

// Appends the field to `key`; a null if `text` is absent. Returns kInvalidArgument, which quotes
// the start of `text`, and leaves `key` unchanged, if that is no value of the field's type.
Status append_key_field(const TypedKeyField& field, std::optional<std::string_view> text,
                        std::string& key);

// As above, for a field of kFloat whose value is not text.
void append_float_field(const TypedKeyField& field, double value, std::string& key);

// Returns the size of the field at the start of `key`, or nothing if `key` ends within it.
std::optional<size_t> measure_key_field(const TypedKeyField& field, std::string_view key);

}  // namespace rangesort::sort
