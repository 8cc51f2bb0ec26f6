#include "sort/typed_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <chrono>
#include <cmath>
#include <cstdint>

namespace rangesort::sort {
namespace {

constexpr char kFirstNullMarker = 0;
constexpr char kValueMarker = 1;
constexpr char kLastNullMarker = 2;

constexpr size_t kMaxQuotedBytes = 100;
constexpr size_t kFractionDigitCount = 9;
constexpr uint32_t kNanosecondsPerSecond = 1'000'000'000;
constexpr int kSecondBytes = 5;  // They hold the years 0 to 9999.
constexpr int kNanosecondBytes = 4;

// Indexed by ValueType.
constexpr std::array<std::string_view, 6> kExpectedForms = {
    "text",
    "an int, such as -12",
    "a decimal, such as -12.5 or 1.25e3, from 1e-32768 to 1e32766 in magnitude",
    "a float, such as -12.5, 1.25e3, inf or nan",
    "a timestamp, such as 2027-03-01T08:30:00.25+01:00, to at most nanoseconds",
    "a date, such as 2027-03-01"};

// Takes tokens from the start of a text.
class TextScanner {
 public:
  explicit TextScanner(std::string_view text) : text_(text) {
    while (!text_.empty() && absl::ascii_isspace(text_.front())) text_.remove_prefix(1);
    while (!text_.empty() && absl::ascii_isspace(text_.back())) text_.remove_suffix(1);
  }

  bool is_at_end() const { return text_.empty(); }

  // Returns whether the next character was one of `characters`.
  bool take_character(std::string_view characters) {
    if (text_.empty() || characters.find(text_.front()) == std::string_view::npos) return false;
    text_.remove_prefix(1);
    return true;
  }

  // Returns whether an optional sign was a minus.
  bool take_sign() { return !take_character("+") && take_character("-"); }

  std::string_view take_digits(size_t max_count = SIZE_MAX) {
    const std::string_view start = text_.substr(0, max_count);
    const size_t count = std::ranges::find_if_not(start, absl::ascii_isdigit) - start.begin();
    text_.remove_prefix(count);
    return start.substr(0, count);
  }

  // Returns whether there were `digit_count` digits with a value of at most `max_value`.
  bool take_number(size_t digit_count, uint32_t max_value, uint32_t& value) {
    const std::string_view digits = take_digits(digit_count);
    return digits.size() == digit_count &&
           std::from_chars(digits.begin(), digits.end(), value).ec == std::errc() &&
           value <= max_value;
  }

