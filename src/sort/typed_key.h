// The normalized keys of rows, made from typed, nullable values.
//
// A field is a marker byte, which places nulls, and then its value, complemented if the field is
// descending. No encoded field is a prefix of another, so the concatenation of a record's fields
// sorts bytewise in the order of the fields. Equal values have equal bytes.
#pragma once

#include <cstddef>
#include <memory>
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

// Builds one key after another in the same buffer.
class KeyBuilder {
 public:
  void clear() { size_ = 0; }
  // Valid until the next change.
  std::string_view get_key() const { return {buffer_.get(), size_}; }

  void add_null(const TypedKeyField& field);
  // Returns false, and leaves the key unchanged, if `text` is no value of the field's type.
  bool try_add_value(const TypedKeyField& field, std::string_view text);
  // Adds fields that another builder has encoded.
  void add_fields(std::string_view fields) {
    size_ += fields.copy(reserve_bytes(fields.size()), fields.size());
  }

 private:
  char* reserve_bytes(size_t size_bytes) {
    if (size_ + size_bytes > capacity_) [[unlikely]] {
      grow_buffer(size_bytes);
    }
    return buffer_.get() + size_;
  }
  void grow_buffer(size_t size_bytes);

  std::unique_ptr<char[]> buffer_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// Returns kInvalidArgument, which quotes the start of `text`, for a failure of try_add_value.
Status make_value_error(const TypedKeyField& field, std::string_view text);

// Appends one field to `key`, a null if `text` is absent, or returns the error of make_value_error.
Status append_key_field(const TypedKeyField& field, std::optional<std::string_view> text,
                        std::string& key);

// As above, for a field of kFloat whose value is not text.
void append_float_field(const TypedKeyField& field, double value, std::string& key);

// Returns the size of the field at the start of `key`, or nothing if `key` ends within it.
std::optional<size_t> measure_key_field(const TypedKeyField& field, std::string_view key);

}  // namespace rangesort::sort
