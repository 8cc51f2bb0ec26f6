// Moves range boundaries out of values. A rank is the number of records before a position.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace rangesort::partition {

// The ranks at which one value of the first key field starts and ends.
struct ValueRanks {
  uint64_t start;
  uint64_t end;
  uint64_t size = end - start;  // What limits are compared with. Larger values are divided first.
};

// Returns as many boundaries as `boundaries`, of which none divides one of `values`. If that is
// impossible, the largest values are left out until it is possible. A boundary moves only if it
// divides a value or makes room for one.
//
// `size_limits` is increasing, and the first that suffices bounds the size of each range that
// grows. Only the last bounds a range of a single value. Requires: `boundaries` increases strictly
// from 0 to the record count; `values` is increasing.
std::vector<uint64_t> move_boundaries_out_of_values(std::span<const uint64_t> boundaries,
                                                    std::span<const ValueRanks> values,
                                                    std::span<const uint64_t> size_limits);

}  // namespace rangesort::partition
