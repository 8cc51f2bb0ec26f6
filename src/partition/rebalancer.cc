#include "partition/rebalancer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/sizes.h"
#include "base/status.h"
#include "partition/cut_memory.h"
#include "partition/query_evaluator.h"
#include "sort/cut_message.h"

namespace rangesort::partition {
namespace {

// A gap gets at least the samples of one that is this many tolerances wide.
constexpr uint64_t kMinTolerancesPerGap = 8;
constexpr uint64_t kMaxSamplesPerTarget = 512;
// Bounds one call of try_finish_round to about 0.1 s, so that the coordinator keeps responding.
constexpr uint64_t kMaxSamplesPerCall = 200'000;
// A run's count of an interval errs by less than a stride, without bias. By Hoeffding's inequality,
// the sum for n runs exceeds this factor times sqrt(n) strides with a probability below 1e-12.
constexpr double kCountErrorFactor = 3.8;
// The error may take this part of what the balance limit allows above the mean, and of a tenth of a
// window. The rest is the tolerance of the cuts, and less of it costs rounds.
constexpr double kMaxErrorFraction = 0.6;
// The mean range exceeds its estimate by up to one stride, which must be small beside that rest.
constexpr uint64_t kMinStridesPerSlack = 16;
// Holders read the blocks of runs whose index is too sparse. They may hold this part of the
// records.
constexpr double kMaxUnindexedFraction = 0.005;
// Each placement can reveal more large values, and costs about two rounds.
constexpr int kMaxPlacementCount = 12;
// An exact search reads a block of every run for each cut. More ranges than this have the slack to
// keep values whole despite the error, unless hundreds of them take half a range each.
constexpr uint32_t kMaxExactSearchRangeCount = 1000;
constexpr uint64_t kNoHint = UINT64_MAX;

uint64_t get_distance(uint64_t left, uint64_t right) {
  return left > right ? left - right : right - left;
}

uint64_t interpolate_rank(uint64_t lower, uint64_t upper, uint64_t index, uint64_t count) {
  return lower + static_cast<uint64_t>(__uint128_t{upper - lower} * index / count);
}

// Whether the ranges on both sides of `rank` are nonempty and within `limit`.
bool are_sizes_valid(uint64_t previous, uint64_t rank, uint64_t next, uint64_t limit) {
  return previous < rank && rank < next && std::max(rank - previous, next - rank) <= limit;
}

// Leaves room for the row at the end of a range, as far as half of the slack allows.
uint64_t get_rank_limit(const Rebalancer::Parameters& parameters) {
  const uint64_t limit = get_balance_limit(parameters.record_count, parameters.range_count);
  const uint64_t slack =
      limit - divide_rounding_up(parameters.record_count, parameters.range_count);
  return limit - std::min(parameters.max_row_bytes, slack / 2);
}

}  // namespace

uint64_t get_balance_limit(uint64_t record_count, uint64_t range_count) {
  const uint64_t mean = record_count / range_count;
  // In smaller ranges, keeping values whole matters more than 10% of balance.
  const uint64_t limit = mean >= kMinBalancedRecordCount ? record_count * 11 / 10 / range_count - 1
                                                         : std::min(2 * mean, mean + 1000);
  return std::max(limit, divide_rounding_up(record_count, range_count));
}

Rebalancer::Rebalancer(const Parameters& parameters, std::vector<sort::Cut> hints)
    : parameters_(parameters),
      max_range_record_count_(get_rank_limit(parameters)),
      end_position_{
          std::string((has_rows() ? sort::kMaxCutKeySize : parameters.key_size) + 1, '\xff')},
      proposed_cuts_(std::move(hints)),
      counts_(kStrideClassCount) {
  RS_CHECK(parameters.max_row_bytes <= parameters.window_capacity / 2);
  if (parameters.range_count == 1 && parameters.record_count <= parameters.window_capacity) {
    proposed_cuts_.clear();
    counts_ = {parameters.record_count};
    round_kind_ = RoundKind::kHints;
    try_finish_round();
  }
}

bool Rebalancer::add_answer(const proto::TaskResult& answer) {
  if (std::cmp_not_equal(answer.counts_size(), counts_.size())) return false;
  const auto& counts = answer.counts();
  const __uint128_t total_count = std::accumulate(counts.begin(), counts.end(), __uint128_t{0});
  if (total_count > parameters_.record_count) return false;
  if (round_kind_ != RoundKind::kSamples) {
    std::ranges::transform(counts_, counts, counts_.begin(), std::plus());
    return true;
  }
  for (int index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0 && query_.sample_strides(index) == 0) return false;
  }
  const CutDecoder decoder(answer.samples(), parameters_.key_size);
  std::vector<sort::Cut> samples;
  if (!CutDecoder(decoder).read_cuts(UINT64_MAX, samples) || samples.size() != total_count)
    return false;
  sample_answers_.push_back({decoder, {counts.begin(), counts.end()}});
  return true;
}

