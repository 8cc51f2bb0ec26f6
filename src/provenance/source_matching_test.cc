#include "provenance/source_matching.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "provenance/test_sources.h"

namespace rangesort::provenance {
namespace {

// The files before `first_new_index` are one group. Each other file is its own.
std::vector<SourceMatch> match_files(const std::vector<proto::SourceFile>& files,
                                     uint32_t first_new_index = 0) {
  std::vector<Source> sources;
  sources.reserve(files.size());
  for (uint32_t index = 0; index < files.size(); ++index) {
    sources.push_back({&files[index], index < first_new_index ? 0 : index});
  }
  return match_sources(sources);
}

// Returns the earlier index by the later one.
std::map<size_t, size_t> list_matches(const std::vector<SourceMatch>& matches) {
  std::map<size_t, size_t> indexes;
  for (size_t index = 0; index < matches.size(); ++index) {
    if (matches[index].relation != Relation::kDifferent)
      indexes[index] = matches[index].earlier_index;
  }
  return indexes;
}

TEST(SourceMatchingTest, AgreesWithAComparisonOfAllPairs) {
  std::mt19937 random(1);
  std::map<Relation, size_t> counts;
  for (int round = 0; round < 300; ++round) {
    std::vector<proto::SourceFile> files;
    for (size_t index = 0; index < 20; ++index) {
      const uint64_t first_value = random() % 20 * 37;
      Records records = make_records(first_value, 1 + random() % (round + 1));
      if (random() % 3 == 0) std::ranges::shuffle(records, random);
      if (random() % 3 == 0) records.insert(records.begin(), random() % 40, 5000);
      files.push_back(make_source(records, random() % 40));
      if (random() % 5 == 0) files.back() = convert_to_legacy_source(files.back());
    }
    const std::vector<SourceMatch> matches = match_files(files, /*first_new_index=*/5);
    for (size_t index = 0; index < files.size(); ++index) {
      Relation expected_relation = Relation::kDifferent;
      for (size_t earlier_index = 0; index >= 5 && earlier_index < index; ++earlier_index) {
        if (matches[earlier_index].relation == Relation::kEqual) continue;
        expected_relation =
            std::min(expected_relation, compare_sources(files[earlier_index], files[index]));
      }
      ASSERT_EQ(matches[index].relation, expected_relation) << round << ", " << index;
      ++counts[expected_relation];
    }
  }
  EXPECT_EQ(counts.size(), 3);
}

TEST(SourceMatchingTest, FindsTheCopiesAmongFewFilesAfterALargeGroup) {
  std::vector<proto::SourceFile> files;
  files.reserve(203);
  for (uint64_t index = 0; index < 200; ++index) {
    files.push_back(make_source(make_records(1000 * index, 100), index));
  }
  files.push_back(make_source(make_records(7000, 130), 200));
  files.push_back(make_source(make_records(500'000, 100), 201));
  files.push_back(make_source(make_records(500'000, 130), 202));
  EXPECT_EQ(list_matches(match_files(files, /*first_new_index=*/200)),
            (std::map<size_t, size_t>{{200, 7}, {202, 201}}));
}

TEST(SourceMatchingTest, FindsTheCopiesBetweenTwoGroupsOfAnySize) {
  for (const auto& [earlier_count, later_count] :
       {std::pair<size_t, size_t>{10, 5000}, {5000, 10}, {3000, 3000}, {200, 300}}) {
    std::vector<Records> contents;
    for (uint64_t index = 0; index < earlier_count + later_count; ++index) {
      contents.push_back(make_records(1000 * index, 100));
    }
    contents[earlier_count + 1] = make_records(7000, 130);
    contents.back() = make_records(1000 * (earlier_count - 1), 130);
    // A copy within one group is no match.
    contents[earlier_count + 3] = make_records(1000 * (earlier_count + 2), 130);
    const std::vector<proto::SourceFile> files = make_sources(contents);
    std::vector<Source> sources;
    sources.reserve(files.size());
    for (const proto::SourceFile& file : files) {
      sources.push_back({&file, sources.size() < earlier_count ? 0U : 1U});
    }
    EXPECT_EQ(
        list_matches(match_sources(sources)),
        (std::map<size_t, size_t>{{earlier_count + 1, 7}, {files.size() - 1, earlier_count - 1}}));
  }
}

TEST(SourceMatchingTest, FindsOnlyTheCopiesAmongManyFilesWithOneHeaderAndFiller) {
  const Records start = join_records({make_records(0, 15), Records(20, 15)});
  std::vector<Records> contents;
  for (uint64_t index = 1; index <= 5000; ++index) {
    contents.push_back(join_records({start, make_records(index * 1000, 100)}));
  }
  contents.push_back(join_records({contents[3000], make_records(10'000'000, 10'000)}));
  contents.push_back(contents[4000]);
  EXPECT_EQ(list_matches(match_files(make_sources(contents))),
            (std::map<size_t, size_t>{{5000, 3000}, {5001, 4000}}));
}

TEST(SourceMatchingTest, SourceWithoutSamplesStandsForACommonFirstRecord) {
  std::vector<Records> contents;
  for (uint64_t index = 1; index <= 200; ++index) {
    contents.push_back(join_records({{0}, make_records(index * 1000, 100)}));
  }
  std::vector<proto::SourceFile> files = make_sources(contents);
  files[150] = convert_to_legacy_source(files[150]);
  files[150].mutable_digest()->clear_head_hashes();
  EXPECT_EQ(list_matches(match_files(files, 199)), (std::map<size_t, size_t>{{199, 150}}));
}

}  // namespace
}  // namespace rangesort::provenance
