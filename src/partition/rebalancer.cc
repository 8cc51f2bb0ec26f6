#include "partition/rebalancer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/sizes.h"
#include "base/status.h"
#include "sort/cut_message.h"

namespace rangesort::partition {
namespace {

constexpr uint64_t kMinSamplesPerGap = 64;
constexpr uint64_t kMaxSamplesPerTarget = 512;
// Each placement can reveal more large values, and costs about two rounds.
constexpr int kMaxPlacementCount = 12;

uint64_t get_distance(uint64_t left, uint64_t right) {
  return left > right ? left - right : right - left;
}

uint64_t interpolate_rank(uint64_t lower, uint64_t upper, uint64_t index, uint64_t count) {
  return lower + static_cast<uint64_t>(__uint128_t{upper - lower} * index / count);
}

}  // namespace

uint64_t get_balance_limit(uint64_t record_count, uint64_t range_count) {
  const uint64_t mean = record_count / range_count;
  // In smaller ranges, keeping values whole matters more than 10% of balance.
  const uint64_t limit = mean >= kMinBalancedRecordCount ? record_count * 11 / 10 / range_count - 1
                                                         : std::min(2 * mean, mean + 1000);
  return std::max(limit, divide_rounding_up(record_count, range_count));
}

Rebalancer::Rebalancer(const Parameters& parameters, const proto::Partitioning& partitioning)
    : parameters_(parameters),
      balance_limit_(get_balance_limit(parameters.record_count, parameters.range_count)),
      slack_(balance_limit_ - divide_rounding_up(parameters.record_count, parameters.range_count)),
      end_position_{std::string(parameters.key_size + 1, '\xff')},
      predicted_boundary_indexes_(partitioning.boundary_cut_indexes().begin(),
                                  partitioning.boundary_cut_indexes().end()),
      ranks_{{sort::Cut{}, 0}, {end_position_, parameters.record_count}},
      proposed_ranks_(partitioning.cuts_size()) {
  for (const proto::Cut& cut : partitioning.cuts()) {
    proposed_cuts_.push_back(sort::read_cut_message(cut));
  }
  query_.mutable_count_query();
  if (proposed_cuts_.empty()) finish_round();
}

bool Rebalancer::add_answer(const proto::TaskResult& answer) {
  if (query_.has_count_query()) {
    if (static_cast<size_t>(answer.counts_size()) != proposed_ranks_.size() ||
        !std::ranges::is_sorted(answer.counts())) {
      return false;
    }
    for (int index = 0; index < answer.counts_size(); ++index) {
      proposed_ranks_[index] += answer.counts(index);
    }
    return true;
  }
  if (static_cast<size_t>(answer.samples_size()) != gaps_.size()) return false;
  for (int index = 0; index < answer.samples_size(); ++index) {
    for (const proto::Cut& cut : answer.samples(index).cuts()) {
      if (cut.key().size() != parameters_.key_size) continue;
      gaps_[index].samples.push_back(sort::read_cut_message(cut));
    }
  }
  return true;
}

void Rebalancer::finish_round() {
  if (query_.has_count_query()) {
    for (size_t index = 0; index < proposed_cuts_.size(); ++index) {
      ranks_.emplace(std::move(proposed_cuts_[index]), proposed_ranks_[index]);
    }
    if (round_count_ == 0) choose_boundary_targets();
    proposed_cuts_.clear();
  } else {
    for (Gap& gap : gaps_) propose_cuts(gap);
  }
  ++round_count_;
  if (proposed_cuts_.empty()) plan_next_round();
  if (!proposed_cuts_.empty()) start_count_round();
}

void Rebalancer::choose_boundary_targets() {
  std::vector<uint64_t> ranks{0};
  for (const uint32_t index : predicted_boundary_indexes_) ranks.push_back(proposed_ranks_[index]);
  ranks.push_back(parameters_.record_count);
  const size_t range_count = parameters_.range_count;
  RS_CHECK(ranks.size() == range_count + 1);
  for (const uint64_t rank : ranks) boundary_targets_.push_back({rank, 0});

  const double mean = static_cast<double>(parameters_.record_count) / range_count;
  const auto has_capacity = [&](size_t lower, size_t upper) {
    const double average = static_cast<double>(ranks[upper] - ranks[lower]) / (upper - lower);
    return upper - lower == range_count ||
           (average >= std::max(1.0, mean / 2) && average <= mean + 0.4 * (balance_limit_ - mean));
  };
  std::vector<std::pair<size_t, size_t>> boundary_intervals;
  for (size_t index = 0; index < range_count;) {
    const uint64_t size = ranks[index + 1] - ranks[index];
    size_t lower = index;
    size_t upper = ++index;
    if (size > 0 && size <= balance_limit_) continue;
    do {
      lower -= lower > 0 ? 1 : 0;
      upper += upper < range_count ? 1 : 0;
      while (!boundary_intervals.empty() && boundary_intervals.back().second > lower) {
        lower = std::min(lower, boundary_intervals.back().first);
        boundary_intervals.pop_back();
      }
    } while (!has_capacity(lower, upper));
    boundary_intervals.emplace_back(lower, upper);
    index = upper;
  }
  for (const auto& [lower, upper] : boundary_intervals) {
    const uint64_t size = ranks[upper] - ranks[lower];
    const uint64_t count = upper - lower;
    const uint64_t tolerance = get_tolerance(size / count, divide_rounding_up(size, count));
    for (size_t index = 1; index < count; ++index) {
      boundary_targets_[lower + index] = {
          interpolate_rank(ranks[lower], ranks[upper], index, count), tolerance};
    }
  }
}

void Rebalancer::plan_next_round() {
  std::vector<RankedCut> cuts;
  cuts.reserve(ranks_.size());
  for (const auto& entry : ranks_) cuts.push_back(&entry);
  std::vector<RankedCut> boundaries;
  do {
    boundaries.clear();
    find_gaps(cuts, boundaries);
    if (!gaps_.empty()) return start_sample_round();

    boundaries.front() = cuts.front();
    boundaries.back() = cuts.back();
    for (const RankedCut boundary : boundaries) {
      if (is_inside_value(boundary->first)) propose_value_edges(boundary->first);
    }
    if (!proposed_cuts_.empty()) return;
    move_boundaries_to_value_edges(boundaries);
    if (best_boundaries_.empty() ||
        list_divided_value_sizes(boundaries) > list_divided_value_sizes(best_boundaries_)) {
      best_boundaries_ = boundaries;
    }
  } while (move_targets_out_of_values(boundaries));
  build_ranges(best_boundaries_);
}

// Returns the sizes in increasing order, followed by UINT64_MAX, so that a greater list is better.
std::vector<uint64_t> Rebalancer::list_divided_value_sizes(
    const std::vector<RankedCut>& boundaries) const {
  std::vector<uint64_t> sizes{UINT64_MAX};
  for (const RankedCut boundary : boundaries) {
    const auto& [position, rank] = *boundary;
    if (!is_inside_value(position)) continue;
    const uint64_t start = ranks_.at(get_value_start(position.key, parameters_.value_size));
    const uint64_t end = ranks_.at(get_position_after_value(position));
    if (start < rank && rank < end) sizes.push_back(end - start);
  }
  std::ranges::sort(sizes);
  return sizes;
}

// Returns the values whose start and end have both been counted.
std::vector<ValueRanks> Rebalancer::list_counted_values() const {
  std::vector<ValueRanks> values;
  RankedCut start = nullptr;
  for (const auto& cut : ranks_) {
    if (cut.first.key.empty() || is_inside_value(cut.first)) continue;
    if (start != nullptr && cut.first == get_position_after_value(start->first)) {
      values.push_back({start->second, cut.second});
    }
    start = &cut;
  }
  return values;
}

// Returns false, and keeps the targets, if no further placement can improve on `boundaries`.
bool Rebalancer::move_targets_out_of_values(const std::vector<RankedCut>& boundaries) {
  if (list_divided_value_sizes(boundaries).front() > balance_limit_) return false;
  const std::vector<ValueRanks> values = list_counted_values();
  if (std::exchange(placed_value_count_, values.size()) == values.size() ||
      ++placement_count_ > kMaxPlacementCount) {
    return false;
  }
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
  return true;
}

// Any cuts within this distance of the targets give nonempty ranges within the limit.
uint64_t Rebalancer::get_tolerance(uint64_t min_range_size, uint64_t max_range_size) const {
  return std::min(balance_limit_ - max_range_size, min_range_size - 1) / 2;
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
  const uint64_t capacity = parameters_.window_capacity;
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

// Prefers a cut between values. Returns null if no cut is within the tolerance.
Rebalancer::RankedCut Rebalancer::find_nearest_cut(const std::vector<RankedCut>& cuts,
                                                   const Target& target) const {
  const auto get_cost = [&](RankedCut cut) {
    return std::pair(is_inside_value(cut->first), get_distance(cut->second, target.rank));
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
  const uint64_t max_count = std::max(parameters_.max_samples_per_round, kMinSamplesPerGap);
  gaps_.resize(std::min<size_t>(gaps_.size(), max_count / kMinSamplesPerGap));
  std::vector<uint64_t> sample_counts;
  uint64_t total_count = 0;
  for (const Gap& gap : gaps_) {
    const uint64_t size = gap.upper->second - gap.lower->second;
    const uint64_t tolerance = std::ranges::min(gap.targets, {}, &Target::tolerance).tolerance;
    sample_counts.push_back(std::clamp(size / (tolerance / 8 + 1), kMinSamplesPerGap,
                                       kMaxSamplesPerTarget * gap.targets.size()));
    total_count += sample_counts.back();
  }
  const uint64_t divisor = divide_rounding_up(total_count, max_count);
  query_.Clear();
  for (size_t index = 0; index < gaps_.size(); ++index) {
    const Gap& gap = gaps_[index];
    proto::SampleQuery::Item& item = *query_.mutable_sample_query()->add_items();
    *item.mutable_interval() = create_interval(gap.lower, gap.upper);
    item.set_stride(
        divide_rounding_up(gap.upper->second - gap.lower->second,
                           std::max(sample_counts[index] / divisor, kMinSamplesPerGap)));
  }
}

void Rebalancer::propose_cuts(Gap& gap) {
  std::vector<sort::Cut>& samples = gap.samples;
  if (samples.empty()) return;
  std::ranges::sort(samples);
  const uint64_t size = gap.upper->second - gap.lower->second;
  const double stride = static_cast<double>(size) / samples.size();
  const auto get_value = [&](const sort::Cut& position) {
    return std::string_view(position.key).substr(0, parameters_.value_size);
  };
  // With the exact size of every large value, one placement can avoid them all.
  for (auto start = samples.begin(); start != samples.end();) {
    const auto end =
        std::ranges::upper_bound(start, samples.end(), get_value(*start), {}, get_value);
    if ((end - start - 1) * stride > slack_ / 2.0) propose_value_edges(*start);
    start = end;
  }
  const auto propose_sample = [&](double index, uint64_t tolerance) {
    const sort::Cut& sample =
        samples[static_cast<size_t>(std::clamp(index, 0.0, samples.size() - 1.0))];
    const size_t match_count = std::ranges::upper_bound(samples, get_value(sample), {}, get_value) -
                               std::ranges::lower_bound(samples, get_value(sample), {}, get_value);
    sort::Cut value_start = get_value_start(sample.key, parameters_.value_size);
    if (match_count * stride <= tolerance && !ranks_.contains(value_start)) {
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
    if (samples.size() < size && 3 * error * stride > target.tolerance) {
      propose_sample(index - 1.5 * error, target.tolerance);
      propose_sample(index + 1.5 * error + 1, target.tolerance);
    }
  }
}

void Rebalancer::propose_value_edges(const sort::Cut& position) {
  for (const sort::Cut& edge : {get_value_start(position.key, parameters_.value_size),
                                get_position_after_value(position)}) {
    if (!ranks_.contains(edge)) proposed_cuts_.push_back(edge);
  }
}

void Rebalancer::start_count_round() {
  std::ranges::sort(proposed_cuts_);
  proposed_cuts_.erase(std::unique(proposed_cuts_.begin(), proposed_cuts_.end()),
                       proposed_cuts_.end());
  proposed_ranks_.assign(proposed_cuts_.size(), 0);
  query_.Clear();
  for (const sort::Cut& cut : proposed_cuts_) {
    *query_.mutable_count_query()->add_cuts() = sort::make_cut_message(cut);
  }
}

void Rebalancer::move_boundaries_to_value_edges(std::vector<RankedCut>& boundaries) const {
  // Moving one boundary can let an adjacent one move, so repeat until none moves.
  for (bool moved = true; moved;) {
    moved = false;
    for (size_t index = 1; index + 1 < boundaries.size(); ++index) {
      const auto& [position, rank] = *boundaries[index];
      if (!is_inside_value(position)) continue;
      RankedCut edges[] = {&*ranks_.find(get_value_start(position.key, parameters_.value_size)),
                           &*ranks_.find(get_position_after_value(position))};
      if (edges[1]->second - rank < rank - edges[0]->second) std::swap(edges[0], edges[1]);
      const uint64_t previous = boundaries[index - 1]->second;
      const uint64_t next = boundaries[index + 1]->second;
      const auto* edge = std::ranges::find_if(edges, [&](RankedCut cut) {
        return previous < cut->second && cut->second < next &&
               std::max(cut->second - previous, next - cut->second) <= balance_limit_;
      });
      if (edge == std::end(edges)) continue;
      boundaries[index] = *edge;
      moved = true;
    }
  }
}

void Rebalancer::build_ranges(const std::vector<RankedCut>& boundaries) {
  auto cut = ranks_.begin();
  for (size_t index = 1; index < boundaries.size(); ++index) {
    const uint64_t size = boundaries[index]->second - boundaries[index - 1]->second;
    RS_CHECK(size > 0 && size <= balance_limit_);
    proto::Range& range = ranges_.emplace_back();
    while (&*cut != boundaries[index]) {
      const RankedCut lower = &*cut;
      do {
        ++cut;
      } while (&*cut != boundaries[index] &&
               std::next(cut)->second - lower->second <= parameters_.window_capacity);
      proto::Window& window = *range.add_windows();
      *window.mutable_interval() = create_interval(lower, &*cut);
      window.set_record_count(cut->second - lower->second);
    }
  }
}

bool Rebalancer::is_inside_value(const sort::Cut& position) const {
  return position.key.size() == parameters_.key_size &&
         position != get_value_start(position.key, parameters_.value_size);
}

sort::Cut Rebalancer::get_position_after_value(const sort::Cut& position) const {
  return get_value_end(position.key, parameters_.value_size).value_or(end_position_);
}

proto::Interval Rebalancer::create_interval(RankedCut lower, RankedCut upper) const {
  proto::Interval interval;
  if (!lower->first.key.empty()) *interval.mutable_lower() = sort::make_cut_message(lower->first);
  if (upper->first != end_position_)
    *interval.mutable_upper() = sort::make_cut_message(upper->first);
  return interval;
}

}  // namespace rangesort::partition