bool Rebalancer::try_finish_round() {
  if (!deferred_cuts_.empty()) {
    store_ranks();
    count_deferred_cuts();
    return true;
  }
  switch (round_kind_) {
    case RoundKind::kStrides:
      choose_record_stride();
      start_count_round(RoundKind::kHints);
      return true;
    case RoundKind::kHints:
      store_ranks();
      for (const auto& cut : ranks_) hints_.insert(&cut);
      set_limits();
      choose_boundary_targets();
      break;
    case RoundKind::kSamples:
      if (!try_propose_sampled_cuts()) return false;
      // Planning takes time for every range, so it waits for about as many new cuts.
      if (!gaps_.empty() && proposed_cuts_.size() < parameters_.range_count) {
        start_sample_round();
        return true;
      }
      break;
    case RoundKind::kCounts:
    case RoundKind::kExactCounts:
      store_ranks();
      break;
    case RoundKind::kGroupEdges:
      store_ranks();
      accept_boundaries();
      return true;
    case RoundKind::kRowCounts:
      store_ranks();
      remove_empty_ranges();
      build_ranges();
      return true;
    default:
      break;
  }
  if (proposed_cuts_.empty()) {
    plan_next_round();
  } else {
    start_count_round(RoundKind::kCounts);
  }
  return round_kind_ != RoundKind::kPlacement;
}

// Takes the smallest stride that nearly all indexes have, or else the largest whose error is
// tolerable. If most runs would be read even then, exact counts cost little more.
void Rebalancer::choose_record_stride() {
  const auto [record_count, range_count, run_count] =
      std::tuple(parameters_.record_count, parameters_.range_count, parameters_.run_count);
  const uint64_t slack = max_range_record_count_ - divide_rounding_up(record_count, range_count);
  const double max_error = kMaxErrorFraction * std::min(slack, parameters_.window_capacity / 10);
  const auto error_stride_count =
      std::min<uint64_t>(run_count, std::ceil(kCountErrorFactor * std::sqrt(run_count)));
  uint64_t indexed_count = counts_[0];
  for (uint64_t stride = 2;
       indexed_count < (1 - kMaxUnindexedFraction) * record_count &&
       stride * error_stride_count <= max_error && stride * kMinStridesPerSlack <= slack;
       stride *= 2) {
    indexed_count += counts_[std::countr_zero(stride)];
    if (indexed_count < record_count / 2) continue;
    record_stride_ = stride;
    max_count_error_ = stride * error_stride_count;
  }
}

void Rebalancer::store_ranks() {
  const bool is_exact =
      round_kind_ == RoundKind::kExactCounts || round_kind_ == RoundKind::kRowCounts;
  RankTable& ranks = is_exact ? exact_ranks_ : ranks_;
  proposed_cuts_.push_back(end_position_);
  ranks.emplace(sort::Cut{}, 0);
  uint64_t rank = 0;
  for (size_t index = 0; index < proposed_cuts_.size(); ++index) {
    ranks.emplace(std::move(proposed_cuts_[index]), rank += counts_[index]);
  }
  proposed_cuts_.clear();
}

void Rebalancer::set_limits() {
  end_rank_ = ranks_.at(end_position_);
  const uint64_t mean = divide_rounding_up(end_rank_, parameters_.range_count);
  balance_limit_ = std::max((max_range_record_count_ - max_count_error_) / record_stride_, mean);
  slack_ = balance_limit_ - mean;
  window_capacity_ =
      (parameters_.window_capacity - parameters_.max_row_bytes - max_count_error_) / record_stride_;
}

// Divides the remaining records equally at each step, and takes the nearest hint within half a
// range. A boundary without one has the tolerance kNoHint.
std::vector<Rebalancer::Target> Rebalancer::choose_nearest_hints() const {
  std::vector<Target> targets{{0, 0}};
  auto hint = ranks_.begin();
  for (uint64_t remaining_count = parameters_.range_count; remaining_count > 1; --remaining_count) {
    const uint64_t size = (end_rank_ - targets.back().rank) / remaining_count;
    const uint64_t rank = targets.back().rank + size;
    while (std::next(hint) != ranks_.end() && std::next(hint)->second <= rank) ++hint;
    uint64_t nearest = hint->second;
    if (std::next(hint) != ranks_.end() && std::next(hint)->second - rank < rank - nearest) {
      nearest = std::next(hint)->second;
    }
    targets.push_back(get_distance(nearest, rank) <= size / 2 ? Target{nearest, 0}
                                                              : Target{rank, kNoHint});
  }
  targets.push_back({end_rank_, 0});
  return targets;
}

