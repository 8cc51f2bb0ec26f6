// Rebalancing and cut lists with rows.
#include <gtest/gtest.h>

#include <set>

#include "partition/cut_list.h"
#include "partition/cut_memory.h"
#include "partition/query_evaluator.h"
#include "partition/test_row_ranges.h"

namespace rangesort::test_records {
namespace {

using namespace std::string_literals;

class ModelRowRun final : public partition::QueriedRun {
 public:
  ModelRowRun(const RowPositions& rows, run::OrdinalSequence indexed, bool counts_whole_rows)
      : rows_(rows), indexed_(indexed), counts_whole_rows_(counts_whole_rows) {}

  uint64_t get_record_count() const override { return rows_.size_bytes; }
  run::OrdinalSequence get_indexed_ordinals() const override { return indexed_; }

  Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) override {
    std::vector<uint64_t> ordinals;
    for (const sort::Cut& cut : cuts) {
      const uint64_t end = rows_.locate_cut(cut);
      const bool divides_row = !counts_whole_rows_ && end > 0 && cut <= get_position(end - 1);
      ordinals.push_back(divides_row ? cut.ordinal : end);
    }
    return ordinals;
  }

  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples) override {
    for (uint64_t ordinal = first_ordinal; ordinal < end_ordinal; ordinal += stride) {
      samples.push_back(get_position(ordinal));
    }
    return {};
  }

 private:
  sort::Cut get_position(uint64_t ordinal) const {
    sort::Cut cut = std::ranges::upper_bound(rows_.starts, ordinal, {}, &sort::Cut::ordinal)[-1];
    cut.ordinal = ordinal;
    return cut;
  }

  const RowPositions& rows_;
  const run::OrdinalSequence indexed_;
  const bool counts_whole_rows_;
};

void answer_queries(partition::Rebalancer& rebalancer, std::span<const RowPositions> runs,
                    uint64_t index_stride, Random& random) {
  const uint64_t seed = random();
  for (int round_count = 0; !rebalancer.is_finished(); ++round_count) {
    ASSERT_LT(round_count, 400);
    proto::Query query = rebalancer.get_query();
    query.set_seed(random());
    auto evaluator = partition::QueryEvaluator::create(query, sort::kVariableKeySize).value();
    Random run_seeds(seed);
    for (const RowPositions& rows : runs) {
      ModelRowRun run(rows, {run_seeds(), index_stride}, query.counts_whole_rows());
      ASSERT_EQ(evaluator.add_run(run), Status());
    }
    proto::TaskResult answer;
    evaluator.write_answer(answer);
    ASSERT_TRUE(rebalancer.add_answer(answer));
    while (!rebalancer.try_finish_round()) {
    }
  }
}

