#include "base/random_id.h"

#include <fmt/format.h>

#include "base/random_number.h"

namespace rangesort {

std::string generate_random_id() { return fmt::format("{:016x}", generate_random_number()); }

}  // namespace rangesort