void Rebalancer::choose_boundary_targets() {
  boundary_targets_ = choose_nearest_hints();
  const auto get_size = [&](size_t lower, size_t upper) {
    return boundary_targets_[upper].rank - boundary_targets_[lower].rank;
  };
  const size_t range_count = parameters_.range_count;
  const double mean = static_cast<double>(end_rank_) / range_count;
  const auto has_capacity = [&](size_t lower, size_t upper) {
    const uint64_t size = get_size(lower, upper);
    if (upper - lower == 1) return size > 0 && size <= balance_limit_;
    const double average = static_cast<double>(size) / (upper - lower);
    return upper - lower == range_count ||
           (average >= std::max(1.0, mean / 2) && average <= mean + 0.4 * (balance_limit_ - mean));
  };
  const auto find_next_hint = [&](size_t index) {
    do {
      ++index;
    } while (boundary_targets_[index].tolerance == kNoHint);
    return index;
  };
  std::vector<std::pair<size_t, size_t>> boundary_intervals;
  for (size_t upper = 0; upper < range_count;) {
    size_t lower = std::exchange(upper, find_next_hint(upper));
    while (!has_capacity(lower, upper)) {
      // The previous interval ends at `lower`, and is absorbed whole.
      if (lower > 0) {
        lower = boundary_intervals.back().first;
        boundary_intervals.pop_back();
      }
      if (upper < range_count) upper = find_next_hint(upper);
    }
    boundary_intervals.emplace_back(lower, upper);
  }
  for (const auto& [lower, upper] : boundary_intervals) {
    const uint64_t size = get_size(lower, upper);
    const uint64_t count = upper - lower;
    const uint64_t tolerance = get_tolerance(size / count, divide_rounding_up(size, count));
    for (size_t index = 1; index < count; ++index) {
      boundary_targets_[lower + index] = {
          interpolate_rank(boundary_targets_[lower].rank, boundary_targets_[upper].rank, index,
                           count),
          tolerance};
    }
  }
}

void Rebalancer::plan_next_round() {
  std::vector<RankedCut> cuts;
  cuts.reserve(ranks_.size());
  for (const auto& entry : ranks_) cuts.push_back(&entry);
  std::vector<RankedCut> boundaries;
  find_gaps(cuts, boundaries);
  if (!gaps_.empty()) return start_sample_round();

  boundaries.front() = cuts.front();
  boundaries.back() = cuts.back();
  for (const RankedCut boundary : boundaries) {
    if (is_inside_value(boundary->first)) propose_value_edges(boundary->first);
    if (!parameters_.first_field || !sort::divides_truncated_key(boundary->first)) continue;
    for (const sort::Cut& edge : get_key_edges(boundary->first)) {
      if (!ranks_.contains(edge)) proposed_cuts_.push_back(edge);
    }
  }
  if (!proposed_cuts_.empty()) return start_count_round(RoundKind::kCounts);
  std::vector<ValueRanks> values = list_counted_values();
  if (!proposed_cuts_.empty()) return start_count_round(RoundKind::kExactCounts);
  move_boundaries_to_value_edges(
      boundaries, [&](RankedCut previous, RankedCut edge, RankedCut next) {
        return are_sizes_valid(previous->second, edge->second, next->second, balance_limit_);
      });
  const std::vector<uint64_t> divided_sizes = list_divided_value_sizes(boundaries);
  if (divided_sizes >= best_divided_sizes_) {
    best_boundaries_ = boundaries;
    best_divided_sizes_ = divided_sizes;
  }
  // Without a newly counted value, another placement would divide the same ones.
  const bool needs_placement =
      divided_sizes.front() <= balance_limit_
          ? std::exchange(placed_value_count_, values.size()) != values.size()
          : add_undecided_edges(boundaries, values);
  if (!needs_placement || ++placement_count_ > kMaxPlacementCount) return confirm_boundaries();
  move_targets_out_of_values(boundaries, values);
  round_kind_ = RoundKind::kPlacement;
}

// Returns whether the interval is nonempty and within the balance limit. If that needs exact counts
// that are missing, proposes their cuts and returns nothing.
std::optional<bool> Rebalancer::check_range_size(RankedCut lower, RankedCut upper) {
  const uint64_t size = upper->second - lower->second;
  if (lower->first >= upper->first ||
      size * record_stride_ > max_range_record_count_ + max_count_error_)
    return false;
  if (size > 0 && size <= balance_limit_) return true;
  if (exact_ranks_.contains(lower->first) && exact_ranks_.contains(upper->first)) {
    const uint64_t exact_size = exact_ranks_.at(upper->first) - exact_ranks_.at(lower->first);
    return exact_size > 0 && exact_size <= max_range_record_count_;
  }
  for (const RankedCut cut : {lower, upper}) {
    if (is_inner_cut(cut->first)) proposed_cuts_.push_back(cut->first);
  }
  return std::nullopt;
}

