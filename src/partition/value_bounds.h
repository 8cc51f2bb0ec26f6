// The cuts around all records that share the first field of their key.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "sort/cut.h"

namespace rangesort::partition {

// A *value* is the first field of a normalized key: a parcel id. Returns the position before all
// records with the value of `key`.
inline sort::Cut get_value_start(std::string_view key, size_t value_size) {
  sort::Cut position{std::string(key.substr(0, value_size))};
  position.key.resize(key.size(), '\0');
  return position;
}

// With fewer ranges, the size of a query does not matter.
inline constexpr uint32_t kMinRangesForShortCuts = 500;

// Returns the position after `lower_key` and before `key` that has the most trailing zeros, which
// encode_cuts omits. Requires: the value of `lower_key` is smaller.
inline sort::Cut get_shortest_separator(std::string_view lower_key, std::string_view key) {
  return get_value_start(key, std::ranges::mismatch(key, lower_key).in1 - key.begin() + 1);
}

// Returns the position after all records with the value of `key`, unless it is the largest value.
inline std::optional<sort::Cut> get_value_end(std::string_view key, size_t value_size) {
  sort::Cut position = get_value_start(key, value_size);
  for (size_t index = value_size; index-- > 0;) {
    position.key[index] = static_cast<char>(static_cast<unsigned char>(position.key[index]) + 1);
    if (position.key[index] != '\0') return position;
  }
  return std::nullopt;
}

// Returns the positions before and after all rows with the key of `position`.
inline std::array<sort::Cut, 2> get_key_edges(const sort::Cut& position) {
  return {sort::Cut{position.key}, sort::Cut{position.key + '\0'}};
}

// Removes the final zeros of the key. For rows, they would put shorter keys on the left.
inline sort::Cut remove_padding(sort::Cut position) {
  position.key.resize(position.key.find_last_not_of('\0') + 1);
  return position;
}

}  // namespace rangesort::partition
