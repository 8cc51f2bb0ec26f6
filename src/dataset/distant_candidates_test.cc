#include "dataset/distant_candidates.h"

#include <gtest/gtest.h>

#include "provenance/test_sources.h"

namespace rangesort::dataset {
namespace {

using provenance::join_records;
using provenance::make_records;
using provenance::Records;

size_t count_candidates(const std::vector<Records>& sources, const std::vector<Records>& files) {
  DistantCandidates candidates;
  for (const proto::SourceFile& file : provenance::make_sources(files)) {
    candidates.add_file(file.digest());
  }
  std::vector<provenance::EndChecksums> rows;
  for (const proto::SourceFile& source : provenance::make_sources(sources)) {
    rows.push_back(provenance::compute_end_checksums(source.digest()));
  }
  candidates.add_table("table", rows);
  return candidates.list_keys().size();
}

TEST(DistantCandidatesTest, SelectsTheOriginalsOfCopiesAndNoOtherSources) {
  constexpr uint64_t kFileCount = 1000;
  std::vector<Records> sources;
  std::vector<Records> copies;
  std::vector<Records> unrelated_files;
  std::vector<Records> sources_with_block;
  const Records block = make_records(9'000'000, 1000);
  for (uint64_t first = 0; first < 1000 * kFileCount; first += 1000) {
    sources.push_back(make_records(first, 1000));
    copies.push_back(
        join_records({make_records(1'000'000 + first, 500), make_records(first + 20, 960),
                      make_records(2'000'000 + first, 500)}));
    unrelated_files.push_back(make_records(3'000'000 + first, 1000));
    sources_with_block.push_back(
        join_records({make_records(first, 100), block, make_records(first + 100, 100)}));
  }
  EXPECT_GE(count_candidates(sources, copies), kFileCount * 99 / 100);
  EXPECT_EQ(count_candidates(sources, unrelated_files), 0);
  EXPECT_EQ(count_candidates(sources_with_block,
                             {join_records({unrelated_files[0], block, unrelated_files[1]})}),
            0);
}

}  // namespace
}  // namespace rangesort::dataset
