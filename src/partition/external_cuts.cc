#include "partition/external_cuts.h"

#include <algorithm>

#include "partition/value_bounds.h"
#include "sort/cut_message.h"

namespace rangesort::partition {
namespace {

// Bounds a number of units.
struct CountBounds {
  uint64_t min_count = 0;
  uint64_t max_count = 0;

  uint64_t get_middle() const { return (min_count + max_count) / 2; }
};

struct KnownKey {
  std::string key;
  CountBounds left_units;  // Of a cut directly after this element.
};

// The units between two known keys of a run may be left of a cut once the first key is, and are
// sure to be once the second is. Each element first gets these increments, and then their sums.
std::vector<KnownKey> list_known_keys(const proto::JobRecord& job,
                                      std::span<const ExternalRun> runs) {
  const proto::PinnedInputs inputs(job);
  std::vector<KnownKey> keys;
  for (const ExternalRun& run : runs) {
    for (uint32_t file_index = run.first_file_index; file_index < run.end_file_index;
         ++file_index) {
      const proto::SortedRange& range = inputs.get_file(file_index).sorted_range();
      proto::KeySamples samples;
      RS_CHECK(samples.ParseFromString(range.samples()));
      keys.push_back({range.first_key()});
      uint64_t offset = 0;
      for (int index = 0; index <= samples.keys_size(); ++index) {
        const bool is_last = index == samples.keys_size();
        const uint64_t next_offset = is_last ? range.unit_count() : samples.offsets(index);
        keys.back().left_units.max_count = next_offset - offset;
        keys.push_back({is_last ? range.last_key() : samples.keys(index), {next_offset - offset}});
        offset = next_offset;
      }
    }
  }
  std::ranges::sort(keys, {}, &KnownKey::key);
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

}  // namespace

ExternalCuts choose_external_cuts(const proto::JobRecord& job, std::span<const ExternalRun> runs,
                                  const Rebalancer::Parameters& parameters) {
  const std::vector<KnownKey> keys = list_known_keys(job, runs);
  const uint64_t unit_count = sum_unit_counts(runs);
  ExternalCuts cuts;
  std::vector<CountBounds> ranks(1);
  for (uint32_t index = 1; index < parameters.range_count; ++index) {
    const auto rank =
        static_cast<uint64_t>(__uint128_t{unit_count} * index / parameters.range_count);
    const auto known = std::ranges::partition_point(
        keys, [&](const KnownKey& key) { return key.left_units.get_middle() <= rank; });
    sort::Cut cut = find_value_start(parameters, known->key);
    const auto right = std::ranges::lower_bound(keys, cut.key, {}, &KnownKey::key);
    if (right == keys.begin() || (!cuts.hints.empty() && cut == cuts.hints.back())) continue;
    ranks.push_back(std::prev(right)->left_units);
    cuts.hints.push_back(std::move(cut));
  }
  ranks.push_back({unit_count, unit_count});
  if (cuts.hints.size() + 1 < parameters.range_count) return cuts;

  const uint64_t max_count =
      std::min(get_balance_limit(parameters.record_count, parameters.range_count),
               parameters.window_capacity);
  std::vector<proto::Range> ranges(parameters.range_count);
  for (size_t index = 0; index < ranges.size(); ++index) {
    const auto& [lower, upper] = std::tie(ranks[index], ranks[index + 1]);
    const CountBounds size = {
        upper.min_count - lower.max_count,
        upper.max_count - lower.min_count + parameters.record_count - unit_count};
    if (upper.min_count <= lower.max_count || size.max_count > max_count) return cuts;
    ranges[index].set_max_count_error(size.max_count - size.get_middle());
    proto::Window& window = *ranges[index].add_windows();
    window.set_unit_count(size.get_middle());
    proto::Interval& interval = *window.mutable_interval();
    if (index > 0) *interval.mutable_lower() = sort::make_cut_message(cuts.hints[index - 1]);
    if (index < cuts.hints.size()) {
      *interval.mutable_upper() = sort::make_cut_message(cuts.hints[index]);
    }
  }
  cuts.ranges = std::move(ranges);
  return cuts;
}

}  // namespace rangesort::partition
