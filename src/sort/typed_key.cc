#include "sort/typed_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstring>

#include "base/record_content.h"

namespace rangesort::sort {
namespace {

constexpr char kFirstNullMarker = 0;
constexpr char kValueMarker = 1;
constexpr char kLastNullMarker = 2;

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

// The most that a field changes beyond two bytes for each byte of its text.
constexpr size_t kMaxFieldOverheadBytes = 24;

bool is_digit(char character) { return static_cast<unsigned>(character - '0') < 10; }

// Takes tokens from the start of a text.
class TextScanner {
 public:
  explicit TextScanner(std::string_view text) : next_(text.begin()), end_(text.end()) {
    while (next_ != end_ && absl::ascii_isspace(*next_)) ++next_;
    while (next_ != end_ && absl::ascii_isspace(end_[-1])) --end_;
  }

  bool is_at_end() const { return next_ == end_; }

  // Returns whether the next character was one of `kCharacters`.
  template <char... kCharacters>
  bool take_character() {
    if (next_ == end_ || ((*next_ != kCharacters) && ...)) return false;
    ++next_;
    return true;
  }

  // Returns whether an optional sign was a minus.
  bool take_sign() { return !take_character<'+'>() && take_character<'-'>(); }

  std::string_view take_digits() {
    const char* const start = next_;
    while (next_ != end_ && is_digit(*next_)) ++next_;
    return {start, next_};
  }

  // Returns whether there were two digits with a value of at most `max_value`.
  bool take_digit_pair(uint32_t max_value, uint32_t& value) {
    if (end_ - next_ < 2 || !is_digit(next_[0]) || !is_digit(next_[1])) return false;
    value = 10 * (next_[0] - '0') + (next_[1] - '0');
    next_ += 2;
    return value <= max_value;
  }

