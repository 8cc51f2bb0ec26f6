#pragma once

#include <fmt/format.h>

#include <random>
#include <string>

namespace rangesort {

// Returns 64 bits from the system's entropy source as 16 hex digits.
inline std::string generate_random_id() {
  std::random_device device("/dev/urandom");
  return fmt::format("{:08x}{:08x}", device(), device());
}

}  // namespace rangesort
