#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rangesort::sort {

inline constexpr uint32_t kMaxRecordSize = 65536;
inline constexpr uint32_t kMaxKeySize = 256;
inline constexpr uint32_t kMaxKeyFieldCount = 16;
inline constexpr uint32_t kMaxDecimalDigitCount = 38;

enum class FieldType {
  kBytes,
  kUintBigEndian,
  kUintLittleEndian,
  kIntBigEndian,
  kIntLittleEndian,
  kText,  // Only of a column.
  // See converted_field.h.
  kFloatBigEndian,
  kFloatLittleEndian,
  kPacked,
  kZoned,
};

enum class FieldRole { kKey, kColumn };

struct KeyField {
  std::string name;     // Empty if the specification gives none.
  uint32_t offset = 0;  // In the record.
  uint32_t length = 0;
  FieldType type = FieldType::kBytes;
  bool descending = false;

  bool is_number() const { return type != FieldType::kBytes && type != FieldType::kText; }
  bool is_float() const {
    return type == FieldType::kFloatBigEndian || type == FieldType::kFloatLittleEndian;
  }
  bool is_converted() const {
    return is_float() || type == FieldType::kPacked || type == FieldType::kZoned;
  }
  bool is_integer() const { return is_number() && !is_converted(); }
  bool is_signed() const {
    return type == FieldType::kIntBigEndian || type == FieldType::kIntLittleEndian;
  }
  bool is_little_endian() const {
    return type == FieldType::kUintLittleEndian || type == FieldType::kIntLittleEndian ||
           type == FieldType::kFloatLittleEndian;
  }
};

// Parses [NAME=]OFFSET:LENGTH[:TYPE][:desc]. Returns kInvalidArgument naming the field and the
// violated constraint.
Result<KeyField> parse_field(std::string_view text, uint32_t record_size, FieldRole role);

// Returns the name of `type` in a specification.
std::string_view get_type_name(FieldType type);

// Returns the canonical specification: lower-case types, no spaces, and `bytes` omitted.
std::string format_field_list(const std::vector<KeyField>& fields);

// One byte of a normalized key: record[record_offset] ^ xor_mask. In a converted field, the byte of
// its ordered form takes the place of the record's.
struct KeyByte {
  uint16_t record_offset = 0;
  uint8_t xor_mask = 0;
};

// The size of a record and the fields of its key. Immutable and copyable.
//
// A normalized key sorts in memcmp order. It holds the fields in order: integers big-endian with
// the sign bit flipped if signed, converted fields in their ordered form, and descending fields
// complemented.
class RecordLayout {
 public:
  // Parses comma-separated fields [NAME=]OFFSET:LENGTH[:TYPE][:desc]. Returns kInvalidArgument
  // naming the field and the violated constraint.
  static Result<RecordLayout> parse(std::string_view key_specification, uint32_t record_size);

  uint32_t get_record_size() const { return record_size_; }
  uint32_t get_key_size() const { return static_cast<uint32_t>(key_bytes_.size()); }
  uint32_t get_first_field_size() const { return fields_.front().length; }
  const std::vector<KeyField>& get_fields() const { return fields_; }
  const std::vector<KeyByte>& get_key_bytes() const { return key_bytes_; }

  bool has_converted_fields() const { return has_converted_fields_; }

  std::string format_specification() const { return format_field_list(fields_); }

  // Writes the get_key_size() bytes of the normalized key of `record` to `key`.
  void normalize_key(const std::byte* record, std::byte* key) const;

  // Returns the normalized key of `record`.
  std::string get_normalized_key(const std::byte* record) const;

  // Compares the normalized key of `record` with `key` as std::string_view::compare does.
  int compare_key(const std::byte* record, std::string_view key) const;

 private:
  RecordLayout(uint32_t record_size, std::vector<KeyField> fields);

  uint32_t record_size_;
  std::vector<KeyField> fields_;
  std::vector<KeyByte> key_bytes_;
  bool has_converted_fields_ = false;
};

}  // namespace rangesort::sort
