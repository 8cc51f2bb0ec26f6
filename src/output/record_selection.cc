#include "output/record_selection.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <utility>

#include "base/parallel.h"
#include "text/key_values.h"

namespace rangesort::output {
namespace {

using Intervals = std::vector<SelectedInterval>;

// Selects records by how their leading key fields compare with a pattern.
struct KeyCondition {
  sort::KeyPattern pattern;
  bool selects_earlier = false;
  bool selects_equal = false;
  bool selects_later = false;
};

Status check_bounds(const std::string& from_text, const std::string& to_text,
                    const sort::RecordLayout& layout) {
  RS_ASSIGN_OR_RETURN(const std::string from_key, sort::parse_key_prefix(layout, from_text));
  RS_ASSIGN_OR_RETURN(const std::string to_key, sort::parse_key_prefix(layout, to_text));
  if (from_key <= to_key) return absl::OkStatus();
  const size_t offset = std::ranges::mismatch(from_key, to_key).in2 - to_key.begin();
  std::string cause = "the first bound must not be the later one";
  size_t field_end = 0;
  for (const sort::KeyField& field : layout.get_fields()) {
    if (offset >= (field_end += field.length)) continue;
    if (offset == to_key.size()) {
      cause = "--to excludes every key that starts with it";
    } else if (field.descending) {
      cause = "the bounds differ in a desc field, so --from takes the larger value";
    }
    break;
  }
  return make_error(StatusCode::kInvalidArgument,
                    "--from \"{}\" is after --to \"{}\" in the order of key={}: {}", from_text,
                    to_text, layout.format_specification(), cause);
}

Result<std::vector<KeyCondition>> parse_conditions(const RecordSelection& selection,
                                                   const sort::RecordLayout& layout) {
  std::vector<KeyCondition> conditions;
  const auto add_condition = [&](const std::optional<std::string>& text, KeyCondition condition,
                                 sort::LastValue last_value = sort::LastValue::kPrefix) -> Status {
    if (!text) return absl::OkStatus();
    RS_ASSIGN_OR_RETURN(condition.pattern,
                        sort::parse_key_pattern(layout, *text, last_value, selection.hex_padding));
    conditions.push_back(std::move(condition));
    return absl::OkStatus();
  };
  RS_RETURN_IF_ERROR(
      add_condition(selection.exact_key, {.selects_equal = true}, sort::LastValue::kPadded));
  RS_RETURN_IF_ERROR(add_condition(selection.prefix_key, {.selects_equal = true}));
  RS_RETURN_IF_ERROR(
      add_condition(selection.from_key, {.selects_equal = true, .selects_later = true}));
  RS_RETURN_IF_ERROR(add_condition(selection.to_key, {.selects_earlier = true}));
  if (selection.from_key && selection.to_key) {
    RS_RETURN_IF_ERROR(check_bounds(*selection.from_key, *selection.to_key, layout));
  }
  return conditions;
}

void add_conditions(const text::KeyInterval& keys, std::vector<KeyCondition>& conditions) {
  if (!keys.begin.empty()) {
    conditions.push_back({.pattern = {{keys.begin}}, .selects_equal = true, .selects_later = true});
  }
  if (keys.end) conditions.push_back({.pattern = {{*keys.end}}, .selects_earlier = true});
}

Result<std::vector<KeyCondition>> parse_conditions(const RecordSelection& selection,
                                                   const text::TextFormat& format) {
  std::vector<KeyCondition> conditions;
  for (const bool is_prefix : {false, true}) {
    const std::optional<std::string>& values =
        is_prefix ? selection.prefix_key : selection.exact_key;
    if (!values) continue;
    RS_ASSIGN_OR_RETURN(const auto keys, text::parse_key_values(format, *values, is_prefix));
    add_conditions(keys, conditions);
  }
  text::KeyInterval from_keys;
  if (selection.from_key) {
    RS_ASSIGN_OR_RETURN(from_keys, text::parse_key_values(format, *selection.from_key));
    add_conditions({from_keys.begin}, conditions);
  }
  if (!selection.to_key) return conditions;
  RS_ASSIGN_OR_RETURN(const auto to_keys, text::parse_key_values(format, *selection.to_key));
  add_conditions({"", to_keys.begin}, conditions);
  if (from_keys.begin <= to_keys.begin) return conditions;
  return make_error(
      StatusCode::kInvalidArgument, "--from \"{}\" is after --to \"{}\" in the order of key={}",
      selection.from_key.value_or(""), *selection.to_key, format.get_canonical_options().key);
}

Result<std::vector<KeyCondition>> parse_conditions(const RecordSelection& selection,
                                                   const OutputFormat& format) {
  if (selection.shard && selection.shard->index >= selection.shard->count) {
    return make_error(StatusCode::kInvalidArgument, "shard_index={} must be below shard_count={}",
                      selection.shard->index, selection.shard->count);
  }
  RS_ASSIGN_OR_RETURN(auto conditions, format.is_text()
                                           ? parse_conditions(selection, format.get_syntax().format)
                                           : parse_conditions(selection, format.get_layout()));
  if (selection.key_interval) add_conditions(*selection.key_interval, conditions);
  return conditions;
}

// Appends the parts of `positions` that `condition` selects. Their keys start with `key_prefix`,
// which matches the parts before `part_index`. A value that matches no alternative of its part
// is compared with the first, which is a NUL byte in padding.
Status append_matches(RecordLocator& locator, const KeyCondition& condition, size_t part_index,
                      const std::string& key_prefix, RecordInterval positions,
                      std::vector<RecordInterval>& matches) {
  const auto append_until = [&](uint64_t end, bool is_selected) {
    if (!is_selected || positions.begin == end) return;
    if (matches.empty() || matches.back().end != positions.begin) matches.push_back(positions);
    matches.back().end = end;
  };
  if (positions.get_count() == 0 || part_index == condition.pattern.size()) {
    append_until(positions.end, condition.selects_equal);
    return absl::OkStatus();
  }
  const std::string& first_value = condition.pattern[part_index].front();
  const bool needs_upper_bound = part_index + 1 < condition.pattern.size() ||
                                 condition.selects_equal != condition.selects_later;
  std::vector<std::string> values = condition.pattern[part_index];
  std::ranges::sort(values);
  for (const std::string& value : values) {
    const std::string prefix = key_prefix + value;
    RS_ASSIGN_OR_RETURN(const uint64_t begin, locator.find_lower_bound(prefix, positions));
    append_until(begin, value <= first_value ? condition.selects_earlier : condition.selects_later);
    positions.begin = begin;
    if (!needs_upper_bound) break;
    RS_ASSIGN_OR_RETURN(positions.begin, locator.find_upper_bound(prefix, positions));
    RS_RETURN_IF_ERROR(append_matches(locator, condition, part_index + 1, prefix,
                                      {begin, positions.begin}, matches));
  }
  append_until(positions.end, condition.selects_later);
  return absl::OkStatus();
}

Result<Intervals> locate_keys(std::span<const KeyCondition> conditions,
                              std::span<RecordLocator> locators) {
  std::vector<std::vector<RecordInterval>> matches(locators.size());
  const auto search_output = [&](size_t index, size_t) -> Status {
    RecordLocator& locator = locators[index];
    if (locator.get_record_count() > 0) matches[index].push_back({0, locator.get_record_count()});
    for (const KeyCondition& condition : conditions) {
      for (const RecordInterval positions : std::exchange(matches[index], {})) {
        RS_RETURN_IF_ERROR(append_matches(locator, condition, 0, "", positions, matches[index]));
      }
    }
    return absl::OkStatus();
  };
  RS_RETURN_IF_ERROR(run_in_parallel(locators.size(), kOutputConcurrency, search_output));
  Intervals intervals;
  for (size_t index = 0; index < matches.size(); ++index) {
    for (const RecordInterval positions : matches[index]) intervals.push_back({index, positions});
  }
  return intervals;
}

// Returns one position in each of `candidates`: the change of the first key field that is nearest
// to `rank` in their merged order, the lower one in a tie. Requires: rank <= their record count.
Result<std::vector<uint64_t>> find_field_boundary(Intervals candidates, uint64_t rank,
                                                  std::span<RecordLocator> locators) {
  const auto get_count = [](const SelectedInterval& item) { return item.positions.get_count(); };
  // `rank` is relative to the start of `candidates`, whose ends are changes of the field.
  while (rank > 0 && rank < count_records(candidates)) {
    // The pivot is exact for one interval, and close if all have their keys distributed alike.
    const SelectedInterval& largest = *std::ranges::max_element(candidates, {}, get_count);
    const uint64_t pivot = largest.positions.begin +
                           __uint128_t{rank} * get_count(largest) / count_records(candidates);
    RS_ASSIGN_OR_RETURN(const std::string value,
                        locators[largest.output_index].read_first_value(pivot));
    Intervals below = candidates;
    Intervals above = candidates;
    RS_RETURN_IF_ERROR(visit_intervals(candidates, [&](size_t index) -> Status {
      const auto& [output_index, positions] = candidates[index];
      RecordLocator& locator = locators[output_index];
      RS_ASSIGN_OR_RETURN(const uint64_t begin, locator.find_lower_bound(value, positions));
      below[index].positions.end = begin;
      RS_ASSIGN_OR_RETURN(above[index].positions.begin,
                          locator.find_value_end(value, {begin, positions.end}));
      return absl::OkStatus();
    }));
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

// --key and text columns take a text for one value, whether spaces or NUL bytes pad it. Returns the
// normalized `value` with the padding that sorts first, or as it is if it is no such text.
std::string get_first_padding(const sort::KeyField& field, const std::string& value) {
  if (field.is_number()) return value;
  const auto apply_mask = [&](char byte) -> char { return field.descending ? ~byte : byte; };
  std::string text =
      value.substr(0, value.find_last_not_of({apply_mask('\0'), apply_mask(' ')}) + 1);
  const auto is_control = [&](char byte) { return static_cast<uint8_t>(apply_mask(byte)) < ' '; };
  if (std::ranges::any_of(text, is_control)) return value;
  text.resize(value.size(), apply_mask(field.descending ? ' ' : '\0'));
  return text;
}

// Returns the greatest first key field below `value` in `intervals`, or an empty string.
Result<std::string> find_preceding_value(const std::string& value, const Intervals& intervals,
                                         std::span<RecordLocator> locators) {
  std::vector<std::string> keys(intervals.size());
  RS_RETURN_IF_ERROR(visit_intervals(intervals, [&](size_t index) -> Status {
    const auto& [output_index, positions] = intervals[index];
    RecordLocator& locator = locators[output_index];
    RS_ASSIGN_OR_RETURN(const uint64_t end, locator.find_lower_bound(value, positions));
    if (end == positions.begin) return absl::OkStatus();
    RS_ASSIGN_OR_RETURN(keys[index], locator.read_first_value(end - 1));
    return absl::OkStatus();
  }));
  return std::ranges::max(keys);
}

// Moves `value` back over its other paddings, but not over a further value of `intervals`, where
// another shard may start.
Status include_first_padding(const sort::KeyField& field, const Intervals& intervals,
                             std::span<RecordLocator> locators, std::string& value) {
  const std::string first_value = get_first_padding(field, value);
  while (value != first_value) {
    RS_ASSIGN_OR_RETURN(const std::string preceding,
                        find_preceding_value(value, intervals, locators));
    if (preceding >= value ||
        (preceding > first_value && get_first_padding(field, preceding) != first_value)) {
      break;
    }
    value = std::max(preceding, first_value);
  }
  return absl::OkStatus();
}

// Shards that run before and after a late output appears must agree, so the other outputs alone
// decide at which value of the first key field one starts.
Intervals select_deciding_intervals(const Intervals& whole, const std::vector<bool>& is_late) {
  const bool has_first_output = std::ranges::count(is_late, false) > 0;
  Intervals deciding;
  std::ranges::copy_if(whole, std::back_inserter(deciding), [&](const SelectedInterval& interval) {
    return !has_first_output || !is_late[interval.output_index];
  });
  return deciding;
}

uint64_t get_start_rank(Shard shard, const Intervals& deciding) {
  return __uint128_t{count_records(deciding)} * shard.index / shard.count;
}

bool has_padding(const OutputFormat& format) {
  return !format.is_text() && !format.get_layout().get_fields()[0].is_number();
}

// Returns the least value of the first key field in this or a later shard, or nothing if they are
// empty whatever late outputs have.
Result<std::optional<std::string>> find_start_value(Shard shard, const Intervals& deciding,
                                                    const OutputFormat& format,
                                                    std::span<RecordLocator> locators) {
  if (shard.index == 0) return "";
  RS_ASSIGN_OR_RETURN(const std::vector<uint64_t> boundary,
                      find_field_boundary(deciding, get_start_rank(shard, deciding), locators));
  std::optional<std::string> first_value;
  for (size_t index = 0; index < deciding.size(); ++index) {
    if (boundary[index] == deciding[index].positions.end) continue;
    RS_ASSIGN_OR_RETURN(std::string value,
                        locators[deciding[index].output_index].read_first_value(boundary[index]));
    if (!first_value || value < *first_value) first_value = std::move(value);
  }
  if (first_value && has_padding(format)) {
    RS_RETURN_IF_ERROR(include_first_padding(format.get_layout().get_fields()[0], deciding,
                                             locators, *first_value));
  }
  return first_value;
}

// Returns one position in each of `whole`.
Result<std::vector<uint64_t>> locate_shard_start(Shard shard, const Intervals& whole,
                                                 const OutputFormat& format,
                                                 std::span<RecordLocator> locators,
                                                 const std::vector<bool>& is_late) {
  const Intervals deciding = select_deciding_intervals(whole, is_late);
  const uint64_t rank = get_start_rank(shard, deciding);
  if (deciding.size() == whole.size() && (rank == 0 || !has_padding(format))) {
    return find_field_boundary(deciding, rank, locators);
  }
  RS_ASSIGN_OR_RETURN(const std::optional<std::string> first_value,
                      find_start_value(shard, deciding, format, locators));
  std::vector<uint64_t> starts(whole.size());
  RS_RETURN_IF_ERROR(visit_intervals(whole, [&](size_t index) -> Status {
    const auto& [output_index, positions] = whole[index];
    starts[index] = shard.index == 0 ? positions.begin : positions.end;
    if (shard.index == 0 || !first_value) return absl::OkStatus();
    RS_ASSIGN_OR_RETURN(starts[index],
                        locators[output_index].find_lower_bound(*first_value, positions));
    return absl::OkStatus();
  }));
  return starts;
}

Result<Intervals> locate_shard(Shard shard, const Intervals& whole, const OutputFormat& format,
                               std::span<RecordLocator> locators,
                               const std::vector<bool>& is_late) {
  const auto find_shard_start = [&](uint32_t shard_index) {
    return locate_shard_start({shard_index, shard.count}, whole, format, locators, is_late);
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

Status visit_intervals(std::span<const SelectedInterval> intervals,
                       const std::function<Status(size_t interval_index)>& visit_interval) {
  if (intervals.empty()) return absl::OkStatus();
  const auto visit_output = [&](size_t output_index, size_t) -> Status {
    for (size_t index = 0; index < intervals.size(); ++index) {
      if (intervals[index].output_index == output_index) RS_RETURN_IF_ERROR(visit_interval(index));
    }
    return absl::OkStatus();
  };
  return run_in_parallel(intervals.back().output_index + 1, kOutputConcurrency, visit_output);
}

uint64_t count_records(std::span<const SelectedInterval> intervals) {
  uint64_t record_count = 0;
  for (const SelectedInterval& interval : intervals) record_count += interval.positions.get_count();
  return record_count;
}

Status check_selection(const RecordSelection& selection, const OutputFormat& format) {
  return parse_conditions(selection, format).status();
}

Result<text::KeyInterval> locate_shard_keys(const RecordSelection& selection,
                                            const OutputFormat& format,
                                            std::span<RecordLocator> locators,
                                            const std::vector<bool>& is_late) {
  RS_ASSIGN_OR_RETURN(const auto conditions, parse_conditions(selection, format));
  RS_ASSIGN_OR_RETURN(const Intervals whole, locate_keys(conditions, locators));
  const Intervals deciding = select_deciding_intervals(whole, is_late);
  const auto [index, count] = selection.shard.value_or(Shard());
  RS_ASSIGN_OR_RETURN(auto begin, find_start_value({index, count}, deciding, format, locators));
  if (!begin) return text::KeyInterval{"", ""};
  RS_ASSIGN_OR_RETURN(auto end, find_start_value({index + 1, count}, deciding, format, locators));
  return text::KeyInterval{*std::move(begin), std::move(end)};
}

Result<std::vector<SelectedInterval>> locate_selection(const RecordSelection& selection,
                                                       const OutputFormat& format,
                                                       std::span<RecordLocator> locators,
                                                       const std::vector<bool>& is_late) {
  RS_ASSIGN_OR_RETURN(const auto conditions, parse_conditions(selection, format));
  RS_ASSIGN_OR_RETURN(Intervals intervals, locate_keys(conditions, locators));
  if (!selection.shard) return intervals;
  return locate_shard(*selection.shard, intervals, format, locators, is_late);
}

}  // namespace rangesort::output