 private:
  std::string_view text_;
};

void append_big_endian(uint64_t value, int size_bytes, std::string& key) {
  for (int shift = 8 * (size_bytes - 1); shift >= 0; shift -= 8) {
    key += static_cast<char>(value >> shift);
  }
}

void complement_suffix(std::string& key, size_t offset) {
  for (; offset < key.size(); ++offset) key[offset] = static_cast<char>(~key[offset]);
}

// The bytes 0 and 1 become 1 1 and 1 2, so that a final 0 is below any continuation.
void append_text(std::string_view text, std::string& key) {
  while (true) {
    const size_t size =
        std::ranges::find_if(text, [](uint8_t byte) { return byte <= 1; }) - text.begin();
    key += text.substr(0, size);
    if (size == text.size()) break;
    key += {'\1', static_cast<char>(text[size] + 1)};
    text.remove_prefix(size + 1);
  }
  key += '\0';
}

// A number other than 0 is 0.DIGITS times 10^EXPONENT, without zeros at either end of DIGITS. It
// becomes a byte for its sign, two for EXPONENT, one for each two digits, and a 0. All after the
// sign is complemented if it is negative.
bool try_append_decimal(std::string_view text, bool is_integer, std::string& key) {
  TextScanner scanner(text);
  const bool is_negative = scanner.take_sign();
  std::string digits(scanner.take_digits());
  int64_t exponent = std::ssize(digits);
  if (!is_integer && scanner.take_character(".")) digits += scanner.take_digits();
  if (!is_integer && scanner.take_character("eE")) {
    const int64_t sign = scanner.take_sign() ? -1 : 1;
    const std::string_view power_digits = scanner.take_digits();
    uint32_t power = 0;
    if (std::from_chars(power_digits.begin(), power_digits.end(), power).ec != std::errc()) {
      return false;
    }
    exponent += sign * power;
  }
  if (digits.empty() || !scanner.is_at_end()) return false;

  digits.resize(digits.find_last_not_of('0') + 1);
  if (digits.empty()) {
    key += '\1';
    return true;
  }
  const size_t first_index = digits.find_first_not_of('0');
  exponent -= static_cast<int64_t>(first_index);
  if (std::abs(exponent) > INT16_MAX) return false;
  key += is_negative ? '\0' : '\2';
  const size_t magnitude_offset = key.size();
  append_big_endian(exponent - INT16_MIN, 2, key);
  digits += '0';
  for (size_t index = first_index; index + 1 < digits.size(); index += 2) {
    key += static_cast<char>(10 * (digits[index] - '0') + (digits[index + 1] - '0') + 1);
  }
  key += '\0';
  if (is_negative) complement_suffix(key, magnitude_offset);
  return true;
}

void append_float(double value, std::string& key) {
  constexpr uint64_t kSignBit = uint64_t{1} << 63;
  const auto bits = std::bit_cast<uint64_t>(value);
  const uint64_t ordered_bits = value < 0 ? ~bits : bits | kSignBit;
  append_big_endian(std::isnan(value) ? UINT64_MAX : ordered_bits, sizeof bits, key);
}

bool try_append_float(std::string_view text, std::string& key) {
  double value = 0;
  if (!absl::SimpleAtod({text.data(), text.size()}, &value)) return false;
  append_float(value, key);
  return true;
}

struct TimeOfDay {
  std::chrono::seconds seconds{0};  // In UTC, so it may lie outside the day.
  uint32_t nanoseconds = 0;         // A second or more in a leap second.
};

std::optional<TimeOfDay> parse_time_of_day(TextScanner& scanner) {
  uint32_t hour = 0;
  uint32_t minute = 0;
  uint32_t second = 0;
  if (!scanner.take_number(2, 23, hour) || !scanner.take_character(":") ||
      !scanner.take_number(2, 59, minute)) {
    return std::nullopt;
  }
  TimeOfDay time;
  if (scanner.take_character(":")) {
    if (!scanner.take_number(2, 60, second)) return std::nullopt;
    if (scanner.take_character(".")) {
      const std::string_view digits = scanner.take_digits();
      if (digits.empty() || digits.find_last_not_of('0') + 1 > kFractionDigitCount) {
        return std::nullopt;
      }
      for (size_t index = 0; index < kFractionDigitCount; ++index) {
        time.nanoseconds =
            10 * time.nanoseconds + (index < digits.size() ? digits[index] - '0' : 0);
      }
    }
  }
  if (second == 60) time.nanoseconds += kNanosecondsPerSecond;
  time.seconds = std::chrono::seconds(3600 * hour + 60 * minute + std::min(second, 59U));
  if (scanner.is_at_end() || scanner.take_character("Zz")) return time;

  const bool is_west = scanner.take_character("-");
  if (!(is_west || scanner.take_character("+")) || !scanner.take_number(2, 23, hour)) {
    return std::nullopt;
  }
  minute = 0;
  if ((scanner.take_character(":") || !scanner.is_at_end()) &&
      !scanner.take_number(2, 59, minute)) {
    return std::nullopt;
  }
  const std::chrono::minutes offset(60 * hour + minute);
  time.seconds += is_west ? offset : -offset;
  return time;
}

bool try_append_instant(std::string_view text, std::string& key) {
  TextScanner scanner(text);
  uint32_t year = 0;
  uint32_t month = 0;
  uint32_t day = 0;
  if (!scanner.take_number(4, 9999, year) || !scanner.take_character("-") ||
      !scanner.take_number(2, 12, month) || !scanner.take_character("-") ||
      !scanner.take_number(2, 31, day)) {
    return false;
  }
  const std::chrono::year_month_day date(std::chrono::year(static_cast<int>(year)),
                                         std::chrono::month{month}, std::chrono::day{day});
  const std::optional<TimeOfDay> time =
      scanner.take_character("Tt ") ? parse_time_of_day(scanner) : TimeOfDay();
  if (!date.ok() || !time || !scanner.is_at_end()) return false;
  const std::chrono::seconds seconds =
      std::chrono::sys_days(date).time_since_epoch() + time->seconds;
  append_big_endian(seconds.count() + (int64_t{1} << 39), kSecondBytes, key);
  append_big_endian(time->nanoseconds, kNanosecondBytes, key);
  return true;
}

bool try_append_value(ValueType type, std::string_view text, std::string& key) {
  switch (type) {
    case ValueType::kText:
      append_text(text, key);
      return true;
    case ValueType::kInt:
    case ValueType::kDecimal:
      return try_append_decimal(text, type == ValueType::kInt, key);
    case ValueType::kFloat:
      return try_append_float(text, key);
    case ValueType::kTimestamp:
    case ValueType::kDate:
      break;
  }
  return try_append_instant(text, key);
}

}  // namespace

Status append_key_field(const TypedKeyField& field, std::optional<std::string_view> text,
                        std::string& key) {
  if (!text) {
    key += field.nulls_first ? kFirstNullMarker : kLastNullMarker;
    return {};
  }
  const size_t field_offset = key.size();
  key += kValueMarker;
  if (!try_append_value(field.type, *text, key)) {
    key.resize(field_offset);
    return make_error(StatusCode::kInvalidArgument, "value=\"{}{}\" is not {}",
                      absl::Utf8SafeCHexEscape(std::string(text->substr(0, kMaxQuotedBytes))),
                      text->size() > kMaxQuotedBytes ? "..." : "",
                      kExpectedForms[static_cast<size_t>(field.type)]);
  }
  if (field.descending) complement_suffix(key, field_offset + 1);
  return {};
}

void append_float_field(const TypedKeyField& field, double value, std::string& key) {
  RS_CHECK(field.type == ValueType::kFloat);
  key += kValueMarker;
  const size_t value_offset = key.size();
  append_float(value, key);
  if (field.descending) complement_suffix(key, value_offset);
}

std::optional<size_t> measure_key_field(const TypedKeyField& field, std::string_view key) {
  if (key.empty()) return std::nullopt;
  if (key[0] != kValueMarker) return 1;
  const char zero = field.descending ? '\xff' : '\0';
  size_t last_index = std::string_view::npos;
  switch (field.type) {
    case ValueType::kText:
      last_index = key.find(zero, 1);
      break;
    case ValueType::kInt:
    case ValueType::kDecimal:
      if (key.size() < 2) break;
      last_index = (key[1] ^ zero) == 1 ? 1 : key.find(key[1] == zero ? ~zero : zero, 4);
      break;
    case ValueType::kFloat:
      last_index = sizeof(double);
      break;
    case ValueType::kTimestamp:
    case ValueType::kDate:
      last_index = kSecondBytes + kNanosecondBytes;
      break;
  }
  return last_index < key.size() ? std::optional(last_index + 1) : std::nullopt;
}

}  // namespace rangesort::sort
