#pragma once

#include <unistd.h>

#include <cstdint>

#include "base/status.h"

namespace rangesort {

// Returns 64 bits from the system's entropy source. Needs no file descriptor.
inline uint64_t generate_random_number() {
  uint64_t number = 0;
  RS_CHECK(::getentropy(&number, sizeof(number)) == 0);
  return number;
}

}  // namespace rangesort
