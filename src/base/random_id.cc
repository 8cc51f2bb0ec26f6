#include "base/random_id.h"

#include <fmt/format.h>

#include <random>

namespace rangesort {

std::string generate_random_id() {
  std::random_device device("/dev/urandom");
  return fmt::format("{:08x}{:08x}", device(), device());
}

}  // namespace rangesort
