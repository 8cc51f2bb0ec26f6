// Arithmetic on cuts. See message Cut in rpc/job.proto for the total order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "rpc/job.pb.h"
#include "sort/cut.h"

namespace rangesort {

// A proto::Cut as a comparable value.
using OrderPosition = Cut;

inline OrderPosition convert_to_position(const proto::Cut& cut) {
  return {cut.key(), cut.run_id(), cut.ordinal()};
}

inline proto::Cut convert_to_cut(const OrderPosition& position) {
  proto::Cut cut;
  cut.set_key(position.key);
  cut.set_run_id(position.run_id);
  cut.set_ordinal(position.ordinal);
  return cut;
}

// A *value* is the first field of a normalized key: a parcel id. Returns the position before all
// records with the value of `key`.
inline OrderPosition get_value_start(std::string_view key, size_t value_size) {
  OrderPosition position{std::string(key.substr(0, value_size))};
  position.key.resize(key.size(), '\0');
  return position;
}

// Returns the position after all records with the value of `key`, unless it is the largest value.
inline std::optional<OrderPosition> get_value_end(std::string_view key, size_t value_size) {
  OrderPosition position = get_value_start(key, value_size);
  for (size_t index = value_size; index-- > 0;) {
    position.key[index] = static_cast<char>(static_cast<unsigned char>(position.key[index]) + 1);
    if (position.key[index] != '\0') return position;
  }
  return std::nullopt;
}

}  // namespace rangesort
