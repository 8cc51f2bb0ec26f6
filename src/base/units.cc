#include "base/units.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <optional>

namespace rangesort {
namespace {

constexpr uint64_t kMaxSizeBytes = INT64_MAX;
constexpr size_t kMaxFractionDigits = 18;
constexpr absl::Duration kMaxDuration = absl::Hours(100 * 365 * 24);

std::string trim_whitespace(std::string_view text) {
  return std::string(absl::StripAsciiWhitespace({text.data(), text.size()}));
}

// Removes the leading decimal digits from `text` and returns them.
std::string_view consume_digits(std::string_view& text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
  text.remove_prefix(digits.size());
  return digits;
}

std::optional<uint64_t> get_size_multiplier(std::string_view lowercase_suffix) {
  if (lowercase_suffix.empty() || lowercase_suffix == "b") return 1;
  const size_t prefix_index = std::string_view("kmgtp").find(lowercase_suffix[0]);
  const std::string_view unit = lowercase_suffix.substr(1);
  if (prefix_index == std::string_view::npos || (!unit.empty() && unit != "b" && unit != "ib")) {
    return std::nullopt;
  }
  uint64_t multiplier = 1;
  for (size_t index = 0; index <= prefix_index; ++index) multiplier *= unit == "b" ? 1000 : 1024;
  return multiplier;
}

std::string format_scaled_size(uint64_t size_bytes, double base, std::string_view unit) {
  constexpr double kLargestWithThreeDigits = 999.5;
  if (size_bytes < base) return fmt::format("{} B", size_bytes);
  double value = size_bytes / base;
  size_t prefix_index = 0;
  for (; value >= base - 0.5; ++prefix_index) value /= base;
  return fmt::format("{:.{}g} {}{}", value, value < kLargestWithThreeDigits ? 3 : 4,
                     "KMGTPE"[prefix_index], unit);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const std::string lowercase = absl::AsciiStrToLower(trim_whitespace(text));
  std::string_view remainder = lowercase;
  const std::string_view whole_digits = consume_digits(remainder);
  std::string_view fraction_digits;
  if (remainder.starts_with('.')) {
    remainder.remove_prefix(1);
    fraction_digits = consume_digits(remainder).substr(0, kMaxFractionDigits);
  }
  const std::optional<uint64_t> multiplier = get_size_multiplier(trim_whitespace(remainder));
  if ((whole_digits.empty() && fraction_digits.empty()) || !multiplier ||
      (*multiplier == 1 && !fraction_digits.empty())) {
    return make_error(StatusCode::kInvalidArgument,
                      "size '{}' is not a whole number of bytes or a number with a suffix, such as "
                      "256MiB or 1.5GB",
                      text);
  }
  __uint128_t whole = 0;
  for (const char digit : whole_digits) {
    whole = std::min<__uint128_t>(whole * 10 + (digit - '0'), UINT64_MAX);
  }
  __uint128_t numerator = 0;
  __uint128_t denominator = 1;
  for (const char digit : fraction_digits) {
    numerator = numerator * 10 + (digit - '0');
    denominator *= 10;
  }
  const __uint128_t size_bytes = whole * *multiplier + numerator * *multiplier / denominator;
  if (size_bytes > kMaxSizeBytes) {
    return make_error(StatusCode::kInvalidArgument, "size '{}' exceeds the limit of {} bytes", text,
                      kMaxSizeBytes);
  }
  return static_cast<uint64_t>(size_bytes);
}

Result<std::chrono::milliseconds> parse_duration(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(absl::AsciiStrToLower(trim_whitespace(text)), &duration)) {
    return make_error(StatusCode::kInvalidArgument,
                      "duration '{}' is not a number with a unit, such as 90s, 30m or 4h", text);
  }
  if (duration < absl::ZeroDuration() || duration > kMaxDuration) {
    return make_error(StatusCode::kInvalidArgument, "duration '{}' is not between 0s and 100 years",
                      text);
  }
  return absl::ToChronoMilliseconds(absl::Ceil(duration, absl::Milliseconds(1)));
}

Result<int64_t> parse_deadline(std::string_view text, int64_t now_unix_ms) {
  if (const auto duration = parse_duration(text); duration.ok()) {
    return now_unix_ms + duration->count();
  }
  std::string timestamp = absl::AsciiStrToUpper(trim_whitespace(text));
  if (const size_t space = timestamp.find(' '); space != std::string::npos) timestamp[space] = 'T';
  for (const char* format :
       {"%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%dT%H:%M%Ez", "%Y-%m-%dT%H:%M:%E*S", "%Y-%m-%dT%H:%M"}) {
    absl::Time time;
    if (absl::ParseTime(format, timestamp, absl::LocalTimeZone(), &time, nullptr) &&
        time > absl::UnixEpoch() && time < absl::FromUnixMillis(now_unix_ms) + kMaxDuration) {
      return absl::ToUnixMillis(time);
    }
  }
  return make_error(StatusCode::kInvalidArgument,
                    "deadline '{}' is neither a duration such as 4h nor a timestamp such as "
                    "2030-01-31T06:00:00Z, between 1970 and 100 years from now",
                    text);
}

std::string format_size(uint64_t size_bytes) { return format_scaled_size(size_bytes, 1000, "B"); }

std::string format_binary_size(uint64_t size_bytes) {
  return format_scaled_size(size_bytes, 1024, "iB");
}

std::string format_duration(double seconds) {
  if (seconds < 59.95) return fmt::format("{:.1f}s", seconds);
  const int64_t total = std::llround(seconds);
  if (total < 3600) return fmt::format("{}m{:02}s", total / 60, total % 60);
  return fmt::format("{}h{:02}m", total / 3600, total / 60 % 60);
}

std::string format_timestamp(int64_t unix_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(unix_ms),
                          absl::UTCTimeZone());
}

int64_t get_unix_ms() {
  // Lets a test advance the clock: a static program ignores the preloaded library of faketime.
  static const int64_t offset_ms = [] {
    const char* const text = std::getenv("RANGESORT_CLOCK_OFFSET");
    return text == nullptr ? 0 : parse_duration(text).value_or(std::chrono::milliseconds()).count();
  }();
  return absl::ToUnixMillis(absl::Now()) + offset_ms;
}

}  // namespace rangesort
