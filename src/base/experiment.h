// Temporary switches of the measurements in journal/local-io.md.
#pragma once

#include <cstdlib>

namespace rangesort {

inline long get_experiment_value(const char* name, long default_value = 0) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::atol(text);
}

}  // namespace rangesort
