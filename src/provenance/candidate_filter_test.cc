#include "provenance/candidate_filter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "provenance/test_sources.h"

namespace rangesort::provenance {
namespace {

TEST(CandidateFilterTest, RejectsOnlyDifferentSources) {
  std::mt19937 random(1);
  const auto make_random_source = [&] {
    const uint64_t first_value = random() % 20 * 37;
    Records records = make_records(first_value, 1 + random() % (random() % 2 == 0 ? 3 : 300));
    if (random() % 3 == 0) std::ranges::shuffle(records, random);
    proto::SourceFile file = make_source(records, random() % 4);
    if (random() % 5 == 0) file = convert_to_legacy_source(file);
    if (random() % 50 == 0) file.clear_digest();
    return file;
  };
  std::map<Relation, size_t> counts;
  size_t rejected_count = 0;
  for (int round = 0; round < 10'000; ++round) {
    const std::vector files = {make_random_source(), make_random_source()};
    const proto::SourceFile source = make_random_source();
    const bool may_match = CandidateFilter(std::vector{&files[0], &files[1]}).may_match(source);
    const Relation relation =
        std::min(compare_sources(source, files[0]), compare_sources(source, files[1]));
    ASSERT_TRUE(may_match || relation == Relation::kDifferent) << round;
    ++counts[relation];
    rejected_count += may_match ? 0 : 1;
  }
  EXPECT_EQ(counts.size(), 3);
  EXPECT_GT(rejected_count, counts[Relation::kDifferent] / 2);
}

TEST(CandidateFilterTest, AcceptsEverySourceBesideTooManyFiles) {
  const proto::SourceFile file = make_source(make_records(0, 1000), 0);
  const proto::SourceFile source = make_source(make_records(1000, 1000), 1);
  EXPECT_FALSE(CandidateFilter(std::vector(10, &file)).may_match(source));
  EXPECT_TRUE(CandidateFilter(std::vector(10'000, &file)).may_match(source));
}

}  // namespace
}  // namespace rangesort::provenance
