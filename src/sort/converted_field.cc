#include "sort/converted_field.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <optional>

namespace rangesort::sort {
namespace {

uint8_t get_byte(const char* bytes, size_t index) { return static_cast<uint8_t>(bytes[index]); }

// Index 0 is the high half of the first byte.
uint8_t get_nibble(const char* bytes, size_t index) {
  return get_byte(bytes, index / 2) >> (index % 2 == 0 ? 4 : 0) & 0xf;
}

struct Decimal {
  explicit Decimal(const KeyField& field)
      : is_packed(field.type == FieldType::kPacked),
        digit_count(is_packed ? 2 * field.length - 1 : field.length) {}

  static Decimal read_stored(const KeyField& field, const char* stored) {
    Decimal decimal(field);
    for (size_t index = 0; index < decimal.digit_count; ++index) {
      decimal.digits[index] = get_nibble(stored, decimal.is_packed ? index : 2 * index + 1);
    }
    const uint8_t sign = get_nibble(stored, get_sign_index(field));
    decimal.is_negative = (sign == 0xb || sign == 0xd) && !decimal.is_zero();
    return decimal;
  }

  // The ordered form has a half byte that is 0 if the value is negative, and then the digits, which
  // are complemented in that case.
  static Decimal read_ordered(const KeyField& field, const char* ordered) {
    Decimal decimal(field);
    decimal.is_negative = get_nibble(ordered, 0) == 0;
    for (size_t index = 0; index < decimal.digit_count; ++index) {
      decimal.digits[index] = get_nibble(ordered, index + 1) ^ (decimal.is_negative ? 0xf : 0);
    }
    return decimal;
  }

  static size_t get_sign_index(const KeyField& field) {
    return 2 * field.length - (field.type == FieldType::kPacked ? 1 : 2);
  }

  bool is_zero() const { return digits == decltype(digits){}; }

  void write_ordered(std::byte* ordered, size_t length) const {
    std::fill_n(ordered, length, std::byte{0});
    ordered[0] = is_negative ? std::byte{0} : std::byte{0x10};
    for (size_t index = 0; index < digit_count; ++index) {
      const int nibble = digits[index] ^ (is_negative ? 0xf : 0);
      ordered[(index + 1) / 2] |= static_cast<std::byte>(index % 2 == 0 ? nibble : nibble << 4);
    }
  }

  std::string format_text() const {
    std::string text;
    for (size_t index = 0; index < digit_count; ++index) text += "0123456789abcdef"[digits[index]];
    text.erase(0, std::min(text.find_first_not_of('0'), digit_count - 1));
    return is_negative ? '-' + text : text;
  }

  bool is_packed;
  size_t digit_count;
  bool is_negative = false;
  std::array<uint8_t, kMaxDecimalDigitCount> digits{};
};

// A float's bits are the most significant ones of 64.
constexpr uint64_t kSignBit = uint64_t{1} << 63;

uint64_t load_bits(const char* bytes, size_t length, bool is_little_endian) {
  uint64_t bits = 0;
  for (size_t index = 0; index < length; ++index) {
    bits |= uint64_t{get_byte(bytes, is_little_endian ? length - 1 - index : index)}
            << (56 - 8 * index);
  }
  return bits;
}

double convert_to_double(uint64_t bits, size_t length) {
  return length == sizeof(float) ? std::bit_cast<float>(static_cast<uint32_t>(bits >> 32))
                                 : std::bit_cast<double>(bits);
}

void write_ordered_float(uint64_t bits, size_t length, std::byte* ordered) {
  if (std::isnan(convert_to_double(bits, length))) {
    bits = UINT64_MAX;
  } else {
    bits = bits > kSignBit ? ~bits : bits | kSignBit;
  }
  bits = __builtin_bswap64(bits);
  std::memcpy(ordered, &bits, length);
}

std::string format_float(uint64_t bits, size_t length) {
  const double value = convert_to_double(bits, length);
  if (std::isnan(value)) return "nan";
  return length == sizeof(float) ? fmt::to_string(static_cast<float>(value))
                                 : fmt::to_string(value);
}

template <typename Float, typename Bits>
std::optional<uint64_t> parse_float_bits(std::string_view text) {
  Float value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return uint64_t{std::bit_cast<Bits>(value)} << (64 - 8 * sizeof(Bits));
}

std::optional<Decimal> parse_decimal(const KeyField& field, std::string_view text) {
  Decimal decimal(field);
  const bool has_minus = text.starts_with('-');
  text.remove_prefix(has_minus ? 1 : 0);
  if (text.empty() || text.find_first_not_of("0123456789") != std::string_view::npos) {
    return std::nullopt;
  }
  text.remove_prefix(std::min(text.find_first_not_of('0'), text.size()));
  if (text.size() > decimal.digit_count) return std::nullopt;
  std::ranges::transform(text, decimal.digits.begin() + (decimal.digit_count - text.size()),
                         [](char digit) { return digit - '0'; });
  decimal.is_negative = has_minus && !text.empty();
  return decimal;
}

}  // namespace

bool is_valid_value(const KeyField& field, std::string_view stored) {
  if (field.is_float()) return true;
  const size_t sign_index = Decimal::get_sign_index(field);
  for (size_t index = 0; index < 2 * stored.size(); ++index) {
    const uint8_t nibble = get_nibble(stored.data(), index);
    const bool is_zone = field.type == FieldType::kZoned && index % 2 == 0;
    if (index == sign_index ? nibble <= 9 : is_zone ? nibble != 0xf : nibble > 9) return false;
  }
  return true;
}

void write_ordered_form(const KeyField& field, const std::byte* stored, std::byte* ordered) {
  const auto* const bytes = reinterpret_cast<const char*>(stored);
  if (field.is_float()) {
    write_ordered_float(load_bits(bytes, field.length, field.is_little_endian()), field.length,
                        ordered);
  } else {
    Decimal::read_stored(field, bytes).write_ordered(ordered, field.length);
  }
}

std::string format_stored_value(const KeyField& field, std::string_view stored) {
  if (!field.is_float()) return Decimal::read_stored(field, stored.data()).format_text();
  return format_float(load_bits(stored.data(), field.length, field.is_little_endian()),
                      field.length);
}

std::string format_ordered_value(const KeyField& field, std::string_view ordered) {
  if (!field.is_float()) return Decimal::read_ordered(field, ordered.data()).format_text();
  const uint64_t bits = load_bits(ordered.data(), field.length, /*is_little_endian=*/false);
  return format_float(bits >= kSignBit ? bits ^ kSignBit : ~bits, field.length);
}

Result<std::string> parse_ordered_value(const KeyField& field, std::string_view text) {
  std::string ordered(field.length, '\0');
  auto* const output = reinterpret_cast<std::byte*>(ordered.data());
  if (field.is_float()) {
    const std::optional<uint64_t> bits = field.length == sizeof(float)
                                             ? parse_float_bits<float, uint32_t>(text)
                                             : parse_float_bits<double, uint64_t>(text);
    if (!bits) {
      return make_error(StatusCode::kInvalidArgument,
                        "key value \"{}\": expected inf, -inf, nan, or a number in the range of a "
                        "float of length={}",
                        text, field.length);
    }
    write_ordered_float(*bits, field.length, output);
    return ordered;
  }
  const std::optional<Decimal> decimal = parse_decimal(field, text);
  if (!decimal) {
    return make_error(StatusCode::kInvalidArgument,
                      "key value \"{}\": expected an integer with at most digit_count={}", text,
                      Decimal(field).digit_count);
  }
  decimal->write_ordered(output, field.length);
  return ordered;
}

}  // namespace rangesort::sort