TEST(RowRebalancerTest, RangesAndWindowsKeepTheirBoundsInBytes) {
  int estimated_count = 0;
  int reduced_count = 0;
  for (uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const Lines lines =
        make_random_lines(kLineShapes[seed % kLineShapes.size()],
                          1 + random() % choose_value<size_t>(random, {200, 20'000, 1'500'000}),
                          random, choose_value<size_t>(random, {2000, 300'000}));
    const size_t run_count = 1 + random() % std::min<size_t>(lines.size(), 12);
    std::vector<RowPositions> runs;
    for (uint32_t run_id = 0; run_id < run_count; ++run_id) {
      runs.emplace_back(
          sort_with_stable_sort({lines.data() + lines.size() * run_id / run_count,
                                 lines.data() + lines.size() * (run_id + 1) / run_count}),
          run_id);
    }
    auto parameters =
        make_row_parameters(runs, 1 + random() % std::min<size_t>(lines.size(), 30), 0);
    parameters.window_capacity =
        2 * parameters.max_row_bytes + parameters.record_count / choose_value(random, {1, 7, 60});
    parameters.max_cut_bytes_per_round =
        choose_value<uint64_t>(random, {partition::get_cut_memory_bytes(16, 20), UINT64_MAX});
    std::set<sort::Cut> hints;
    for (auto count = choose_value(random, {0, 40}); count > 0; --count) {
      hints.insert({std::string(sort::truncate_key(lines[random() % lines.size()].get_key()))});
    }
    partition::Rebalancer rebalancer(parameters, {hints.begin(), hints.end()});
    ASSERT_NO_FATAL_FAILURE(
        answer_queries(rebalancer, runs, choose_value<uint64_t>(random, {16, 256}), random));
    const std::vector<proto::Range> ranges = rebalancer.take_ranges();
    check_row_ranges(ranges, runs, parameters);
    estimated_count += rebalancer.get_record_stride() > 1 ? 1 : 0;
    reduced_count += ranges.size() < parameters.range_count ? 1 : 0;
  }
  EXPECT_GE(estimated_count, 20);
  EXPECT_GE(reduced_count, 20);
}

TEST(RowRebalancerTest, LeavesRoomForTheRowThatABoundaryDivides) {
  const std::vector<RowPositions> runs = {{Lines(100, {std::string(992, 'a'), 1}), 0}};
  const auto parameters = make_row_parameters(runs, 2, kMiB);
  ASSERT_EQ(partition::get_balance_limit(parameters.record_count, 2), 54'999U);
  partition::Rebalancer rebalancer(parameters, {{"a", 0, 54'500}});
  Random random;
  ASSERT_NO_FATAL_FAILURE(answer_queries(rebalancer, runs, 1, random));
  check_row_ranges(rebalancer.take_ranges(), runs, parameters);
}

TEST(RowRebalancerTest, OneLongKeyLeavesRoomForTheOtherCutsOfARound) {
  std::vector<sort::Cut> hints = {{std::string(sort::kMaxCutKeySize, '0')}};
  for (int key = 1000; key < 2000; ++key) hints.push_back({std::to_string(key)});
  const std::vector<RowPositions> runs = {{Lines(100, {"1500", 1}), 0}};
  auto parameters = make_row_parameters(runs, 2, kMiB);
  parameters.max_cut_bytes_per_round = partition::get_cut_memory_bytes(1000, 4) +
                                       partition::get_cut_memory_bytes(1, sort::kMaxCutKeySize);
  for (const size_t expected_count : {1001, 1000}) {
    partition::Rebalancer rebalancer(parameters, hints);
    ASSERT_TRUE(rebalancer.try_finish_round());
    std::vector<sort::Cut> cuts;
    partition::CutDecoder(rebalancer.get_query().cuts(), sort::kVariableKeySize)
        .read_cuts(UINT64_MAX, cuts);
    EXPECT_EQ(cuts.size(), expected_count);
    --parameters.max_cut_bytes_per_round;
  }
}

TEST(RowCutListTest, KeepsEmptyKeysTrailingZerosAndPrefixes) {
  const std::vector<sort::Cut> cuts = {{""},
                                       {"", 2, 9},
                                       {"\0"s},
                                       {"\0\0"s},
                                       {"a"},
                                       {"a\0\0"s, 1, 1ULL << 40},
                                       {"b"s + std::string(sort::kMaxCutKeySize, '\0')},
                                       {"c"}};
  std::vector<sort::Cut> decoded;
  partition::CutDecoder decoder(partition::encode_cuts(cuts, sort::kVariableKeySize),
                                sort::kVariableKeySize);
  while (!decoder.is_at_end()) ASSERT_TRUE(decoder.read_cuts(3, decoded));
  EXPECT_TRUE(decoded == cuts);
}

TEST(RowCutListTest, RefusesAnOverlongKeyAndAPrefixThatDoesNotExist) {
  const sort::Cut long_cut = {std::string(sort::kMaxCutKeySize + 2, 'a')};
  for (const std::string& bytes :
       {partition::encode_cuts({&long_cut, 1}, sort::kVariableKeySize), "\1\0\0\0"s}) {
    std::vector<sort::Cut> cuts;
    EXPECT_FALSE(partition::CutDecoder(bytes, sort::kVariableKeySize).read_cuts(1, cuts));
  }
}

}  // namespace
}  // namespace rangesort::test_records
