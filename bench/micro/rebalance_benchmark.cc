// Rebalances 400 billion records in 17,752 runs on 250 holders into 16,000 ranges. The rebalancer
// and the evaluation of queries are real. Keys are a formula with uneven prefixes and one hot key.
#include <fmt/format.h>

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>
#include <ctime>
#include <random>

#include "base/parallel.h"
#include "base/sizes.h"
#include "partition/query_evaluator.h"
#include "partition/rebalancer.h"
#include "sort/byte_hash.h"
#include "sort/cut_message.h"

namespace rangesort {
namespace {

constexpr uint32_t kRunCount = 17'752;
constexpr uint32_t kHolderCount = 250;
constexpr uint32_t kRangeCount = 16'000;
constexpr uint64_t kRunSize = 22'532'672;
constexpr uint64_t kRecordCount = kRunSize * kRunCount;
constexpr uint64_t kIndexStride = 512;  // That of such a run of counter-ids.
constexpr uint64_t kScansPerParcel = 12;
// The record of rank r is record r / kRunCount of run r % kRunCount, except among these.
constexpr uint64_t kHotBegin = kRecordCount / 3 / kScansPerParcel * kScansPerParcel;
constexpr uint64_t kHotEnd = kHotBegin + kRecordCount / 50 / kScansPerParcel * kScansPerParcel;

std::string make_key(uint64_t rank) {
  if (rank > kHotBegin && rank < kHotEnd) rank = kHotBegin;
  const auto shipper =
      static_cast<int>(9999 * std::pow(1.0 * (rank - rank % kScansPerParcel) / kRecordCount, 8));
  return fmt::format("{:04}{:016}{:08}", shipper, rank / kScansPerParcel, rank % kScansPerParcel);
}

// Returns the rank of the first record with at least this key. Digits may be above '9' or zero.
uint64_t find_rank(const std::string& key) {
  // A cut between two shippers is shortened, and has no parcel number.
  if (key[4] == 0) {
    return *std::partition_point(boost::counting_iterator<uint64_t>(0),
                                 boost::counting_iterator<uint64_t>(kRecordCount),
                                 [&](uint64_t rank) { return make_key(rank) < key; });
  }
  const auto parse_number = [&](size_t offset, size_t size) {
    uint64_t number = 0;
    for (const char digit : key.substr(offset, size))
      number = 10 * number + std::max(digit - '0', 0);
    return number;
  };
  const uint64_t rank = parse_number(4, 16) * kScansPerParcel + parse_number(20, 8);
  const bool follows_hot_key = rank > kHotBegin && rank < kHotEnd;
  return follows_hot_key ? kHotEnd : std::min(rank, kRecordCount);
}

uint64_t locate_cut(const sort::Cut& cut, uint64_t key_rank, uint32_t run_id) {
  const auto count_below = [&](uint64_t rank) {
    return (rank + kRunCount - 1 - run_id) / kRunCount;
  };
  if (run_id > cut.run_id || (cut.run_id == 0 && cut.ordinal == 0)) return count_below(key_rank);
  const uint64_t end = count_below(key_rank == kHotBegin ? kHotEnd : key_rank + 1);
  return run_id < cut.run_id ? end : std::clamp(cut.ordinal, count_below(key_rank), end);
}

class FormulaRun final : public partition::QueriedRun {
 public:
  FormulaRun(uint32_t run_id, const std::vector<uint64_t>& key_ranks)
      : run_id_(run_id), key_ranks_(key_ranks) {}

  uint64_t get_record_count() const override { return kRunSize; }
  run::OrdinalSequence get_indexed_ordinals() const override {
    return {sort::hash_with_context({}, {run_id_}), kIndexStride};
  }

  Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) override {
    std::vector<uint64_t> ordinals(cuts.size());
    for (size_t index = 0; index < cuts.size(); ++index) {
      ordinals[index] = locate_cut(cuts[index], key_ranks_[index], run_id_);
    }
    return ordinals;
  }

  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples) override {
    for (uint64_t ordinal = first_ordinal; ordinal < end_ordinal; ordinal += stride) {
      samples.push_back({make_key(ordinal * kRunCount + run_id_), run_id_, ordinal});
    }
    return {};
  }

 private:
  const uint32_t run_id_;
  const std::vector<uint64_t>& key_ranks_;  // Of the query's cuts.
};

