#include "sort/record_layout.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <bit>
#include <span>

#include "sort/converted_field.h"

namespace rangesort::sort {
namespace {

// Indexed by FieldType.
constexpr std::array<std::string_view, 10> kTypeNames = {
    "bytes", "uint-be",  "uint-le",  "int-be", "int-le",
    "text",  "float-be", "float-le", "packed", "zoned"};

std::vector<std::string> split_and_trim(std::string_view text, char separator) {
  std::vector<std::string> parts = absl::StrSplit(std::string(text), separator);
  for (std::string& part : parts) absl::StripAsciiWhitespace(&part);
  return parts;
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && std::ranges::none_of(name, [](unsigned char character) {
    return character <= ' ' || character >= 0x7f || character == ':' || character == '"';
  });
}

}  // namespace

Result<KeyField> parse_field(std::string_view text, uint32_t record_size, FieldRole role) {
  const bool is_key = role == FieldRole::kKey;
  const auto make_field_error = [=](std::string_view reason) {
    return make_error(StatusCode::kInvalidArgument, "{} \"{}\": {}",
                      is_key ? "key field" : "column", text, reason);
  };
  constexpr std::string_view kSyntax = "expected [NAME=]OFFSET:LENGTH[:TYPE][:desc]";

  KeyField field;
  const std::vector<std::string> sides = split_and_trim(text, '=');
  if (sides.size() > 2) return make_field_error(kSyntax);
  if (sides.size() == 2) {
    field.name = sides.front();
    if (!is_valid_name(field.name)) {
      return make_field_error("NAME must be printable ASCII without spaces, colons or quotes");
    }
  }
  std::vector<std::string> parts = split_and_trim(absl::AsciiStrToLower(sides.back()), ':');
  field.descending = parts.back() == "desc";
  if (field.descending) parts.pop_back();
  if (parts.size() < 2 || parts.size() > 3 || !absl::SimpleAtoi(parts[0], &field.offset) ||
      !absl::SimpleAtoi(parts[1], &field.length)) {
    return make_field_error(kSyntax);
  }
  if (parts.size() == 3) {
    const auto* type_name = std::ranges::find(kTypeNames, parts[2]);
    if (type_name == kTypeNames.end() || (is_key && *type_name == "text")) {
      return make_field_error(
          fmt::format("type=\"{}\" is not {}bytes, uint-be, uint-le, int-be, int-le, float-be, "
                      "float-le, packed or zoned",
                      parts[2], is_key ? "" : "text, "));
    }
    field.type = static_cast<FieldType>(type_name - kTypeNames.begin());
  }
  if (field.length == 0) return make_field_error("length=0 must be at least 1");
  if (field.is_integer() && (field.length > 8 || !std::has_single_bit(field.length))) {
    return make_field_error(
        fmt::format("length={} of an integer must be 1, 2, 4 or 8", field.length));
  }
  if (field.is_float() && field.length != sizeof(float) && field.length != sizeof(double)) {
    return make_field_error(fmt::format("length={} of a float must be 4 or 8", field.length));
  }
  if (const uint32_t max_length =
          kMaxDecimalDigitCount / (field.type == FieldType::kPacked ? 2 : 1);
      field.is_converted() && field.length > max_length) {
    return make_field_error(fmt::format("length={} of type={} must be at most {}", field.length,
                                        get_type_name(field.type), max_length));
  }
  if (uint64_t{field.offset} + field.length > record_size) {
    return make_field_error(fmt::format("offset={} plus length={} exceeds record_size={}",
                                        field.offset, field.length, record_size));
  }
  return field;
}

Result<RecordLayout> RecordLayout::parse(std::string_view key_specification, uint32_t record_size) {
  if (record_size == 0 || record_size > kMaxRecordSize) {
    return make_error(StatusCode::kInvalidArgument, "record_size={} must be from 1 to {}",
                      record_size, kMaxRecordSize);
  }
  const std::vector<std::string> field_texts = split_and_trim(key_specification, ',');
  if (field_texts.size() > kMaxKeyFieldCount) {
    return make_error(StatusCode::kInvalidArgument, "key: field_count={} exceeds the limit of {}",
                      field_texts.size(), kMaxKeyFieldCount);
  }
  std::vector<KeyField> fields;
  uint32_t key_size = 0;
  for (const std::string& text : field_texts) {
    RS_ASSIGN_OR_RETURN(KeyField field, parse_field(text, record_size, FieldRole::kKey));
    if (!field.name.empty() && std::ranges::count(fields, field.name, &KeyField::name) > 0) {
      return make_error(StatusCode::kInvalidArgument, "key: name=\"{}\" is given to two fields",
                        field.name);
    }
    key_size += field.length;
    fields.push_back(std::move(field));
  }
  if (key_size > kMaxKeySize) {
    return make_error(StatusCode::kInvalidArgument,
                      "key: key_size={} exceeds the limit of {} bytes", key_size, kMaxKeySize);
  }
  return RecordLayout(record_size, std::move(fields));
}

RecordLayout::RecordLayout(uint32_t record_size, std::vector<KeyField> fields)
    : record_size_(record_size), fields_(std::move(fields)) {
  for (const KeyField& field : fields_) {
    has_converted_fields_ |= field.is_converted();
    for (uint32_t index = 0; index < field.length; ++index) {
      const uint32_t field_offset = field.is_little_endian() ? field.length - 1 - index : index;
      const int sign_mask = field.is_signed() && index == 0 ? 0x80 : 0;
      key_bytes_.push_back({static_cast<uint16_t>(field.offset + field_offset),
                            static_cast<uint8_t>(sign_mask ^ (field.descending ? 0xff : 0))});
    }
  }
}

std::string_view get_type_name(FieldType type) { return kTypeNames[static_cast<size_t>(type)]; }

std::string format_field_list(const std::vector<KeyField>& fields) {
  std::string text;
  for (const KeyField& field : fields) {
    if (!text.empty()) text += ',';
    if (!field.name.empty()) text += field.name + '=';
    text += fmt::format("{}:{}", field.offset, field.length);
    if (field.type != FieldType::kBytes) {
      text += fmt::format(":{}", kTypeNames[static_cast<size_t>(field.type)]);
    }
    if (field.descending) text += ":desc";
  }
  return text;
}

void RecordLayout::normalize_key(const std::byte* record, std::byte* key) const {
  std::byte* output = key;
  for (const KeyByte key_byte : key_bytes_) {
    *output++ = record[key_byte.record_offset] ^ std::byte{key_byte.xor_mask};
  }
  if (!has_converted_fields_) return;
  for (const KeyField& field : fields_) {
    const std::span<std::byte> bytes(key, field.length);
    key += field.length;
    if (!field.is_converted()) continue;
    write_ordered_form(field, record + field.offset, bytes.data());
    for (std::byte& byte : bytes) byte = field.descending ? ~byte : byte;
  }
}

std::string RecordLayout::get_normalized_key(const std::byte* record) const {
  std::string key(get_key_size(), '\0');
  normalize_key(record, reinterpret_cast<std::byte*>(key.data()));
  return key;
}

int RecordLayout::compare_key(const std::byte* record, std::string_view key) const {
  if (has_converted_fields_) return get_normalized_key(record).compare(key);
  const size_t common_size = std::min(key.size(), key_bytes_.size());
  for (size_t index = 0; index < common_size; ++index) {
    const KeyByte key_byte = key_bytes_[index];
    const int value = std::to_integer<int>(record[key_byte.record_offset]) ^ key_byte.xor_mask;
    const int difference = value - static_cast<uint8_t>(key[index]);
    if (difference != 0) return difference;
  }
  return static_cast<int>(key_bytes_.size() > key.size()) -
         static_cast<int>(key_bytes_.size() < key.size());
}

}  // namespace rangesort::sort
