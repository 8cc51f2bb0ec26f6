#include "sort/duplicate_files.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "sort/extent_digester.h"

namespace rangesort::sort {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using Records = std::vector<uint64_t>;

constexpr uint32_t kRecordSize = sizeof(uint64_t);

Records make_records(uint64_t first_value, size_t record_count) {
  Records records(record_count);
  std::iota(records.begin(), records.end(), first_value);
  return records;
}

std::vector<proto::SourceFile> make_files(const std::vector<Records>& contents) {
  std::vector<proto::SourceFile> files;
  for (const Records& records : contents) {
    proto::SourceFile& file = files.emplace_back();
    file.set_url(fmt::format("/in/{}.dat", files.size() - 1));
    file.set_size_bytes(records.size() * kRecordSize);
    add_to_digest(*file.mutable_digest(), std::as_bytes(std::span(records)), kRecordSize, 0);
  }
  return files;
}

std::vector<SourceMatch> match_files(const std::vector<proto::SourceFile>& files) {
  std::vector<Source> sources;
  sources.reserve(files.size());
  for (const auto& file : files) sources.push_back({&file, static_cast<uint32_t>(sources.size())});
  return match_sources(sources, kRecordSize);
}

Relation relate_contents(const Records& left, const Records& right) {
  const Relation relation = match_files(make_files({left, right}))[1].relation;
  EXPECT_EQ(match_files(make_files({right, left}))[1].relation, relation);
  return relation;
}

Result<std::vector<uint32_t>> apply_policy(proto::DuplicatePolicy policy,
                                           const std::vector<Records>& contents,
                                           const std::vector<Records>& inherited_contents = {}) {
  proto::JobRequest request;
  request.set_record_size(kRecordSize);
  request.mutable_input_options()->set_duplicate_files(policy);
  proto::Provenance provenance;
  for (const auto& file : make_files(inherited_contents))
    *provenance.add_inherited_sources() = file;
  return find_duplicate_files(make_files(contents), provenance, request);
}

TEST(DuplicateFilesTest, FindsEqualGrownCutAndCorrectedCopies) {
  const Records records = make_records(0, 100);
  EXPECT_EQ(relate_contents(records, {records.rbegin(), records.rend()}), Relation::kEqual);
  for (const size_t record_count : {2, 3, 15, 16, 99, 101}) {
    EXPECT_EQ(relate_contents(records, make_records(0, record_count)), Relation::kOverlapping);
  }
  EXPECT_EQ(relate_contents(records, make_records(7, 93)), Relation::kOverlapping);
  Records corrected = records;
  corrected.back() += 1000;  // Only the heads match.
  for (size_t index = 0; index < 8; ++index) corrected[index] += 1000;
  EXPECT_EQ(relate_contents(records, corrected), Relation::kOverlapping);
  corrected[8] += 1000;
  EXPECT_EQ(relate_contents(records, corrected), Relation::kDifferent);
}

TEST(DuplicateFilesTest, HeaderTrailerAndFillerMatchNothing) {
  EXPECT_EQ(relate_contents({0}, {0, 1}), Relation::kDifferent);
  EXPECT_EQ(relate_contents({0}, {0, 1, 2}), Relation::kDifferent);
  EXPECT_EQ(relate_contents({0, 9}, {0, 1, 9}), Relation::kDifferent);
  EXPECT_EQ(relate_contents({0, 1, 9}, {0, 2, 9}), Relation::kDifferent);
  EXPECT_EQ(relate_contents(Records(20), Records(30)), Relation::kDifferent);
  EXPECT_EQ(relate_contents({}, {}), Relation::kDifferent);
}

TEST(DuplicateFilesTest, FilesThatStartWithFillerAreComparedAfterIt) {
  const auto prepend_filler = [](size_t filler_count, Records records) {
    records.insert(records.begin(), filler_count, 0);
    return records;
  };
  for (const size_t filler_count : {10, 16, 100, 1024}) {
    const Records records = prepend_filler(filler_count, make_records(1, 2000));
    EXPECT_EQ(relate_contents(records, prepend_filler(filler_count, make_records(1, 3000))),
              Relation::kOverlapping);
    EXPECT_EQ(relate_contents(records, prepend_filler(filler_count, make_records(5000, 3000))),
              Relation::kDifferent);
  }
  // A constant record follows the filler.
  Records other = prepend_filler(16, make_records(5000, 100));
  other[16] = 1;
  EXPECT_EQ(relate_contents(prepend_filler(16, make_records(1, 100)), other), Relation::kDifferent);
}

TEST(DuplicateFilesTest, FindsCopiesThatGrewOrWereCutAtTheirStart) {
  for (const size_t record_count : {16, 17, 50}) {
    EXPECT_EQ(relate_contents(make_records(0, 100), make_records(100 - record_count, record_count)),
              Relation::kOverlapping);
  }
  const auto append_trailer = [](Records records, const Records& trailer) {
    records.insert(records.end(), trailer.begin(), trailer.end());
    return records;
  };
  Records padded_trailer = make_records(900, 7);
  padded_trailer.resize(40);
  std::ranges::reverse(padded_trailer);
  for (const Records& trailer : {make_records(900, 15), Records(40), padded_trailer}) {
    EXPECT_EQ(relate_contents(append_trailer(make_records(1, 50), trailer),
                              append_trailer(make_records(100, 50), trailer)),
              Relation::kDifferent);
  }
}

TEST(DuplicateFilesTest, FileWithoutHeadHashesIsUndecidedAtAnEqualFirstRecord) {
  std::vector<proto::SourceFile> files = make_files({{0, 1, 2}, {0, 3, 4}, {5, 1, 7}});
  files[0].mutable_digest()->clear_head_hashes();
  EXPECT_EQ(match_files(files)[1].relation, Relation::kUndecided);
  EXPECT_EQ(match_files(files)[2].relation, Relation::kDifferent);
}

TEST(DuplicateFilesTest, IndexAgreesWithAComparisonOfAllPairs) {
  const auto is_related = [](const Records& left, const Records& right) {
    const auto get_head = [](const Records& records) {
      return std::span(records).first(std::min<size_t>(records.size(), 16)).subspan(1);
    };
    const std::set<uint64_t> values(get_head(left).begin(), get_head(left).end());
    const size_t shared_count = std::ranges::count_if(
        values, [&](uint64_t value) { return std::ranges::count(get_head(right), value) > 0; });
    return 2 * shared_count > std::min(get_head(left).size(), get_head(right).size());
  };
  std::mt19937 random(1);
  size_t related_count = 0;
  for (int round = 0; round < 200; ++round) {
    std::vector<Records> contents(20);
    for (Records& records : contents) {
      records.resize(3 + random() % 20);
      for (uint64_t& value : records) value = random() % (20 + round);
    }
    const std::vector<SourceMatch> matches = match_files(make_files(contents));
    for (size_t index = 0; index < contents.size(); ++index) {
      const bool expects_match = std::ranges::any_of(
          std::span(contents).first(index),
          [&](const Records& earlier) { return is_related(earlier, contents[index]); });
      ASSERT_EQ(matches[index].relation != Relation::kDifferent, expects_match) << round;
      related_count += expects_match ? 1 : 0;
    }
  }
  EXPECT_GT(related_count, 100);
}

TEST(DuplicateFilesTest, ManyFilesMayShareAHeaderOfSeveralRecords) {
  std::vector<Records> contents;
  for (uint64_t index = 1; index <= 20'000; ++index) {
    Records& records = contents.emplace_back(make_records(index * 100, 20));
    std::iota(records.begin(), records.begin() + 7, 0);
  }
  EXPECT_TRUE(apply_policy(proto::DUPLICATES_REFUSE, contents).ok());
}

TEST(DuplicateFilesTest, PolicyDecidesOnEqualAndOverlappingFiles) {
  const Records first = make_records(0, 20);
  const Records second = make_records(100, 20);
  const Status refusal = apply_policy(proto::DUPLICATES_REFUSE, {first, second, first}).status();
  EXPECT_THAT(get_message(refusal), AllOf(HasSubstr("/in/0.dat"), HasSubstr("/in/2.dat")));
  EXPECT_EQ(get_attached_path(refusal), "/in/2.dat");
  EXPECT_THAT(apply_policy(proto::DUPLICATES_SKIP, {first, first, second, first}).value(),
              ElementsAre(1, 3));
  EXPECT_THAT(apply_policy(proto::DUPLICATES_SKIP, {first, second}, {second, second}).value(),
              ElementsAre(1));
  EXPECT_FALSE(apply_policy(proto::DUPLICATES_SKIP, {first, make_records(0, 21)}).ok());
  EXPECT_THAT(apply_policy(proto::DUPLICATES_KEEP, {first, first}).value(), ElementsAre());
}

}  // namespace
}  // namespace rangesort::sort