// The size is within balance_limit_ if the value fits in a range.
ValueRanks Rebalancer::measure_value(RankedCut start, RankedCut end) {
  const uint64_t size = end->second - start->second;
  const bool is_overestimated = size > balance_limit_ && check_range_size(start, end) == true;
  return {start->second, end->second, is_overestimated ? balance_limit_ : size};
}

// Returns the sizes in increasing order, followed by UINT64_MAX, so that a greater list is better.
std::vector<uint64_t> Rebalancer::list_divided_value_sizes(
    const std::vector<RankedCut>& boundaries) {
  std::vector<uint64_t> sizes{UINT64_MAX};
  for (const RankedCut boundary : boundaries) {
    const auto& [position, rank] = *boundary;
    if (!is_inside_value(position)) continue;
    const auto [start, end] = get_value_edges(position);
    const ValueRanks value = measure_value(start, end);
    if (value.start < rank && rank < value.end) sizes.push_back(value.size);
  }
  std::ranges::sort(sizes);
  return sizes;
}

// Returns the values whose start and end have both been counted.
std::vector<ValueRanks> Rebalancer::list_counted_values() {
  std::vector<ValueRanks> values;
  RankedCut start = nullptr;
  for (const auto& cut : ranks_) {
    if ((!has_rows() && cut.first.key.empty()) || is_inside_value(cut.first)) continue;
    if (start != nullptr && cut.first == get_position_after_value(start->first)) {
      values.push_back(measure_value(start, &cut));
    }
    start = &cut;
  }
  return values;
}

// A value that exceeds a range may have a boundary so near its edge that only exact counts can tell
// whether it could move there. Moving boundaries until the estimates decide reads no block, so
// `values` gets parts of such a value instead of the whole. Returns false if there is none.
bool Rebalancer::add_undecided_edges(const std::vector<RankedCut>& boundaries,
                                     std::vector<ValueRanks>& values) const {
  std::erase_if(values, [&](const ValueRanks& value) { return value.size > balance_limit_; });
  const size_t value_count = values.size();
  uint64_t free_rank = 0;
  const uint64_t max_size = balance_limit_ + 2 * max_count_error_ / record_stride_ + 1;
  for (size_t index = 1; record_stride_ > 1 && index + 1 < boundaries.size(); ++index) {
    const auto& [position, rank] = *boundaries[index];
    if (!is_inside_value(position)) continue;
    const uint64_t previous = boundaries[index - 1]->second;
    const uint64_t next = boundaries[index + 1]->second;
    const auto edges = get_value_edges(position);
    const uint64_t start = edges[0]->second;
    const uint64_t end = edges[1]->second;
    // A placement moves this boundary to the nearer side of the interval, which is the start.
    if (free_rank <= start && 3 * (rank - start) < end - rank &&
        are_sizes_valid(previous, start, next, max_size)) {
      values.push_back({start, free_rank = 2 * rank - start + 1, balance_limit_});
    }
    // It moves later boundaries more readily, so at the end the previous one has to move, by
    // more than its tolerance.
    if (std::max(start, free_rank) + max_size + slack_ / 2 <= end &&
        are_sizes_valid(previous, end, next, max_size)) {
      values.push_back({end - max_size - slack_ / 2, free_rank = end - balance_limit_ + slack_ / 2,
                        balance_limit_});
    }
  }
  std::ranges::sort(values, {}, &ValueRanks::start);
  return values.size() > value_count;
}

void Rebalancer::move_targets_out_of_values(const std::vector<RankedCut>& boundaries,
                                            const std::vector<ValueRanks>& values) {
  std::vector<uint64_t> old_ranks;
  old_ranks.reserve(boundaries.size());
  for (const RankedCut boundary : boundaries) old_ranks.push_back(boundary->second);
  // A limit below the balance limit leaves the targets a tolerance, which saves rounds.
  const std::array size_limits = {balance_limit_ - slack_ * 2 / 5, balance_limit_ - slack_ / 8,
                                  balance_limit_ - slack_ / 32, balance_limit_};
  const std::vector<uint64_t> ranks = move_boundaries_out_of_values(old_ranks, values, size_limits);
  for (size_t index = 1; index + 1 < ranks.size(); ++index) {
    const auto [min_size, max_size] =
        std::minmax({ranks[index] - ranks[index - 1], ranks[index + 1] - ranks[index]});
    boundary_targets_[index] = {
        ranks[index], ranks[index] == old_ranks[index] ? 0 : get_tolerance(min_size, max_size)};
  }
}

// Any cuts within this distance of the targets give nonempty ranges within the limit.
uint64_t Rebalancer::get_tolerance(uint64_t min_range_size, uint64_t max_range_size) const {
  return std::min(balance_limit_ - std::min(balance_limit_, max_range_size), min_range_size - 1) /
         2;
}

