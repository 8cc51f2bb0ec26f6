#include "sort/key_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "sort/converted_field.h"

namespace rangesort::sort {
namespace {

// Upper-case ids may start with "0X", so that is text.
bool has_hex_prefix(std::string_view text) { return text.starts_with("0x"); }

// `bytes` holds the field as it is stored in a record.
std::string format_stored_bytes(const KeyField& field, const std::string& bytes) {
  if (field.is_integer()) {
    std::array<char, kMaxDecimalBytes> digits;
    return {digits.data(), write_decimal(field, bytes, digits.data())};
  }
  const std::string_view text = find_plain_text(bytes);
  return text.empty() ? "0x" + absl::BytesToHexString(bytes) : std::string(text);
}

Result<std::string> parse_bytes(const KeyField& field, const std::string& text) {
  std::string bytes = text;
  if (has_hex_prefix(text)) {
    const std::string digits = text.substr(2);
    if (digits.empty() || digits.size() % 2 != 0 ||
        !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
      return make_error(StatusCode::kInvalidArgument,
                        "key value \"{}\": expected an even number of hex digits after 0x", text);
    }
    bytes = absl::HexStringToBytes(digits);
  }
  if (bytes.size() > field.length) {
    return make_error(StatusCode::kInvalidArgument,
                      "key value \"{}\": size_bytes={} exceeds the field's length={}", text,
                      bytes.size(), field.length);
  }
  return bytes;
}

// Returns the integer's big-endian bytes. Hex digits give the two's complement representation.
Result<std::string> parse_integer(const KeyField& field, const std::string& text) {
  const uint64_t unsigned_max = UINT64_MAX >> (64 - 8 * field.length);
  const auto signed_max = static_cast<int64_t>(unsigned_max / 2);
  uint64_t value = 0;
  bool is_valid = false;
  if (absl::StartsWithIgnoreCase(text, "0x")) {
    is_valid = absl::SimpleHexAtoi(text, &value) && value <= unsigned_max;
  } else if (field.is_signed()) {
    int64_t signed_value = 0;
    is_valid = absl::SimpleAtoi(text, &signed_value) && signed_value <= signed_max &&
               signed_value >= -signed_max - 1;
    value = static_cast<uint64_t>(signed_value);
  } else {
    is_valid = absl::SimpleAtoi(text, &value) && value <= unsigned_max;
  }
  if (!is_valid) {
    return make_error(StatusCode::kInvalidArgument,
                      "key value \"{}\": expected an integer from {} to {}", text,
                      field.is_signed() ? -signed_max - 1 : 0,
                      field.is_signed() ? unsigned_max / 2 : unsigned_max);
  }
  std::string bytes(reinterpret_cast<const char*>(&value), field.length);
  std::ranges::reverse(bytes);
  return bytes;
}

// Converts concatenated big-endian fields, which start at `key_offset`, to their part of a
// normalized key, or the reverse.
std::string apply_xor_masks(const RecordLayout& layout, std::string key, size_t key_offset = 0) {
  for (size_t index = 0; index < key.size(); ++index) {
    key[index] =
        static_cast<char>(key[index] ^ layout.get_key_bytes()[key_offset + index].xor_mask);
  }
  return key;
}

Result<std::vector<std::string>> split_values(const RecordLayout& layout, std::string_view text) {
  std::vector<std::string> values = absl::StrSplit(std::string(text), ',');
  if (values.size() > layout.get_fields().size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "key \"{}\": value_count={} exceeds field_count={} of key \"{}\"", text,
                      values.size(), layout.get_fields().size(), layout.format_specification());
  }
  return values;
}

Result<std::string> parse_value(const KeyField& field, const std::string& text) {
  if (field.is_converted()) return parse_ordered_value(field, text);
  return field.type == FieldType::kBytes ? parse_bytes(field, text) : parse_integer(field, text);
}

}  // namespace

char* write_decimal(const KeyField& field, std::string_view bytes, char* output) {
  uint64_t value = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const char byte = bytes[field.is_little_endian() ? bytes.size() - 1 - index : index];
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  char* const limit = output + kMaxDecimalBytes;
  if (!field.is_signed()) return std::to_chars(output, limit, value).ptr;
  const uint32_t unused_bits = 64 - 8 * field.length;
  return std::to_chars(output, limit, static_cast<int64_t>(value << unused_bits) >> unused_bits)
      .ptr;
}

char* write_hex_digits(std::string_view bytes, char* output) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  for (const char byte : bytes) {
    *output++ = kHexDigits[static_cast<uint8_t>(byte) / 16];
    *output++ = kHexDigits[static_cast<uint8_t>(byte) % 16];
  }
  return output;
}

std::string_view find_plain_text(std::string_view bytes) {
  const std::string_view text = bytes.substr(0, bytes.find_last_not_of('\0') + 1);
  const bool is_plain = std::ranges::all_of(text, [](char character) {
    return character >= ' ' && character <= '~' && character != ',';
  });
  // Releases up to 1.2 take "0X" for hex too.
  return is_plain && !has_hex_prefix(text) && !text.starts_with("0X") ? text : std::string_view();
}

std::vector<std::string> format_key_fields(const RecordLayout& layout, std::string_view key) {
  RS_CHECK(key.size() == layout.get_key_size());
  const std::string big_endian_fields = apply_xor_masks(layout, std::string(key));
  std::vector<std::string> values;
  size_t key_offset = 0;
  for (const KeyField& field : layout.get_fields()) {
    std::string bytes = big_endian_fields.substr(key_offset, field.length);
    if (field.is_integer() && field.is_little_endian()) std::ranges::reverse(bytes);
    values.push_back(field.is_converted() ? format_ordered_value(field, bytes)
                                          : format_stored_bytes(field, bytes));
    key_offset += field.length;
  }
  return values;
}

std::string format_key(const RecordLayout& layout, std::string_view key) {
  return absl::StrJoin(format_key_fields(layout, key), ",");
}

Result<KeyPattern> parse_key_pattern(const RecordLayout& layout, std::string_view text,
                                     LastValue last_value, HexPadding hex_padding) {
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> values, split_values(layout, text));
  KeyPattern pattern;
  size_t key_offset = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const KeyField& field = layout.get_fields()[index];
    RS_ASSIGN_OR_RETURN(const std::string bytes, parse_value(field, values[index]));
    const bool is_prefix = last_value == LastValue::kPrefix && index + 1 == values.size();
    pattern.push_back({apply_xor_masks(layout, bytes, key_offset)});
    for (size_t offset = bytes.size(); !is_prefix && offset < field.length; ++offset) {
      pattern.push_back({apply_xor_masks(layout, std::string(1, '\0'), key_offset + offset)});
      if (hex_padding == HexPadding::kNul && has_hex_prefix(values[index])) continue;
      pattern.back().push_back(apply_xor_masks(layout, " ", key_offset + offset));
    }
    key_offset += field.length;
  }
  return pattern;
}

Result<std::string> parse_key_prefix(const RecordLayout& layout, std::string_view text) {
  RS_ASSIGN_OR_RETURN(const KeyPattern pattern,
                      parse_key_pattern(layout, text, LastValue::kPrefix));
  std::string prefix;
  for (const std::vector<std::string>& alternatives : pattern) prefix += alternatives.front();
  return prefix;
}

}  // namespace rangesort::sort
