#include "output/record_selection.h"

#include <algorithm>
#include <utility>

#include "sort/key_text.h"

namespace rangesort::output {
namespace {

using Intervals = std::vector<SelectedInterval>;

// The keys of a RecordSelection, normalized.
struct KeyConditions {
  std::optional<std::string> from_key;
  std::optional<std::string> to_key;
  std::optional<std::string> prefix_key;
  std::vector<std::vector<std::string>> exact_values;  // The alternatives for each leading field.
};

Result<std::optional<std::string>> parse_optional_key(const sort::RecordLayout& layout,
                                                      const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  return sort::parse_key_prefix(layout, *text);
}

Status check_bounds(const RecordSelection& selection, const KeyConditions& keys,
                    const sort::RecordLayout& layout) {
  if (!keys.from_key || !keys.to_key || *keys.from_key <= *keys.to_key) return absl::OkStatus();
  const size_t offset =
      std::ranges::mismatch(*keys.from_key, *keys.to_key).in2 - keys.to_key->begin();
  std::string cause = "the first bound must not be the later one";
  size_t field_end = 0;
  for (const sort::KeyField& field : layout.get_fields()) {
    if (offset >= (field_end += field.length)) continue;
    if (offset == keys.to_key->size()) {
      cause = "--to excludes every key that starts with it";
    } else if (field.descending) {
      cause = "the bounds differ in a desc field, so --from takes the larger value";
    }
    break;
  }
  return make_error(StatusCode::kInvalidArgument,
                    "--from \"{}\" is after --to \"{}\" in the order of key={}: {}",
                    *selection.from_key, *selection.to_key, layout.format_specification(), cause);
}

Result<KeyConditions> parse_conditions(const RecordSelection& selection,
                                       const sort::RecordLayout& layout) {
  KeyConditions keys;
  RS_ASSIGN_OR_RETURN(keys.from_key, parse_optional_key(layout, selection.from_key));
  RS_ASSIGN_OR_RETURN(keys.to_key, parse_optional_key(layout, selection.to_key));
  RS_ASSIGN_OR_RETURN(keys.prefix_key, parse_optional_key(layout, selection.prefix_key));
  RS_RETURN_IF_ERROR(check_bounds(selection, keys, layout));
  if (selection.exact_key) {
    RS_ASSIGN_OR_RETURN(keys.exact_values, sort::parse_padded_values(layout, *selection.exact_key));
  }
  return keys;
}

// Returns the part of `positions` whose keys start with `key_prefix`; if there is none, the empty
// interval where it would be.
Result<RecordInterval> find_prefix(RecordLocator& locator, std::string_view key_prefix,
                                   RecordInterval positions) {
  RS_ASSIGN_OR_RETURN(const uint64_t begin, locator.find_lower_bound(key_prefix, positions));
  RS_ASSIGN_OR_RETURN(const uint64_t end,
                      locator.find_upper_bound(key_prefix, {begin, positions.end}));
  return RecordInterval{begin, end};
}

// Appends the parts of `interval` whose keys continue `key_prefix` with one of each of `values`.
Status append_exact_matches(RecordLocator& locator, const std::string& key_prefix,
                            std::span<const std::vector<std::string>> values,
                            SelectedInterval interval, Intervals& matches) {
  if (interval.positions.get_count() == 0) return absl::OkStatus();
  if (values.empty()) {
    matches.push_back(interval);
    return absl::OkStatus();
  }
  for (const std::string& value : values.front()) {
    RS_ASSIGN_OR_RETURN(const RecordInterval positions,
                        find_prefix(locator, key_prefix + value, interval.positions));
    RS_RETURN_IF_ERROR(append_exact_matches(locator, key_prefix + value, values.subspan(1),
                                            {interval.output_index, positions}, matches));
  }
  return absl::OkStatus();
}

Result<Intervals> locate_keys(const KeyConditions& keys, std::span<RecordLocator> locators) {
  Intervals intervals;
  for (size_t index = 0; index < locators.size(); ++index) {
    RecordLocator& locator = locators[index];
    RecordInterval positions = {0, locator.get_record_count()};
    if (keys.prefix_key) {
      RS_ASSIGN_OR_RETURN(positions, find_prefix(locator, *keys.prefix_key, positions));
    }
    if (keys.from_key) {
      RS_ASSIGN_OR_RETURN(positions.begin, locator.find_lower_bound(*keys.from_key, positions));
    }
    if (keys.to_key) {
      RS_ASSIGN_OR_RETURN(positions.end, locator.find_lower_bound(*keys.to_key, positions));
    }
    RS_RETURN_IF_ERROR(
        append_exact_matches(locator, "", keys.exact_values, {index, positions}, intervals));
  }
  return intervals;
}

// Returns one position in each of `candidates`: the change of the first key field that is nearest
// to `rank` in their merged order, the lower one in a tie. Requires: rank <= their record count.
Result<std::vector<uint64_t>> find_field_boundary(Intervals candidates, uint64_t rank,
                                                  uint32_t first_field_size,
                                                  std::span<RecordLocator> locators) {
  const auto get_count = [](const SelectedInterval& item) { return item.positions.get_count(); };
  // `rank` is relative to the start of `candidates`, whose ends are changes of the field.
  while (rank > 0 && rank < count_records(candidates)) {
    // The pivot is exact for one interval, and close if all have their keys distributed alike.
    const SelectedInterval& largest = *std::ranges::max_element(candidates, {}, get_count);
    const uint64_t pivot = largest.positions.begin +
                           __uint128_t{rank} * get_count(largest) / count_records(candidates);
    RS_ASSIGN_OR_RETURN(std::string value, locators[largest.output_index].read_key(pivot));
    value.resize(first_field_size);
    Intervals below = candidates;
    Intervals above = candidates;
    for (size_t index = 0; index < candidates.size(); ++index) {
      const auto& [output_index, positions] = candidates[index];
      RS_ASSIGN_OR_RETURN(const RecordInterval equal,
                          find_prefix(locators[output_index], value, positions));
      below[index].positions.end = equal.begin;
      above[index].positions.begin = equal.end;
    }
    const uint64_t lower_rank = count_records(below);
    const uint64_t upper_rank = count_records(candidates) - count_records(above);
    if (lower_rank == upper_rank) {
      return make_error(StatusCode::kDataLoss, "the records near record_index={} are out of order",
                        pivot);
    }
    if (rank >= lower_rank && rank < upper_rank) {
      rank = rank - lower_rank <= upper_rank - rank ? lower_rank : upper_rank;
    }
    const bool is_below = rank <= lower_rank;
    if (!is_below) rank -= upper_rank;
    candidates = std::move(is_below ? below : above);
  }
  std::vector<uint64_t> boundary;
  for (const SelectedInterval& candidate : candidates) {
    boundary.push_back(rank == 0 ? candidate.positions.begin : candidate.positions.end);
  }
  return boundary;
}

Result<Intervals> locate_shard(Shard shard, const Intervals& whole, uint32_t first_field_size,
                               std::span<RecordLocator> locators) {
  const auto find_shard_start = [&](uint32_t shard_index) {
    return find_field_boundary(whole, __uint128_t{count_records(whole)} * shard_index / shard.count,
                               first_field_size, locators);
  };
  RS_ASSIGN_OR_RETURN(const std::vector<uint64_t> begins, find_shard_start(shard.index));
  RS_ASSIGN_OR_RETURN(const std::vector<uint64_t> ends, find_shard_start(shard.index + 1));
  Intervals intervals;
  for (size_t index = 0; index < whole.size(); ++index) {
    if (begins[index] >= ends[index]) continue;
    intervals.push_back({whole[index].output_index, {begins[index], ends[index]}});
  }
  return intervals;
}

}  // namespace

uint64_t count_records(std::span<const SelectedInterval> intervals) {
  uint64_t record_count = 0;
  for (const SelectedInterval& interval : intervals) record_count += interval.positions.get_count();
  return record_count;
}

Result<std::vector<SelectedInterval>> locate_selection(const RecordSelection& selection,
                                                       const sort::RecordLayout& layout,
                                                       std::span<RecordLocator> locators) {
  if (selection.shard && selection.shard->index >= selection.shard->count) {
    return make_error(StatusCode::kInvalidArgument, "shard_index={} must be below shard_count={}",
                      selection.shard->index, selection.shard->count);
  }
  RS_ASSIGN_OR_RETURN(const KeyConditions keys, parse_conditions(selection, layout));
  RS_ASSIGN_OR_RETURN(Intervals intervals, locate_keys(keys, locators));
  if (!selection.shard) return intervals;
  return locate_shard(*selection.shard, intervals, layout.get_first_field_size(), locators);
}

}  // namespace rangesort::output