 private:
  const char* next_;
  const char* end_;
};

// Each function that writes returns the end of its bytes, or null if the text is no such value.

// It may change 8 bytes.
char* write_big_endian(uint64_t value, int size_bytes, char* output) {
  const uint64_t bytes = __builtin_bswap64(value << (64 - 8 * size_bytes));
  std::memcpy(output, &bytes, sizeof bytes);
  return output + size_bytes;
}

// It may change 7 more bytes.
void complement_bytes(char* begin, const char* end) {
  for (uint64_t word = 0; begin < end; begin += sizeof word) {
    std::memcpy(&word, begin, sizeof word);
    word = ~word;
    std::memcpy(begin, &word, sizeof word);
  }
}

// Copies `text`, and returns whether all its bytes are above 1. Requires: it has a word.
template <typename Word>
bool copy_unescaped_text(std::string_view text, char* output) {
  constexpr Word kLowBits = static_cast<Word>(0x0101010101010101);
  Word small_bytes = 0;
  const auto copy_word = [&](size_t offset) {
    Word word = 0;
    std::memcpy(&word, &text[offset], sizeof word);
    std::memcpy(output + offset, &word, sizeof word);
    small_bytes |= (word - 2 * kLowBits) & ~word;
  };
  for (size_t offset = 0; offset + sizeof(Word) < text.size(); offset += sizeof(Word)) {
    copy_word(offset);
  }
  copy_word(text.size() - sizeof(Word));
  return (small_bytes & 0x80 * kLowBits) == 0;
}

// The bytes 0 and 1 become 1 1 and 1 2, so that a final 0 is below any continuation.
char* write_text(std::string_view text, char* output) {
  if (text.size() >= sizeof(uint64_t)
          ? copy_unescaped_text<uint64_t>(text, output)
          : text.size() >= sizeof(uint32_t) && copy_unescaped_text<uint32_t>(text, output)) {
    output += text.size();
  } else {
    for (const char byte : text) {
      const bool needs_escape = static_cast<uint8_t>(byte) <= 1;
      if (needs_escape) *output++ = 1;
      *output++ = static_cast<char>(byte + (needs_escape ? 1 : 0));
    }
  }
  *output = 0;
  return output + 1;
}

// Returns up to 8 digits as the bytes of a word, with zeros after them. Another character sets a
// high bit. Requires: `text` has at least `offset` characters, and at least 4.
uint64_t load_digits(std::string_view text, size_t offset) {
  const size_t size = std::min(text.size() - offset, sizeof(uint64_t));
  if (size == 0) return 0;
  uint64_t word = 0;
  if (text.size() >= sizeof word) {
    std::memcpy(&word, &text[offset + size - sizeof word], sizeof word);
  } else {
    uint32_t first = 0;
    uint32_t last = 0;
    std::memcpy(&first, text.data(), sizeof first);
    std::memcpy(&last, &text[size - sizeof last], sizeof last);
    word = uint64_t{last} << 32 | uint64_t{first} << 8 * (sizeof word - size);
  }
  word = (word ^ 0x3030'3030'3030'3030) >> 8 * (sizeof word - size);
  return word | ((word + 0x0606'0606'0606'0606) & 0x1010'1010'1010'1010);
}

// As write_decimal, in a third of its time, but only for 4 to 16 digits that do not start with 0.
char* write_plain_integer(std::string_view text, char* output) {
  if (text.size() < 4 || text.size() > 16 || text[0] == '0') return nullptr;
  const uint64_t first = load_digits(text, 0);
  const uint64_t second = load_digits(text, std::min(text.size(), sizeof first));
  if (((first | second) & 0xf0f0'f0f0'f0f0'f0f0) != 0) return nullptr;
  const auto pack_pairs = [](uint64_t digits) {
    uint64_t pairs = (digits * 10 + (digits >> 8)) & 0x00ff'00ff'00ff'00ff;
    pairs = (pairs | pairs >> 8) & 0x0000'ffff'0000'ffff;
    return (pairs | pairs >> 16) & 0xffff'ffff;
  };
  const uint64_t pairs = pack_pairs(first) | pack_pairs(second) << 32;
  const uint64_t bytes = pairs + 0x0101'0101'0101'0101;
  *output++ = 2;
  output = write_big_endian(text.size() - INT16_MIN, 2, output);
  std::memcpy(output, &bytes, sizeof bytes);
  output += (std::bit_width(pairs) + 7) / 8;
  *output = 0;
  return output + 1;
}

// A number other than 0 is 0.DIGITS times 10^EXPONENT, without zeros at either end of DIGITS. It
// becomes a byte for its sign, two for EXPONENT, one for each two digits, and a 0. All after the
// sign is complemented if it is negative.
char* write_decimal(std::string_view text, bool is_integer, char* output) {
  if (char* const end = write_plain_integer(text, output)) return end;
  TextScanner scanner(text);
  const bool is_negative = scanner.take_sign();
  std::string_view whole = scanner.take_digits();
  std::string_view fraction;
  if (!is_integer && scanner.take_character<'.'>()) fraction = scanner.take_digits();
  int64_t exponent = 0;
  if (!is_integer && scanner.take_character<'e', 'E'>()) {
    const int64_t sign = scanner.take_sign() ? -1 : 1;
    const std::string_view power_digits = scanner.take_digits();
    uint32_t power = 0;
    if (std::from_chars(power_digits.begin(), power_digits.end(), power).ec != std::errc()) {
      return nullptr;
    }
    exponent = sign * power;
  }
  if ((whole.empty() && fraction.empty()) || !scanner.is_at_end()) return nullptr;

  while (whole.starts_with('0')) whole.remove_prefix(1);
  exponent += std::ssize(whole);
  for (; whole.empty() && fraction.starts_with('0'); --exponent) fraction.remove_prefix(1);
  while (fraction.ends_with('0')) fraction.remove_suffix(1);
  while (fraction.empty() && whole.ends_with('0')) whole.remove_suffix(1);
  const size_t digit_count = whole.size() + fraction.size();
  if (digit_count == 0) {
    *output = 1;
    return output + 1;
  }
  if (std::abs(exponent) > INT16_MAX) return nullptr;
  *output++ = is_negative ? 0 : 2;
  char* const magnitude = output;
  output = write_big_endian(exponent - INT16_MIN, 2, output);
  const auto get_digit = [&](size_t index) {
    if (index < whole.size()) return whole[index] - '0';
    return index < digit_count ? fraction[index - whole.size()] - '0' : 0;
  };
  for (size_t index = 0; index < digit_count; index += 2) {
    *output++ = static_cast<char>(10 * get_digit(index) + get_digit(index + 1) + 1);
  }
  *output++ = 0;
  if (is_negative) complement_bytes(magnitude, output);
  return output;
}

char* write_float(double value, char* output) {
  constexpr uint64_t kSignBit = uint64_t{1} << 63;
  const auto bits = std::bit_cast<uint64_t>(value);
  const uint64_t ordered_bits = value < 0 ? ~bits : bits | kSignBit;
  return write_big_endian(std::isnan(value) ? UINT64_MAX : ordered_bits, sizeof bits, output);
}

// Both libraries round to the nearest double. The first takes a third of the time, and the second
// also accepts white space, a plus sign and values out of range.
char* write_float(std::string_view text, char* output) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const bool is_valid = (error == std::errc() && end == text.end()) ||
                        absl::SimpleAtod({text.data(), text.size()}, &value);
  return is_valid ? write_float(value, output) : nullptr;
}

struct TimeOfDay {
  std::chrono::seconds seconds{0};  // In UTC, so it may lie outside the day.
  uint32_t nanoseconds = 0;         // A second or more in a leap second.
};

std::optional<TimeOfDay> parse_time_of_day(TextScanner& scanner) {
  uint32_t hour = 0;
  uint32_t minute = 0;
  uint32_t second = 0;
  if (!scanner.take_digit_pair(23, hour) || !scanner.take_character<':'>() ||
      !scanner.take_digit_pair(59, minute)) {
    return std::nullopt;
  }
  TimeOfDay time;
  if (scanner.take_character<':'>()) {
    if (!scanner.take_digit_pair(60, second)) return std::nullopt;
    if (scanner.take_character<'.'>()) {
      const std::string_view digits = scanner.take_digits();
      if (digits.empty() || digits.find_first_not_of('0', kFractionDigitCount) != digits.npos) {
        return std::nullopt;
      }
      uint32_t weight = kNanosecondsPerSecond;
      for (const char digit : digits) time.nanoseconds += (weight /= 10) * (digit - '0');
    }
  }
  if (second == 60) time.nanoseconds += kNanosecondsPerSecond;
  time.seconds = std::chrono::seconds(3600 * hour + 60 * minute + std::min(second, 59U));
  scanner.take_character<' '>();
  if (scanner.is_at_end() || scanner.take_character<'Z', 'z'>()) return time;
  if (scanner.take_character<'U'>()) {
    if (!scanner.take_character<'T'>() || !scanner.take_character<'C'>()) return std::nullopt;
    return time;
  }

  const bool is_west = scanner.take_character<'-'>();
  if (!(is_west || scanner.take_character<'+'>()) || !scanner.take_digit_pair(23, hour)) {
    return std::nullopt;
  }
  minute = 0;
  if ((scanner.take_character<':'>() || !scanner.is_at_end()) &&
      !scanner.take_digit_pair(59, minute)) {
    return std::nullopt;
  }
  const std::chrono::minutes offset(60 * hour + minute);
  time.seconds += is_west ? offset : -offset;
  return time;
}

char* write_instant(std::string_view text, char* output) {
  TextScanner scanner(text);
  uint32_t century = 0;
  uint32_t year = 0;
  uint32_t month = 0;
  uint32_t day = 0;
  if (!scanner.take_digit_pair(99, century) || !scanner.take_digit_pair(99, year) ||
      !scanner.take_character<'-'>() || !scanner.take_digit_pair(12, month) ||
      !scanner.take_character<'-'>() || !scanner.take_digit_pair(31, day)) {
    return nullptr;
  }
  const std::chrono::year_month_day date(std::chrono::year(static_cast<int>(100 * century + year)),
                                         std::chrono::month{month}, std::chrono::day{day});
  const std::optional<TimeOfDay> time =
      scanner.take_character<'T', 't', ' '>() ? parse_time_of_day(scanner) : TimeOfDay();
  if (!date.ok() || !time || !scanner.is_at_end()) return nullptr;
  const std::chrono::seconds seconds =
      std::chrono::sys_days(date).time_since_epoch() + time->seconds;
  output = write_big_endian(seconds.count() + (int64_t{1} << 39), kSecondBytes, output);
  return write_big_endian(time->nanoseconds, kNanosecondBytes, output);
}

char* write_value(ValueType type, std::string_view text, char* output) {
  switch (type) {
    case ValueType::kText:
      return write_text(text, output);
    case ValueType::kInt:
    case ValueType::kDecimal:
      return write_decimal(text, type == ValueType::kInt, output);
    case ValueType::kFloat:
      return write_float(text, output);
    case ValueType::kTimestamp:
    case ValueType::kDate:
      break;
  }
  return write_instant(text, output);
}

}  // namespace

void KeyBuilder::grow_buffer(size_t size_bytes) {
  // Pages that are never written do not become resident.
  capacity_ = 2 * (size_ + size_bytes);
  auto buffer = std::make_unique_for_overwrite<char[]>(capacity_);
  std::copy_n(buffer_.get(), size_, buffer.get());
  buffer_ = std::move(buffer);
}

void KeyBuilder::add_null(const TypedKeyField& field) {
  *reserve_bytes(1) = field.nulls_first ? kFirstNullMarker : kLastNullMarker;
  ++size_;
}

bool KeyBuilder::try_add_value(const TypedKeyField& field, std::string_view text) {
  char* const start = reserve_bytes(2 * text.size() + kMaxFieldOverheadBytes);
  *start = kValueMarker;
  char* const end = write_value(field.type, text, start + 1);
  if (end == nullptr) return false;
  if (field.descending) complement_bytes(start + 1, end);
  size_ += end - start;
  return true;
}

Status make_value_error(const TypedKeyField& field, std::string_view text) {
  return make_error(StatusCode::kInvalidArgument, "value={} is not {}", quote_content(text),
                    kExpectedForms[static_cast<size_t>(field.type)]);
}

Status append_key_field(const TypedKeyField& field, std::optional<std::string_view> text,
                        std::string& key) {
  KeyBuilder builder;
  if (!text) builder.add_null(field);
  if (text && !builder.try_add_value(field, *text)) return make_value_error(field, *text);
  key += builder.get_key();
  return {};
}

void append_float_field(const TypedKeyField& field, double value, std::string& key) {
  RS_CHECK(field.type == ValueType::kFloat);
  std::array<char, 1 + sizeof value> bytes = {kValueMarker};
  const char* const end = write_float(value, &bytes[1]);
  if (field.descending) complement_bytes(&bytes[1], end);
  key.append(bytes.data(), bytes.size());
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
