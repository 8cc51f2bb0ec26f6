#include "partition/rebalancer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "partition/cut_memory.h"
#include "partition/test_partitioning.h"

namespace rangesort::test_partitioning {
namespace {

using Random = std::mt19937_64;

struct Distribution {
  std::string_view name;
  // Returns the key at `index` of an input that is sorted into `range_count` ranges.
  uint64_t (*generate_key)(Random& random, uint64_t index, uint64_t range_count);
};

uint64_t make_scan_key(Random& random, uint64_t parcel) {
  return make_key(parcel * 2'654'435'761 % 4'000'000'007, random());
}

constexpr Distribution kDistributions[] = {
    {"small_values",
     [](Random& random, uint64_t, uint64_t) { return make_scan_key(random, random() % 20'000); }},
    {"zipf",
     [](Random& random, uint64_t, uint64_t) {
       return make_scan_key(random, std::exp(std::uniform_real_distribution(0.0, 10.0)(random)));
     }},
    {"hot_value",
     [](Random& random, uint64_t index, uint64_t) {
       return make_scan_key(random, index % 2 == 0 ? 1 : random() % 20'000);
     }},
    {"hot_key",
     [](Random& random, uint64_t index, uint64_t) {
       return index % 2 == 0 ? make_key(1 << 30, 5) : make_scan_key(random, random() % 20'000);
     }},
    {"single_key", [](Random&, uint64_t, uint64_t) { return make_key(7, 7); }},
    {"zero_key", [](Random&, uint64_t, uint64_t) { return make_key(0); }},
    {"sorted", [](Random&, uint64_t index, uint64_t) { return make_key(index / 3, index); }},
    {"reversed", [](Random&, uint64_t index, uint64_t) { return make_key(1'000'000 - index / 3); }},
    {"clustered",
     [](Random& random, uint64_t index, uint64_t) {
       return make_scan_key(random, index / 500) + make_key(index % 100);
     }},
    {"only_large_values",
     [](Random& random, uint64_t, uint64_t range_count) {
       return make_scan_key(random, random() % (range_count * (1 + range_count % 7) + 1));
     }},
    {"some_large_values",
     [](Random& random, uint64_t index, uint64_t range_count) {
       return make_scan_key(random, random() % (index % 4 == 0 ? range_count / 2 + 1 : 20'000));
     }},
};

struct Outcome {
  std::vector<uint64_t> boundaries{0};
  int round_count = 0;
  uint64_t first_record_stride = 0;  // Of the first query that has cuts.
  uint64_t record_stride = 0;
  int exact_round_count = 0;
};

std::vector<sort::Cut> choose_hints(const ModelJob& job, SampleKind sample_kind) {
  return sort::read_cut_messages(job.choose_partitioning(sample_kind).cuts());
}

// Checks that the windows fit, and that together they hold each record once.
Outcome run_rebalancer(const ModelJob& job, std::vector<sort::Cut> hints,
                       const partition::Rebalancer::Parameters& parameters, uint64_t index_stride,
                       Random& random) {
  partition::Rebalancer rebalancer(parameters, std::move(hints));
  Outcome outcome;
  for (; !rebalancer.is_finished() && outcome.round_count < 1000; ++outcome.round_count) {
    outcome.exact_round_count += rebalancer.get_query().record_stride() == 1 ? 1 : 0;
    if (outcome.round_count == 1)
      outcome.first_record_stride = rebalancer.get_query().record_stride();
    std::vector<sort::Cut> cuts;
    partition::CutDecoder(rebalancer.get_query().cuts(), parameters.key_size)
        .read_cuts(UINT64_MAX, cuts);
    EXPECT_LE(partition::get_cut_memory_bytes(cuts.size(), parameters.key_size),
              parameters.max_cut_bytes_per_round);
    job.run_query_round(rebalancer, index_stride, random);
  }
  outcome.record_stride = rebalancer.get_record_stride();
  const std::vector<proto::Range> ranges = rebalancer.take_ranges();
  uint64_t rank = 0;
  for (const proto::Range& range : ranges) {
    EXPECT_EQ(range.max_count_error() == 0, outcome.record_stride == 1);
    for (const proto::Window& window : range.windows()) {
      const proto::Interval& interval = window.interval();
      EXPECT_LE(window.unit_count() + range.max_count_error(), parameters.window_capacity);
      EXPECT_EQ(interval.has_lower() ? job.get_rank(interval.lower()) : 0, rank);
      const uint64_t start = std::exchange(
          rank, interval.has_upper() ? job.get_rank(interval.upper()) : parameters.record_count);
      EXPECT_NEAR(rank - start, window.unit_count(), range.max_count_error());
    }
    EXPECT_GT(rank, outcome.boundaries.back());
    EXPECT_LE(rank - outcome.boundaries.back(),
              partition::get_balance_limit(parameters.record_count, parameters.range_count));
    outcome.boundaries.push_back(rank);
  }
  EXPECT_EQ(ranges.size(), parameters.range_count);
  EXPECT_EQ(rank, parameters.record_count);
  return outcome;
}

// Returns the ranks at which the value of record `rank` starts and ends.
std::pair<uint64_t, uint64_t> find_value(const KeySequence& sorted, uint64_t rank) {
  const uint64_t value = sorted.get_key(rank) >> 32;
  return {sorted.count_keys_below(make_key(value)), sorted.count_keys_below(make_key(value + 1))};
}

// Returns whether some `range_count` ranges of 1 to `limit` records divide no value of at most
// `max_value_size` records.
bool can_keep_values_whole(const KeySequence& sorted, uint64_t range_count, uint64_t limit,
                           uint64_t max_value_size) {
  uint64_t max_range_count = 0;
  for (uint64_t rank = 0; rank < sorted.get_size();) {
    const uint64_t size = find_value(sorted, rank).second - rank;
    max_range_count += size <= max_value_size ? 1 : size;
    rank += size;
  }
  uint64_t rank = 0;
  for (uint64_t index = 1; index < range_count && rank + limit < sorted.get_size(); ++index) {
    const auto [start, end] = find_value(sorted, rank + limit);
    rank = end - start <= max_value_size ? start : rank + limit;
  }
  return rank + limit >= sorted.get_size() && max_range_count >= range_count;
}

void check_divided_values(const KeySequence& sorted, const std::vector<uint64_t>& boundaries) {
  const uint64_t range_count = boundaries.size() - 1;
  const uint64_t limit = partition::get_balance_limit(sorted.get_size(), range_count);
  for (size_t index = 1; index < range_count; ++index) {
    const auto [start, end] = find_value(sorted, boundaries[index]);
    if (start == boundaries[index]) continue;
    SCOPED_TRACE(fmt::format("boundary={} divides the value [{}, {}); limit={}", boundaries[index],
                             start, end, limit));
    const uint64_t previous = boundaries[index - 1];
    const uint64_t next = boundaries[index + 1];
    for (const uint64_t edge : {start, end}) {
      ASSERT_FALSE(previous < edge && edge < next && edge - previous <= limit &&
                   next - edge <= limit);
    }
    ASSERT_FALSE(can_keep_values_whole(sorted, range_count, limit, end - start));
  }
}

class RebalancerPropertyTest : public testing::TestWithParam<Distribution> {
 protected:
  // Each generated key stands for `copy_count` records.
  static ModelJob create_job(Random& random, uint64_t key_count, uint64_t copy_count,
                             uint32_t range_count,
                             const std::vector<partition::WorkerCapacity>& workers) {
    KeySequence input;
    for (uint64_t index = 0; index < key_count; ++index) {
      input.append_key(GetParam().generate_key(random, index, range_count), copy_count);
    }
    return {std::move(input), range_count, workers};
  }

  static void check_job(const ModelJob& job, const partition::Rebalancer::Parameters& parameters,
                        int max_round_count, Random& random, uint64_t index_stride = 1) {
    for (const SampleKind kind :
         {SampleKind::kReal, SampleKind::kUseless, SampleKind::kMisleading}) {
      SCOPED_TRACE(fmt::format("sample_kind={} record_count={} range_count={}",
                               static_cast<int>(kind), parameters.record_count,
                               parameters.range_count));
      const Outcome outcome =
          run_rebalancer(job, choose_hints(job, kind), parameters, index_stride, random);
      ASSERT_LE(outcome.round_count, max_round_count);
      ASSERT_EQ(outcome.first_record_stride, outcome.round_count == 0 ? 0 : index_stride);
      check_divided_values(job.get_sorted_input(), outcome.boundaries);
    }
  }
};

TEST_P(RebalancerPropertyTest, BalancesRangesAndKeepsValuesWhole) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const std::vector<partition::WorkerCapacity> workers(1 + random() % 8, {16 * kMiB, 1});
    const ModelJob job = create_job(random, 30'000, 20, 1 + random() % 60, workers);
    check_job(job, job.get_rebalancer_parameters(), 40, random);
    check_job(job, job.get_rebalancer_parameters(), 40, random, /*index_stride=*/32);
  }
}

TEST_P(RebalancerPropertyTest, HandlesFewRecordsPerRange) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const uint64_t record_count = 1 + random() % (seed % 2 == 0 ? 40 : 2000);
    const ModelJob job = create_job(random, record_count, 1, 1 + random() % 40, {{16 * kMiB, 1}});
    check_job(job, job.get_rebalancer_parameters(), 40, random);
  }
}

TEST_P(RebalancerPropertyTest, HandlesRangesOfMoreThan32BitRecordCounts) {
  Random random(1);
  const ModelJob job = create_job(random, 10'000, 3'000'000, 6, {4, {64 * kGiB, 1}});
  ASSERT_GT(job.get_sorted_input().get_size() / 6, UINT32_MAX);
  check_job(job, job.get_rebalancer_parameters(), 40, random);
}

TEST_P(RebalancerPropertyTest, FinishesWithFewSamplesPerRound) {
  Random random(1);
  const ModelJob job = create_job(random, 30'000, 40, 10, {3, {16 * kMiB, 1}});
  partition::Rebalancer::Parameters parameters = job.get_rebalancer_parameters();
  parameters.max_samples_per_round = 1;
  check_job(job, parameters, 200, random);
}

TEST_P(RebalancerPropertyTest, FinishesWithFewCutsPerRound) {
  Random random(1);
  const ModelJob job = create_job(random, 30'000, 20, 30, {3, {16 * kMiB, 1}});
  partition::Rebalancer::Parameters parameters = job.get_rebalancer_parameters();
  parameters.max_cut_bytes_per_round = partition::get_cut_memory_bytes(7, parameters.key_size);
  check_job(job, parameters, 200, random);
  check_job(job, parameters, 200, random, /*index_stride=*/32);
}

// Returns the number of records before each range.
std::vector<uint64_t> check_group_ranges(const ModelJob& job, std::span<const proto::Range> ranges,
                                         uint64_t window_capacity) {
  std::vector<uint64_t> starts;
  uint64_t rank = 0;
  for (const proto::Range& range : ranges) {
    starts.push_back(rank);
    for (const proto::Window& window : range.windows()) {
      const proto::Interval& interval = window.interval();
      EXPECT_EQ(interval.has_lower() ? job.get_rank(interval.lower()) : 0, rank);
      const uint64_t start =
          std::exchange(rank, interval.has_upper() ? job.get_rank(interval.upper())
                                                   : job.get_sorted_input().get_size());
      EXPECT_NEAR(rank - start, window.unit_count(), range.max_count_error());
      EXPECT_LE(window.unit_count() + range.max_count_error(), window_capacity);
    }
    EXPECT_GT(rank, starts.back());
  }
  EXPECT_EQ(rank, job.get_sorted_input().get_size());
  return starts;
}

TEST_P(RebalancerPropertyTest, DividesNoGroupOfDuplicates) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const ModelJob job = create_job(random, seed % 4 == 0 ? 30'000 : 1 + random() % 2000, 20,
                                    1 + random() % 60, {3, {16 * kMiB, 1}});
    partition::Rebalancer::Parameters parameters = job.get_rebalancer_parameters();
    const size_t group_size = parameters.value_size + 2 * (random() % 3);
    parameters.groups = sort::KeyGroups{.fixed_size = group_size};
    partition::Rebalancer rebalancer(parameters,
                                     choose_hints(job, static_cast<SampleKind>(seed % 3)));
    const uint64_t index_stride = random() % 2 == 0 ? 1 : 32;
    for (int count = 0; count < 100 && !rebalancer.is_finished(); ++count) {
      job.run_query_round(rebalancer, index_stride, random);
    }
    const auto get_group = [&](uint64_t rank) {
      return job.get_sorted_input().get_key(rank) >> 8 * (parameters.key_size - group_size);
    };
    for (const uint64_t start :
         check_group_ranges(job, rebalancer.take_ranges(), parameters.window_capacity)) {
      EXPECT_TRUE(start == 0 || get_group(start - 1) < get_group(start)) << start;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Distributions, RebalancerPropertyTest, testing::ValuesIn(kDistributions),
                         [](const auto& test) { return std::string(test.param.name); });

ModelJob create_uniform_job(Random& random) {
  KeySequence input;
  while (input.get_size() < 800'000) input.append_key(random() / 2);
  return {std::move(input), 8, {4, {16 * kMiB, 1}}};
}

TEST(RebalancerTest, KeepsPredictedBoundariesOfRepresentativeSample) {
  Random random(1);
  const ModelJob job = create_uniform_job(random);
  const std::vector<sort::Cut> hints = choose_hints(job, SampleKind::kReal);
  const size_t partition_count = job.get_record().plan().partitions_per_range();
  ASSERT_GT(partition_count, 1U);
  ASSERT_EQ(hints.size() + 1, 8 * partition_count);
  std::vector<uint64_t> expected_boundaries{0};
  for (size_t index = partition_count - 1; index < hints.size(); index += partition_count) {
    expected_boundaries.push_back(job.get_rank(sort::make_cut_message(hints[index])));
  }
  expected_boundaries.push_back(800'000);
  for (const uint64_t index_stride : {1, 32}) {
    const Outcome outcome =
        run_rebalancer(job, hints, job.get_rebalancer_parameters(), index_stride, random);
    EXPECT_EQ(outcome.boundaries, expected_boundaries);
    EXPECT_EQ(outcome.round_count, 2) << "one for the stride, which reads no key, and one count";
  }
}

TEST(RebalancerTest, CountsOnlyTheEdgesOfAValueWhoseEstimateIsNearTheLimit) {
  constexpr uint32_t kRangeCount = 1200;  // Too many for an exact search.
  constexpr uint64_t kRecordCount = kRangeCount * 20'000;
  const uint64_t limit = partition::get_balance_limit(kRecordCount, kRangeCount);
  for (const uint64_t value_size : {limit - 100, limit, limit + 1}) {
    SCOPED_TRACE(value_size);
    Random random(value_size);
    KeySequence input;
    input.append_key(make_key(1 << 30), value_size);
    while (input.get_size() < kRecordCount) {
      input.append_key(make_key(random() >> 33),
                       std::min<uint64_t>(200, kRecordCount - input.get_size()));
    }
    const ModelJob job(std::move(input), kRangeCount, {4, {kGiB, 1}});
    const Outcome outcome = run_rebalancer(job, choose_hints(job, SampleKind::kReal),
                                           job.get_rebalancer_parameters(), 32, random);
    EXPECT_EQ(outcome.record_stride, 32U);
    EXPECT_GT(outcome.exact_round_count, 0);
    check_divided_values(job.get_sorted_input(), outcome.boundaries);
  }
}

TEST(RebalancerTest, NeedsOnlyKeyIndexesWithoutHintsOrWithThoseOfAnotherRangeCount) {
  Random random(1);
  const ModelJob job = create_uniform_job(random);
  partition::Rebalancer::Parameters parameters = job.get_rebalancer_parameters();
  for (const auto& hints : {choose_hints(job, SampleKind::kReal), {}}) {
    for (parameters.range_count = 1; parameters.range_count < 40; ++parameters.range_count) {
      const Outcome outcome = run_rebalancer(job, hints, parameters, /*index_stride=*/32, random);
      EXPECT_EQ(outcome.exact_round_count, 0) << parameters.range_count;
      EXPECT_LE(outcome.round_count, 6) << parameters.range_count;
    }
  }
}

TEST(RebalancerTest, NeedsOnlyKeyIndexesWhereverTheEdgesOfALargeValueAre) {
  for (uint64_t start = 100'000; start < 120'000; start += 400) {
    Random random(start);
    KeySequence input;
    while (input.get_size() < 800'000) {
      input.append_key(make_key(input.get_size()), input.get_size() == start ? 90'000 : 10);
    }
    const ModelJob job(std::move(input), 40, {4, {16 * kMiB, 1}});
    const Outcome outcome = run_rebalancer(job, choose_hints(job, SampleKind::kReal),
                                           job.get_rebalancer_parameters(), 32, random);
    EXPECT_EQ(outcome.exact_round_count, 0) << "start=" << start;
    check_divided_values(job.get_sorted_input(), outcome.boundaries);
  }
}

TEST(RebalancerTest, CountsExactlyIfKeyIndexesAreTooSparse) {
  Random random(1);
  const ModelJob job = create_uniform_job(random);
  EXPECT_EQ(run_rebalancer(job, {}, job.get_rebalancer_parameters(), /*index_stride=*/4096, random)
                .record_stride,
            1U);
}

TEST(RebalancerTest, RejectsAnswersThatDoNotFitTheQuery) {
  Random random(1);
  const ModelJob job = create_uniform_job(random);
  partition::Rebalancer rebalancer(job.get_rebalancer_parameters(),
                                   choose_hints(job, SampleKind::kUseless));
  int sample_round_count = 0;
  while (!rebalancer.is_finished()) {
    const proto::TaskResult valid_answer = job.answer_query(rebalancer.get_query(), 0, 1);
    proto::TaskResult answer = valid_answer;
    answer.mutable_counts()->RemoveLast();
    EXPECT_FALSE(rebalancer.add_answer(answer)) << "too few counts";
    answer.add_counts(800'001);
    EXPECT_FALSE(rebalancer.add_answer(answer)) << "more records than the job has";
    answer.mutable_counts()->Set(answer.counts_size() - 1, UINT64_MAX);
    EXPECT_FALSE(rebalancer.add_answer(answer)) << "a count that would make a rank decrease";
    if (!valid_answer.samples().empty()) {
      ++sample_round_count;
      answer = valid_answer;
      answer.mutable_samples()->pop_back();
      EXPECT_FALSE(rebalancer.add_answer(answer)) << "a truncated sample";
      answer.clear_samples();
      EXPECT_FALSE(rebalancer.add_answer(answer)) << "no samples";
    }
    job.run_query_round(rebalancer, /*index_stride=*/1, random);
  }
  EXPECT_GT(sample_round_count, 0);
}

TEST(QueryEvaluatorTest, RefusesMalformedQueries) {
  const auto is_valid = [](const std::string& cuts, uint64_t record_stride, int stride_count) {
    proto::Query query;
    query.set_cuts(cuts);
    query.set_record_stride(record_stride);
    query.mutable_sample_strides()->Resize(stride_count, 1);
    return partition::QueryEvaluator::create(query, kKeySize).ok();
  };
  const std::string cut = partition::encode_cuts({{sort::Cut{encode_key(7)}}}, kKeySize);
  EXPECT_TRUE(is_valid(cut, 4, 2));
  EXPECT_FALSE(is_valid(cut, 3, 2));
  EXPECT_FALSE(is_valid(cut, 4, 1));
  EXPECT_FALSE(is_valid(cut.substr(0, cut.size() - 1), 4, 2));
  EXPECT_FALSE(
      is_valid(partition::encode_cuts({{sort::Cut{encode_key(7) + "x"}}}, kKeySize), 4, 2));
  EXPECT_FALSE(
      is_valid(cut + partition::encode_cuts({{sort::Cut{encode_key(6)}}}, kKeySize), 4, 3));
}

TEST(RebalancerTest, BalanceLimitIsBelow110PercentFrom10000RecordsPerRange) {
  EXPECT_EQ(partition::get_balance_limit(100'000, 10), 10'999);
  EXPECT_EQ(partition::get_balance_limit(4'000'000'000'000, 40), 109'999'999'999);
  EXPECT_EQ(partition::get_balance_limit(50'000, 10), 6000);
  EXPECT_EQ(partition::get_balance_limit(500, 10), 100);
  EXPECT_EQ(partition::get_balance_limit(19, 10), 2);
}

}  // namespace
}  // namespace rangesort::test_partitioning