void Rebalancer::find_gaps(const std::vector<RankedCut>& cuts, std::vector<RankedCut>& boundaries) {
  std::map<size_t, std::vector<Target>> targets_by_upper_index;
  for (const Target& target : boundary_targets_) {
    boundaries.push_back(find_nearest_cut(cuts, target));
    if (boundaries.back() != nullptr) continue;
    const auto upper =
        std::ranges::lower_bound(cuts, target.rank, {}, &RankTable::value_type::second);
    targets_by_upper_index[upper - cuts.begin()].push_back(target);
  }
  const uint64_t capacity = window_capacity_;
  for (size_t index = 1; index < cuts.size(); ++index) {
    const uint64_t lower = cuts[index - 1]->second;
    const uint64_t upper = cuts[index]->second;
    if (upper - lower <= capacity) continue;
    std::vector<Target>& targets = targets_by_upper_index[index];
    if (!targets.empty() && balance_limit_ <= capacity) continue;
    const uint64_t piece_count = divide_rounding_up(upper - lower, capacity - capacity / 5);
    for (uint64_t piece = 1; piece < piece_count; ++piece) {
      targets.push_back({interpolate_rank(lower, upper, piece, piece_count), capacity / 10});
    }
  }
  gaps_.clear();
  for (auto& [index, targets] : targets_by_upper_index) {
    gaps_.push_back({cuts[index - 1], cuts[index], std::move(targets)});
  }
}

// Prefers a cut between values, and then a hint. Returns null if no cut is within the tolerance.
Rebalancer::RankedCut Rebalancer::find_nearest_cut(const std::vector<RankedCut>& cuts,
                                                   const Target& target) const {
  const auto get_cost = [&](RankedCut cut) {
    return std::tuple(is_inside_value(cut->first), !hints_.contains(cut),
                      get_distance(cut->second, target.rank));
  };
  RankedCut nearest = nullptr;
  for (auto cut = std::ranges::lower_bound(cuts, target.rank - target.tolerance, {},
                                           &RankTable::value_type::second);
       cut != cuts.end() && (*cut)->second <= target.rank + target.tolerance; ++cut) {
    if (nearest == nullptr || get_cost(*cut) < get_cost(nearest)) nearest = *cut;
  }
  return nearest;
}

void Rebalancer::start_sample_round() {
  const uint64_t min_count = kMinTolerancesPerGap * parameters_.samples_per_tolerance;
  const uint64_t max_count = std::max(parameters_.max_samples_per_round, min_count);
  std::vector<uint64_t> sample_counts;
  uint64_t min_total_count = 0;
  uint64_t total_count = 0;
  uint64_t cut_bytes = 0;
  for (const Gap& gap : gaps_) {
    cut_bytes += measure_cut(gap.lower->first) + measure_cut(gap.upper->first);
    const uint64_t size = gap.upper->second - gap.lower->second;
    if ((min_total_count += std::min(size, min_count)) > max_count ||
        (cut_bytes > parameters_.max_cut_bytes_per_round && !sample_counts.empty())) {
      break;
    }
    const uint64_t tolerance = std::ranges::min(gap.targets, {}, &Target::tolerance).tolerance;
    sample_counts.push_back(
        std::min({std::max(size / (tolerance / parameters_.samples_per_tolerance + 1), min_count),
                  size, kMaxSamplesPerTarget * gap.targets.size(), kMaxSamplesPerCall}));
    total_count += sample_counts.back();
  }
  const uint64_t divisor = divide_rounding_up(total_count, max_count);
  query_.Clear();
  query_.set_record_stride(record_stride_);
  std::vector<sort::Cut> cuts;
  for (size_t index = 0; index < sample_counts.size(); ++index) {
    Gap& gap = gaps_[index];
    if (gap.lower != (index == 0 ? &*ranks_.begin() : gaps_[index - 1].upper)) {
      cuts.push_back(gap.lower->first);
      query_.add_sample_strides(0);
    }
    gap.interval_index = cuts.size();
    query_.add_sample_strides(
        divide_rounding_up(gap.upper->second - gap.lower->second,
                           std::max(sample_counts[index] / divisor, min_count)));
    if (gap.upper->first != end_position_) cuts.push_back(gap.upper->first);
  }
  query_.mutable_sample_strides()->Resize(static_cast<int>(cuts.size() + 1), 0);
  query_.set_cuts(encode_cuts(cuts, parameters_.key_size));
  counts_.assign(cuts.size() + 1, 0);
  sampled_gap_count_ = sample_counts.size();
  round_kind_ = RoundKind::kSamples;
}

