#include "partition/external_cuts.h"

#include <algorithm>

#include "partition/key_interpolator.h"
#include "partition/value_bounds.h"
#include "sort/cut_message.h"

namespace rangesort::partition {
namespace {

// An interpolated hint moves to the start of its value if that is within this part of a range.
constexpr double kMaxValueStartDistance = 0.02;

// Bounds a number of units.
struct CountBounds {
  uint64_t min_count = 0;
  uint64_t max_count = 0;

  uint64_t get_middle() const { return (min_count + max_count) / 2; }
};

struct KnownKey {
  std::string key;
  CountBounds left_units;  // Of a cut directly after this element.
  uint32_t run_index = 0;
};

// The units between two known keys of a run may be left of a cut once the first key is, and are
// sure to be once the second is. Each element first gets these increments, and then their sums.
std::vector<KnownKey> list_known_keys(const proto::PinnedInputs& inputs,
                                      std::span<const ExternalRun> runs,
                                      KeyAlphabetBuilder& alphabet) {
  std::vector<KnownKey> keys;
  for (uint32_t run_index = 0; run_index < runs.size(); ++run_index) {
    for (uint32_t file_index = runs[run_index].first_file_index;
         file_index < runs[run_index].end_file_index; ++file_index) {
      uint64_t previous_offset = 0;
      visit_known_keys(inputs.get_file(file_index).sorted_range(),
                       [&](const std::string& key, uint64_t offset) {
                         const uint64_t count = offset - std::exchange(previous_offset, offset);
                         if (offset > 0) keys.back().left_units.max_count = count;
                         keys.push_back({key, {count}, run_index});
                         alphabet.add_key(key);
                       });
    }
  }
  std::ranges::stable_sort(keys, {}, &KnownKey::key);
  for (size_t index = 1; index < keys.size(); ++index) {
    keys[index].left_units.min_count += keys[index - 1].left_units.min_count;
    keys[index].left_units.max_count += keys[index - 1].left_units.max_count;
  }
  return keys;
}

sort::Cut find_value_start(const Rebalancer::Parameters& parameters, const std::string& key) {
  if (parameters.key_size != sort::kVariableKeySize) {
    return get_value_start(key, parameters.value_size);
  }
  if (!parameters.first_field) return {key};
  return {
      key.substr(0, sort::measure_key_field(*parameters.first_field, key).value_or(key.size()))};
}

uint64_t get_target_rank(std::span<const KnownKey> keys, uint32_t index, uint32_t range_count) {
  return static_cast<uint64_t>(__uint128_t{keys.back().left_units.max_count} * index / range_count);
}

// Returns the starts of evenly spaced files of `run`, whose ranks in it need no read.
std::vector<sort::Cut> choose_file_starts(const proto::PinnedInputs& inputs, const ExternalRun& run,
                                          const Rebalancer::Parameters& parameters) {
  std::vector<sort::Cut> cuts;
  for (uint64_t index = 1; index < parameters.range_count; ++index) {
    const auto file_index = static_cast<uint32_t>(
        run.first_file_index + run.get_file_count() * index / parameters.range_count);
    const std::string previous_key = inputs.get_file(file_index - 1).sorted_range().last_key();
    const proto::SortedRange& range = inputs.get_file(file_index).sorted_range();
    sort::Cut cut = find_value_start(parameters, range.first_key());
    if (cut.key <= previous_key) cut = {range.first_key(), run.run_id, range.first_ordinal()};
    cuts.push_back(std::move(cut));
  }
  return cuts;
}

// Returns the starts of the values of known keys, where the bounds of the rank are narrowest.
std::vector<sort::Cut> choose_known_values(std::span<const KnownKey> keys,
                                           const Rebalancer::Parameters& parameters) {
  std::vector<sort::Cut> cuts;
  for (uint32_t index = 1; index < parameters.range_count; ++index) {
    const uint64_t rank = get_target_rank(keys, index, parameters.range_count);
    const auto known = std::ranges::partition_point(
        keys, [&](const KnownKey& key) { return key.left_units.get_middle() <= rank; });
    cuts.push_back(find_value_start(parameters, known->key));
  }
  return cuts;
}

// The units that a cut at a known key has on its left, before and after those with that very key.
struct RankEstimate {
  double start = 0;
  double end = 0;
};

// Assumes that the units between two known keys of a run are evenly spaced.
std::vector<RankEstimate> estimate_ranks(std::span<const KnownKey> keys, size_t run_count,
                                         const KeyInterpolator& interpolator) {
  std::vector<size_t> next_indexes(keys.size());
  std::vector<size_t> run_indexes(run_count, keys.size() - 1);
  for (size_t index = keys.size(); index-- > 0;) {
    next_indexes[index] = std::exchange(run_indexes[keys[index].run_index], index);
  }
  // A tree of sums, since subtracting a large density would cancel the small ones. The root is 1.
  std::vector<double> densities(2 * run_count);
  std::vector<RankEstimate> ranks(keys.size());
  uint64_t previous_count = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    const KnownKey& known = keys[index];
    const double start =
        index == 0 ? 0
                   : ranks[index - 1].end + densities[1] * interpolator.measure_distance(
                                                               keys[index - 1].key, known.key);
    const auto count = static_cast<double>(
        known.left_units.max_count - std::exchange(previous_count, known.left_units.max_count));
    const double distance = interpolator.measure_distance(known.key, keys[next_indexes[index]].key);
    ranks[index] = {start, distance > 0 ? start : start + count};
    size_t node = run_count + known.run_index;
    densities[node] = distance > 0 ? count / distance : 0;
    while ((node /= 2) > 0) densities[node] = densities[2 * node] + densities[2 * node + 1];
  }
  return ranks;
}

std::vector<sort::Cut> interpolate_cuts(std::span<const KnownKey> keys, size_t run_count,
                                        const KeyInterpolator& interpolator,
                                        const Rebalancer::Parameters& parameters) {
  const std::vector<RankEstimate> ranks = estimate_ranks(keys, run_count, interpolator);
  const double mean = ranks.back().end / parameters.range_count;
  std::vector<sort::Cut> cuts;
  size_t next = 0;
  for (uint32_t index = 1; index < parameters.range_count; ++index) {
    const double rank = mean * index;
    while (next + 1 < ranks.size() && ranks[next].end <= rank) ++next;
    std::string key = keys[next].key;
    if (rank < ranks[next].start) {
      const double lower = ranks[next - 1].end;
      key = interpolator.interpolate_key(keys[next - 1].key, key,
                                         (rank - lower) / (ranks[next].start - lower));
    }
    if (parameters.key_size != sort::kVariableKeySize) key.resize(parameters.key_size);
    sort::Cut cut = find_value_start(parameters, key);
    const auto first = static_cast<size_t>(
        std::ranges::lower_bound(keys, cut.key, {}, &KnownKey::key) - keys.begin());
    if (first < next && rank - ranks[first].start > kMaxValueStartDistance * mean) cut = {key};
    if (cut.key > keys.front().key && (cuts.empty() || cut > cuts.back())) {
      cuts.push_back(std::move(cut));
    }
  }
  return cuts;
}

// Returns ExternalCuts::ranges for the range_count - 1 `cuts`.
std::vector<proto::Range> try_prove_ranges(std::span<const KnownKey> keys,
                                           std::span<const sort::Cut> cuts,
                                           const Rebalancer::Parameters& parameters) {
  const uint64_t unit_count = keys.back().left_units.max_count;
  std::vector<CountBounds> ranks(1);
  for (const sort::Cut& cut : cuts) {
    const auto right = std::ranges::lower_bound(keys, cut.key, {}, &KnownKey::key);
    // Only the Rebalancer shows that a value must be divided.
    if (right == keys.begin() || cut != find_value_start(parameters, cut.key)) return {};
    ranks.push_back(std::prev(right)->left_units);
  }
  ranks.push_back({unit_count, unit_count});

  const uint64_t max_count =
      std::min(get_balance_limit(parameters.record_count, parameters.range_count),
               parameters.window_capacity);
  std::vector<proto::Range> ranges(parameters.range_count);
  for (size_t index = 0; index < ranges.size(); ++index) {
    const auto& [lower, upper] = std::tie(ranks[index], ranks[index + 1]);
    const CountBounds size = {
        upper.min_count - lower.max_count,
        upper.max_count - lower.min_count + parameters.record_count - unit_count};
    if (upper.min_count <= lower.max_count || size.max_count > max_count) return {};
    ranges[index].set_max_count_error(size.max_count - size.get_middle());
    proto::Window& window = *ranges[index].add_windows();
    window.set_unit_count(size.get_middle());
    proto::Interval& interval = *window.mutable_interval();
    if (index > 0) *interval.mutable_lower() = sort::make_cut_message(cuts[index - 1]);
    if (index < cuts.size()) *interval.mutable_upper() = sort::make_cut_message(cuts[index]);
  }
  return ranges;
}

}  // namespace

ExternalCuts choose_external_cuts(const proto::JobRecord& job, std::span<const ExternalRun> runs,
                                  const Rebalancer::Parameters& parameters) {
  const proto::PinnedInputs inputs(job);
  KeyAlphabetBuilder alphabet;
  const std::vector<KnownKey> keys = list_known_keys(inputs, runs, alphabet);
  ExternalCuts cuts;
  const ExternalRun* const dominant = find_dominant_run(runs, parameters.record_count);
  if (dominant != nullptr && has_even_file_groups(*dominant, parameters.range_count)) {
    cuts.hints = choose_file_starts(inputs, *dominant, parameters);
    cuts.ranges = try_prove_ranges(keys, cuts.hints, parameters);
  }
  if (cuts.ranges.empty()) {
    cuts.ranges = try_prove_ranges(keys, choose_known_values(keys, parameters), parameters);
  }
  if (cuts.ranges.empty() && cuts.hints.empty()) {
    cuts.hints = interpolate_cuts(keys, runs.size(), KeyInterpolator(alphabet.serialize_alphabet()),
                                  parameters);
  }
  return cuts;
}

}  // namespace rangesort::partition
