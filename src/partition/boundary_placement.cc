#include "partition/boundary_placement.h"

#include <algorithm>
#include <optional>

namespace rangesort::partition {
namespace {

// The ranks that one boundary may have, if the ranges after it are to be valid.
struct RankBounds {
  uint64_t lower;
  uint64_t upper;
};

// A rank is *allowed* unless it divides one of `values` of at most `max_value_size` records.
struct Placement {
  std::span<const uint64_t> boundaries;
  std::span<const ValueRanks> values;
  uint64_t max_value_size;
  uint64_t size_limit;

  // Returns the nearest allowed ranks at or below `rank`, and at or above it.
  RankBounds round_rank(uint64_t rank) const {
    const auto value = std::ranges::upper_bound(values, rank, {}, &ValueRanks::end);
    if (value == values.end() || value->start >= rank || value->size > max_value_size) {
      return {rank, rank};
    }
    return {value->start, value->end};
  }

  // Packs the largest and the smallest ranges from the end. Returns nothing if no placement exists.
  std::optional<std::vector<RankBounds>> compute_bounds() const {
    std::vector<RankBounds> bounds(boundaries.size(), {boundaries.back(), boundaries.back()});
    for (size_t index = bounds.size() - 1; index > 0; --index) {
      const auto [lower, upper] = bounds[index];
      if (upper == 0) return std::nullopt;
      bounds[index - 1] = {lower <= size_limit ? 0
                                               : std::min(round_rank(lower - size_limit).upper,
                                                          round_rank(lower - 1).lower),
                           round_rank(upper - 1).lower};
    }
    if (bounds.front().lower > 0) return std::nullopt;
    return bounds;
  }

  std::vector<uint64_t> choose_ranks(const std::vector<RankBounds>& bounds) const {
    std::vector<uint64_t> ranks{0};
    for (size_t index = 1; index < boundaries.size(); ++index) {
      const uint64_t start = ranks.back();
      const uint64_t old_rank = boundaries[index];
      const uint64_t min_end = round_rank(start + 1).upper;
      const uint64_t max_end = round_rank(std::max({start + size_limit, min_end,
                                                    start == boundaries[index - 1] ? old_rank : 0}))
                                   .lower;
      const auto [below, above] = round_rank(old_rank);
      ranks.push_back(std::clamp(above - old_rank < old_rank - below ? above : below,
                                 std::max(bounds[index].lower, min_end),
                                 std::min(bounds[index].upper, max_end)));
    }
    return ranks;
  }
};

}  // namespace

std::vector<uint64_t> move_boundaries_out_of_values(std::span<const uint64_t> boundaries,
                                                    std::span<const ValueRanks> values,
                                                    std::span<const uint64_t> size_limits) {
  Placement placement = {boundaries, values, 0, size_limits.back()};
  std::vector<uint64_t> value_sizes{0};
  for (const ValueRanks& value : values) {
    if (value.size <= size_limits.back()) value_sizes.push_back(value.size);
  }
  std::ranges::sort(value_sizes);
  value_sizes.erase(std::unique(value_sizes.begin(), value_sizes.end()), value_sizes.end());
  const auto infeasible_size =
      std::partition_point(value_sizes.begin() + 1, value_sizes.end(), [&](uint64_t value_size) {
        placement.max_value_size = value_size;
        return placement.compute_bounds().has_value();
      });
  placement.max_value_size = infeasible_size[-1];
  for (const uint64_t size_limit : size_limits) {
    placement.size_limit = size_limit;
    if (const auto bounds = placement.compute_bounds()) return placement.choose_ranks(*bounds);
  }
  return {boundaries.begin(), boundaries.end()};
}

}  // namespace rangesort::partition
