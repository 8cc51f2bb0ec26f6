// Sizes, durations and times as users type and read them. Parse errors are kInvalidArgument and
// quote the text; the caller adds the option's name.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace rangesort {

// Parses a decimal number of bytes with an optional suffix in any letter case: B; KB, MB, GB, TB,
// PB (powers of 1000); K, M, G, T, P, KiB, MiB, GiB, TiB, PiB (powers of 1024). A fraction needs a
// suffix above B and is rounded down to whole bytes. The result is below 2^63.
Result<uint64_t> parse_size(std::string_view text);

// Parses a nonnegative duration of at most 100 years, such as 500ms, 90s, 30m, 1.5h or 1h30m.
Result<std::chrono::milliseconds> parse_duration(std::string_view text);

// Parses a duration after `now_unix_ms`, or an RFC 3339 timestamp, into Unix milliseconds. A
// timestamp may omit its seconds; without a UTC offset it is in local time.
Result<int64_t> parse_deadline(std::string_view text, int64_t now_unix_ms);

// Returns a size in powers of 1000, such as "512 B" or "1.25 GB".
std::string format_size(uint64_t size_bytes);

// Returns a size in powers of 1024, such as "256 MiB" or "1.5 GiB".
std::string format_binary_size(uint64_t size_bytes);

// Returns "4.2s", "3m05s" or "2h07m".
std::string format_duration(double seconds);

// Returns an RFC 3339 time in UTC with milliseconds, such as "2027-01-08T07:30:00.000Z".
std::string format_timestamp(int64_t unix_ms);

int64_t get_unix_ms();

}  // namespace rangesort