bool Rebalancer::try_propose_sampled_cuts() {
  std::vector<sort::Cut> samples;
  for (uint64_t sample_count = 0; sampled_gap_count_ > 0; --sampled_gap_count_) {
    if (sample_count >= kMaxSamplesPerCall) return false;
    samples.clear();
    for (SampleAnswer& answer : sample_answers_) {
      answer.samples.read_cuts(answer.counts[gaps_.front().interval_index], samples);
    }
    std::ranges::sort(samples);
    if (!samples.empty()) propose_cuts(gaps_.front(), samples);
    gaps_.pop_front();
    sample_count += samples.size();
  }
  sample_answers_.clear();
  return true;
}

void Rebalancer::propose_cuts(const Gap& gap, const std::vector<sort::Cut>& samples) {
  const uint64_t size = gap.upper->second - gap.lower->second;
  const double stride = static_cast<double>(size) / samples.size();
  const auto get_value = std::bind_front(&Rebalancer::get_value, this);
  // With the exact size of every large value, one placement can avoid them all.
  for (auto start = samples.begin(); start != samples.end();) {
    const auto end =
        std::ranges::upper_bound(start, samples.end(), get_value(*start), {}, get_value);
    if ((end - start - 1) * stride > slack_ / 2.0) propose_value_edges(*start);
    start = end;
  }
  const auto propose_sample = [&](double index, uint64_t tolerance) {
    const auto sample_index = static_cast<size_t>(std::clamp(index, 0.0, samples.size() - 1.0));
    const sort::Cut& sample = samples[sample_index];
    const size_t match_count = std::ranges::upper_bound(samples, get_value(sample), {}, get_value) -
                               std::ranges::lower_bound(samples, get_value(sample), {}, get_value);
    const bool is_shortened = match_count == 1 && sample_index > 0 && !has_rows() &&
                              parameters_.range_count >= kMinRangesForShortCuts;
    sort::Cut value_start = is_shortened
                                ? get_shortest_separator(samples[sample_index - 1].key, sample.key)
                                : get_position_before_value(sample);
    if ((match_count - 1) * stride <= tolerance && !ranks_.contains(value_start)) {
      proposed_cuts_.push_back(std::move(value_start));
      return;
    }
    if (!ranks_.contains(sample)) proposed_cuts_.push_back(sample);
    propose_value_edges(sample);
  };
  // The standard error of a sample's index: each run adds a rounding error of up to one stride.
  const double error = std::sqrt(std::min(samples.size() / 4.0, parameters_.run_count / 6.0));
  for (const Target& target : gap.targets) {
    const double index = (target.rank - gap.lower->second) / stride;
    propose_sample(index + 0.5, target.tolerance);
    // Where targets are denser than the error, the cuts for the neighbors enclose this one.
    if (samples.size() < size && 3 * error * stride > target.tolerance &&
        3 * error * gap.targets.size() < samples.size()) {
      propose_sample(index - 1.5 * error, target.tolerance);
      propose_sample(index + 1.5 * error + 1, target.tolerance);
    }
  }
}

void Rebalancer::propose_value_edges(const sort::Cut& position) {
  for (const sort::Cut& edge :
       {get_position_before_value(position), get_position_after_value(position)}) {
    if (!ranks_.contains(edge)) proposed_cuts_.push_back(edge);
  }
}

void Rebalancer::start_count_round(RoundKind kind) {
  std::ranges::sort(proposed_cuts_);
  proposed_cuts_.erase(std::unique(proposed_cuts_.begin(), proposed_cuts_.end()),
                       proposed_cuts_.end());
  deferred_cuts_ = std::exchange(proposed_cuts_, {});
  query_.Clear();
  query_.set_counts_whole_rows(kind == RoundKind::kRowCounts && has_rows());
  query_.set_record_stride(
      kind == RoundKind::kExactCounts || kind == RoundKind::kRowCounts ? 1 : record_stride_);
  round_kind_ = kind;
  count_deferred_cuts();
}

void Rebalancer::count_deferred_cuts() {
  auto first = deferred_cuts_.end();
  for (uint64_t cut_bytes = 0; first != deferred_cuts_.begin(); --first) {
    cut_bytes += measure_cut(first[-1]);
    if (cut_bytes > parameters_.max_cut_bytes_per_round && deferred_cuts_.end() - first >= 2) break;
  }
  std::move(first, deferred_cuts_.end(), std::back_inserter(proposed_cuts_));
  deferred_cuts_.erase(first, deferred_cuts_.end());
  counts_.assign(proposed_cuts_.size() + 1, 0);
  query_.set_cuts(encode_cuts(proposed_cuts_, parameters_.key_size));
}

