#include "sort/typed_key_text.h"

#include <absl/time/civil_time.h>

#include <bit>
#include <cstdint>

namespace rangesort::sort {
namespace {

// A number with more zeros around its digits is written with an exponent.
constexpr int64_t kMaxPaddingCount = 40;

void complement_bytes(std::string& bytes) {
  for (char& byte : bytes) byte = static_cast<char>(~byte);
}

uint64_t read_big_endian(std::string_view bytes) {
  uint64_t value = 0;
  for (const uint8_t byte : bytes) value = value << 8 | byte;
  return value;
}

std::string format_text(std::string_view bytes) {
  std::string text;
  for (size_t index = 0; index < bytes.size() && bytes[index] != '\0'; ++index) {
    if (bytes[index] != '\1') {
      text += bytes[index];
    } else if (++index < bytes.size()) {
      text += static_cast<char>(bytes[index] - 1);
    }
  }
  return text;
}

std::string format_decimal(std::string_view bytes, bool is_integer) {
  if (bytes.size() == 1) return "0";
  const bool is_negative = bytes[0] == '\0';
  std::string magnitude(bytes.substr(1));
  if (is_negative) complement_bytes(magnitude);
  const int64_t exponent =
      static_cast<int64_t>(read_big_endian(magnitude.substr(0, 2))) + INT16_MIN;
  std::string digits;
  for (const uint8_t pair : magnitude.substr(2, magnitude.size() - 3)) {
    digits += fmt::format("{:02}", pair - 1);
  }
  digits.resize(digits.find_last_not_of('0') + 1);
  const int64_t zero_count = exponent - std::ssize(digits);
  if (!is_integer && (zero_count > kMaxPaddingCount || -exponent > kMaxPaddingCount)) {
    digits = fmt::format("0.{}e{}", digits, exponent);
  } else if (zero_count >= 0) {
    digits.append(zero_count, '0');
  } else if (exponent > 0) {
    digits = fmt::format("{}.{}", digits.substr(0, exponent), digits.substr(exponent));
  } else {
    digits = "0." + std::string(-exponent, '0') + digits;
  }
  return is_negative ? '-' + digits : digits;
}

std::string format_float(std::string_view bytes) {
  constexpr uint64_t kSignBit = uint64_t{1} << 63;
  const uint64_t bits = read_big_endian(bytes);
  return fmt::format("{}", std::bit_cast<double>((bits & kSignBit) != 0 ? bits ^ kSignBit : ~bits));
}

std::string format_instant(std::string_view bytes, bool is_date) {
  constexpr uint64_t kNanosecondsPerSecond = 1'000'000'000;
  const int64_t seconds = static_cast<int64_t>(read_big_endian(bytes.substr(0, 5))) - (1L << 39);
  const uint64_t nanoseconds = read_big_endian(bytes.substr(5));
  const absl::CivilSecond time = absl::CivilSecond(1970) + seconds;
  std::string text = fmt::format("{:04}-{:02}-{:02}", time.year(), time.month(), time.day());
  if (is_date && time == absl::CivilDay(time) && nanoseconds == 0) return text;
  text += fmt::format("T{:02}:{:02}:{:02}.{:09}", time.hour(), time.minute(),
                      time.second() + nanoseconds / kNanosecondsPerSecond,
                      nanoseconds % kNanosecondsPerSecond);
  text.resize(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text + 'Z';
}

}  // namespace

std::optional<std::string> format_key_field(const TypedKeyField& field, std::string_view bytes) {
  if (bytes[0] != '\1') return std::nullopt;
  std::string value(bytes.substr(1));
  if (field.descending) complement_bytes(value);
  switch (field.type) {
    case ValueType::kText:
      return format_text(value);
    case ValueType::kInt:
    case ValueType::kDecimal:
      return format_decimal(value, field.type == ValueType::kInt);
    case ValueType::kFloat:
      return format_float(value);
    case ValueType::kTimestamp:
    case ValueType::kDate:
      break;
  }
  return format_instant(value, field.type == ValueType::kDate);
}

}  // namespace rangesort::sort
