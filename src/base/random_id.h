#pragma once

#include <string>

namespace rangesort {

// Returns 64 bits from the system's entropy source as 16 hex digits.
std::string generate_random_id();

}  // namespace rangesort