void Rebalancer::move_boundaries_to_value_edges(std::vector<RankedCut>& boundaries,
                                                const MoveCheck& can_move) const {
  // Moving one boundary can let an adjacent one move, so repeat until none moves.
  for (bool moved = true; moved;) {
    moved = false;
    for (size_t index = 1; index + 1 < boundaries.size(); ++index) {
      const auto& [position, rank] = *boundaries[index];
      if (!is_inside_value(position)) continue;
      auto edges = get_value_edges(position);
      if (edges[1]->second - rank < rank - edges[0]->second) std::swap(edges[0], edges[1]);
      const auto* edge = std::ranges::find_if(edges, [&](RankedCut cut) {
        return can_move(boundaries[index - 1], cut, boundaries[index + 1]);
      });
      if (edge == edges.end()) continue;
      boundaries[index] = *edge;
      moved = true;
    }
  }
}

// Counts exactly wherever only the error may keep a boundary inside a value.
void Rebalancer::confirm_boundaries() {
  if (record_stride_ == 1) return accept_boundaries();
  std::vector<RankedCut>& boundaries = best_boundaries_;
  move_boundaries_to_value_edges(
      boundaries, [&](RankedCut previous, RankedCut edge, RankedCut next) {
        const size_t proposed_count = proposed_cuts_.size();
        const std::array fits = {check_range_size(previous, edge), check_range_size(edge, next)};
        if (fits[0] == false || fits[1] == false) proposed_cuts_.resize(proposed_count);
        return fits[0] == true && fits[1] == true;
      });
  // The range of an overestimated value can have further records, which the estimates do not show.
  bool has_excess_range = false;
  for (size_t index = 1; index < boundaries.size(); ++index) {
    has_excess_range |= check_range_size(boundaries[index - 1], boundaries[index]) == false;
  }
  if (!proposed_cuts_.empty()) return start_count_round(RoundKind::kExactCounts);
  if (has_excess_range || (parameters_.range_count <= kMaxExactSearchRangeCount &&
                           list_divided_value_sizes(boundaries).front() <= balance_limit_)) {
    return restart_with_exact_counts();
  }
  accept_boundaries();
}

void Rebalancer::restart_with_exact_counts() {
  std::vector<sort::Cut> cuts;
  for (const auto& [position, rank] : ranks_) {
    if (is_inner_cut(position)) cuts.push_back(position);
  }
  *this = Rebalancer(parameters_, std::move(cuts));
  start_count_round(RoundKind::kHints);
}

void Rebalancer::accept_boundaries() {
  std::vector<RankedCut>& boundaries = best_boundaries_;
  for (size_t index = 1; index < boundaries.size(); ++index) {
    RS_CHECK(check_range_size(boundaries[index - 1], boundaries[index]) == true);
  }
  if (!has_rows() && !parameters_.groups) return build_ranges();
  for (const RankedCut boundary : boundaries) {
    const auto edges = find_indivisible_edges(boundary->first);
    if (!edges) continue;
    std::ranges::copy_if(*edges, std::back_inserter(proposed_cuts_),
                         [&](const sort::Cut& edge) { return !ranks_.contains(edge); });
  }
  if (!proposed_cuts_.empty()) return start_count_round(RoundKind::kGroupEdges);
  // Each range then either shrinks, or has all records of the group or the truncated key.
  for (RankedCut& boundary : boundaries) {
    const auto edges = find_indivisible_edges(boundary->first);
    if (!edges) continue;
    const auto [start, end] = find_edges(*edges);
    boundary = end->second - boundary->second < boundary->second - start->second ? end : start;
  }
  boundaries.erase(std::unique(boundaries.begin(), boundaries.end()), boundaries.end());
  for (size_t index = 1; index < boundaries.size(); ++index) {
    const uint64_t size = boundaries[index]->second - boundaries[index - 1]->second;
    if (size > 0 && size * record_stride_ >= max_count_error_ + parameters_.max_row_bytes) continue;
    for (const RankedCut cut : {boundaries[index - 1], boundaries[index]}) {
      if (is_inner_cut(cut->first)) proposed_cuts_.push_back(cut->first);
    }
  }
  if (proposed_cuts_.empty()) return build_ranges();
  exact_ranks_.clear();
  start_count_round(RoundKind::kRowCounts);
}

// Returns the positions around the records that must be in one range, if `position` is among them.
std::optional<std::array<sort::Cut, 2>> Rebalancer::find_indivisible_edges(
    const sort::Cut& position) const {
  if (!is_inner_cut(position)) return std::nullopt;
  if (!parameters_.groups) {
    if (!sort::divides_truncated_key(position)) return std::nullopt;
    return get_key_edges(position);
  }
  std::string key(sort::truncate_key(position.key));
  if (!has_rows()) key.resize(parameters_.key_size);
  std::array<sort::Cut, 2> edges = get_key_edges(position);
  if (const std::optional<size_t> size = parameters_.groups->measure_fields(key)) {
    if (has_rows()) key.resize(*size);
    edges = {get_value_start(key, *size), get_value_end(key, *size).value_or(end_position_)};
    if (has_rows()) edges[1] = remove_padding(std::move(edges[1]));
  }
  return position > edges[0] ? std::optional(edges) : std::nullopt;
}