// The quantiles of 600 keys for each range, from the first `covered_fraction` of the order.
std::vector<sort::Cut> make_hints(double covered_fraction) {
  std::mt19937_64 random(1);
  std::gamma_distribution<double> spacing(600, covered_fraction * kRecordCount / kRangeCount / 600);
  std::vector<sort::Cut> hints;
  for (double rank = spacing(random); rank < covered_fraction * kRecordCount;
       rank += spacing(random)) {
    hints.push_back(partition::get_value_start(make_key(static_cast<uint64_t>(rank)), 20));
  }
  hints.erase(std::unique(hints.begin(), hints.end()), hints.end());
  return hints;
}

std::vector<proto::TaskResult> answer_query(const proto::Query& common_query, int round) {
  std::vector<proto::TaskResult> answers(kHolderCount);
  RS_CHECK(run_in_parallel(kHolderCount, 6, [&](size_t holder, size_t) -> Status {
             proto::Query query = common_query;
             query.set_seed(round * kHolderCount + holder);
             RS_ASSIGN_OR_RETURN(auto evaluator, partition::QueryEvaluator::create(query, 28));
             std::vector<uint64_t> key_ranks;
             for (const sort::Cut& cut : evaluator.get_cuts())
               key_ranks.push_back(find_rank(cut.key));
             for (uint32_t run_id = holder; run_id < kRunCount; run_id += kHolderCount) {
               FormulaRun run(run_id, key_ranks);
               RS_RETURN_IF_ERROR(evaluator.add_run(run));
             }
             evaluator.write_answer(answers[holder]);
             return {};
           }).ok());
  return answers;
}

void measure_rebalancing(std::string_view name, const std::vector<sort::Cut>& hints) {
  partition::Rebalancer rebalancer({.record_count = kRecordCount,
                                    .range_count = kRangeCount,
                                    .window_capacity = kRecordCount / kRangeCount * 11 / 10,
                                    .run_count = kRunCount,
                                    .key_size = 28,
                                    .value_size = 20,
                                    .max_samples_per_round = 256 * kMiB / 92},
                                   hints);
  fmt::print("{}\n  record_stride sent_mb received_mb coordinator_cpu_s longest_call_s\n", name);
  for (int round = 0; !rebalancer.is_finished(); ++round) {
    const proto::Query query = rebalancer.get_query();
    const std::vector<proto::TaskResult> answers = answer_query(query, round);
    size_t answer_bytes = 0;
    for (const proto::TaskResult& answer : answers) answer_bytes += answer.ByteSizeLong();
    const std::clock_t start = std::clock();
    for (const proto::TaskResult& answer : answers) RS_CHECK(rebalancer.add_answer(answer));
    std::clock_t longest_call = 0;
    for (bool is_finished = false; !is_finished;) {
      const std::clock_t call_start = std::clock();
      is_finished = rebalancer.try_finish_round();
      longest_call = std::max(longest_call, std::clock() - call_start);
    }
    fmt::print("  {:13} {:7.1f} {:11.1f} {:17.3f} {:14.3f}\n", query.record_stride(),
               1e-6 * kHolderCount * query.ByteSizeLong(), 1e-6 * answer_bytes,
               1.0 * (std::clock() - start) / CLOCKS_PER_SEC, 1.0 * longest_call / CLOCKS_PER_SEC);
  }
  uint64_t rank = 0;
  uint64_t max_size = 0;
  size_t hint_count = 0;
  size_t window_count = 0;
  for (const proto::Range& range : rebalancer.take_ranges()) {
    window_count += range.windows_size();
    const proto::Interval& interval = range.windows().rbegin()->interval();
    const uint64_t start = std::exchange(rank, interval.has_upper() ? 0 : kRecordCount);
    if (interval.has_upper()) {
      const sort::Cut cut = sort::read_cut_message(interval.upper());
      const uint64_t key_rank = find_rank(cut.key);
      for (uint32_t run_id = 0; run_id < kRunCount; ++run_id)
        rank += locate_cut(cut, key_rank, run_id);
      hint_count += std::ranges::binary_search(hints, cut) ? 1 : 0;
    }
    max_size = std::max(max_size, rank - start);
  }
  fmt::print("  largest_range_over_mean={:.3f} windows={} boundaries_at_hints={}\n",
             1.0 * max_size * kRangeCount / kRecordCount, window_count, hint_count);
}

}  // namespace
}  // namespace rangesort

int main() {
  rangesort::measure_rebalancing("hints from a fair sample", rangesort::make_hints(1));
  rangesort::measure_rebalancing("hints from a tenth of the order", rangesort::make_hints(0.1));
  rangesort::measure_rebalancing("no hints", {});
}