void Rebalancer::remove_empty_ranges() {
  std::vector<RankedCut>& boundaries = best_boundaries_;
  const RankedCut end = boundaries.back();
  const auto is_empty = [&](RankedCut lower, RankedCut upper) {
    return lower == upper ||
           (exact_ranks_.contains(lower->first) && exact_ranks_.contains(upper->first) &&
            exact_ranks_.at(lower->first) == exact_ranks_.at(upper->first));
  };
  boundaries.erase(std::unique(boundaries.begin(), boundaries.end(), is_empty), boundaries.end());
  boundaries.back() = end;
}

void Rebalancer::build_ranges() {
  round_kind_ = RoundKind::kNone;
  const std::vector<RankedCut>& boundaries = best_boundaries_;
  auto cut = ranks_.begin();
  for (size_t index = 1; index < boundaries.size(); ++index) {
    proto::Range& range = ranges_.emplace_back();
    range.set_max_count_error(max_count_error_ + parameters_.max_row_bytes);
    while (&*cut != boundaries[index]) {
      const RankedCut lower = &*cut;
      do {
        ++cut;
      } while (&*cut != boundaries[index] &&
               std::next(cut)->second - lower->second <= window_capacity_);
      proto::Window& window = *range.add_windows();
      *window.mutable_interval() = create_interval(lower, &*cut);
      window.set_unit_count((cut->second - lower->second) * record_stride_);
    }
  }
}

// Each cut counts with its own key, so that one long key does not limit the number of the others.
uint64_t Rebalancer::measure_cut(const sort::Cut& cut) const {
  return get_cut_memory_bytes(1, has_rows() ? cut.key.size() : parameters_.key_size);
}

bool Rebalancer::is_inner_cut(const sort::Cut& position) const {
  return position != sort::Cut{} && position != end_position_;
}

// Returns nothing unless the key has all of the first of several fields.
std::optional<size_t> Rebalancer::measure_first_field(const sort::Cut& position) const {
  if (!parameters_.first_field || position == end_position_) return std::nullopt;
  return sort::measure_key_field(*parameters_.first_field, sort::truncate_key(position.key));
}

std::string_view Rebalancer::get_value(const sort::Cut& position) const {
  return std::string_view(position.key)
      .substr(0, has_rows() ? measure_first_field(position).value_or(sort::kMaxCutKeySize)
                            : parameters_.value_size);
}

bool Rebalancer::is_inside_value(const sort::Cut& position) const {
  if (has_rows()) {
    return position.run_id != 0 || position.ordinal != 0 ||
           measure_first_field(position).value_or(SIZE_MAX) < position.key.size();
  }
  return position.key.size() == parameters_.key_size &&
         (position.run_id != 0 || position.ordinal != 0 ||
          position.key.find_first_not_of('\0', parameters_.value_size) != std::string::npos);
}

sort::Cut Rebalancer::get_position_before_value(const sort::Cut& position) const {
  return has_rows() ? sort::Cut{std::string(get_value(position))}
                    : get_value_start(position.key, parameters_.value_size);
}

sort::Cut Rebalancer::get_position_after_value(const sort::Cut& position) const {
  if (const std::optional<size_t> size = measure_first_field(position)) {
    // The first byte of a field is small, so there is such a position.
    return remove_padding(get_value_end(get_value(position), *size).value());
  }
  if (has_rows()) return {std::string(get_value(position)) + '\0'};
  return get_value_end(position.key, parameters_.value_size).value_or(end_position_);
}

// Requires: the start and the end of the value have been counted.
std::array<Rebalancer::RankedCut, 2> Rebalancer::get_value_edges(const sort::Cut& position) const {
  return find_edges({get_position_before_value(position), get_position_after_value(position)});
}

std::array<Rebalancer::RankedCut, 2> Rebalancer::find_edges(
    const std::array<sort::Cut, 2>& edges) const {
  const auto start = ranks_.find(edges[0]);
  const auto end = ranks_.find(edges[1]);
  RS_CHECK(start != ranks_.end() && end != ranks_.end());
  return {&*start, &*end};
}

proto::Interval Rebalancer::create_interval(RankedCut lower, RankedCut upper) const {
  proto::Interval interval;
  if (lower->first != sort::Cut{}) *interval.mutable_lower() = sort::make_cut_message(lower->first);
  if (upper->first != end_position_)
    *interval.mutable_upper() = sort::make_cut_message(upper->first);
  return interval;
}

}  // namespace rangesort::partition
