#include "provenance/overlap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "provenance/source_matching.h"
#include "provenance/test_sources.h"

namespace rangesort::provenance {
namespace {

using enum Relation;

// Also requires that the index finds the same relation, in either order.
Relation compare_both_ways(const proto::SourceFile& left, const proto::SourceFile& right) {
  const Relation relation = compare_sources(left, right);
  EXPECT_EQ(match_sources(std::vector<Source>{{&left, 0}, {&right, 1}})[1].relation, relation);
  EXPECT_EQ(match_sources(std::vector<Source>{{&right, 0}, {&left, 1}})[1].relation, relation);
  return relation;
}

Records correct_records(Records records, size_t interval) {
  for (size_t index = 1; index < records.size(); index += interval) records[index] += 1'000'000;
  return records;
}

Records reverse_records(const Records& records) { return {records.rbegin(), records.rend()}; }

TEST(OverlapTest, FindsCopiesAndAcceptsSharedMinorities) {
  struct TestCase {
    std::string_view name;
    Records left;
    Records right;
    Relation expected_relation;
    Relation expected_legacy_relation;  // If release 1.3 recorded either.
  };
  const Records records = make_records(0, 1000);
  const Records other = make_records(10'000, 1000);
  const Records large = make_records(100'000, 100'000);
  const Records header = make_records(5000, 15);
  const Records block = make_records(6000, 100);
  const Records filler(5000, 7000);
  const Records short_filler(100, 7000);
  const auto& join = join_records;
  const TestCase test_cases[] = {
      {"reordered", records, reverse_records(records), kEqual, kEqual},
      {"grown by one", records, make_records(0, 1001), kOverlapping, kOverlapping},
      {"grown 100 times", records, join({records, large}), kOverlapping, kOverlapping},
      {"cut to 2", records, make_records(0, 2), kOverlapping, kOverlapping},
      {"cut to 3", records, make_records(0, 3), kOverlapping, kOverlapping},
      {"cut to 15", records, make_records(0, 15), kOverlapping, kOverlapping},
      {"cut to 16", records, make_records(0, 16), kOverlapping, kOverlapping},
      {"cut to 23", records, make_records(0, 23), kOverlapping, kOverlapping},
      {"cut at both ends", records, make_records(2, 28), kOverlapping, kOverlapping},
      {"cut after 7", records, make_records(7, 30), kOverlapping, kOverlapping},
      {"cut to its last 16", records, make_records(984, 16), kOverlapping, kOverlapping},
      {"grown at its start", records, join({large, records}), kOverlapping, kOverlapping},
      {"grown, with a new header", records, join({{9999}, records, large}), kOverlapping,
       kOverlapping},
      {"corrected and grown", records, join({correct_records(records, 20), large}), kOverlapping,
       kOverlapping},
      {"short and corrected", make_records(0, 10), correct_records(make_records(0, 10), 4),
       kOverlapping, kOverlapping},
      {"corrected and reordered", records, reverse_records(correct_records(records, 5)),
       kOverlapping, kDifferent},
      {"embedded", records, join({block, records, other}), kOverlapping, kDifferent},
      {"grown after filler", join({short_filler, records}), join({short_filler, records, large}),
       kOverlapping, kOverlapping},
      {"grown after long filler", join({filler, records}), join({filler, records, other}),
       kOverlapping, kDifferent},
      {"padded and grown", join({records, filler}), join({records, large}), kOverlapping,
       kOverlapping},
      {"unrelated", records, other, kDifferent, kDifferent},
      {"empty", {}, {}, kDifferent, kDifferent},
      {"one header record", {0}, {0, 1, 2}, kDifferent, kDifferent},
      {"header and trailer", {0, 9}, {0, 1, 9}, kDifferent, kDifferent},
      {"one record between them", {0, 1, 9}, {0, 2, 9}, kDifferent, kDifferent},
      {"only filler", Records(20), Records(30), kDifferent, kDifferent},
      {"common filler", join({short_filler, records}), join({short_filler, other}), kDifferent,
       kDifferent},
      {"common padding", join({records, filler}), join({other, filler}), kDifferent, kDifferent},
      {"short trailer", join({block, header}), join({other, header}), kDifferent, kDifferent},
      {"long header", join({header, block}), join({header, large}), kDifferent, kOverlapping},
      {"header and filler", join({header, filler, records}), join({header, filler, other}),
       kDifferent, kOverlapping},
      {"first block", join({block, records}), join({block, large}), kDifferent, kOverlapping},
      {"last block", join({records, block}), join({other, block}), kDifferent, kOverlapping},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const proto::SourceFile left = make_source(test_case.left, 0);
    const proto::SourceFile right = make_source(test_case.right, 1);
    EXPECT_EQ(compare_both_ways(left, right), test_case.expected_relation);
    const proto::SourceFile legacy_left = convert_to_legacy_source(left);
    const proto::SourceFile legacy_right = convert_to_legacy_source(right);
    EXPECT_EQ(compare_both_ways(legacy_left, right), test_case.expected_legacy_relation);
    EXPECT_EQ(compare_both_ways(left, legacy_right), test_case.expected_legacy_relation);
    EXPECT_EQ(compare_both_ways(legacy_left, legacy_right), test_case.expected_legacy_relation);
  }
}

TEST(OverlapTest, UnderOneNameAnyCommonStartIsGrowth) {
  EXPECT_EQ(compare_both_ways(make_source({0}, 0), make_source({0, 1, 2}, 0)), kOverlapping);
  EXPECT_EQ(compare_both_ways(make_source(Records(20), 0), make_source(Records(99), 0)),
            kOverlapping);
  EXPECT_EQ(compare_both_ways(make_source({0, 3}, 0), make_source({0, 1, 2}, 0)), kDifferent);
}

TEST(OverlapTest, RecordsFromASmallSetOfValuesAreNoCopies) {
  std::mt19937 random(1);
  for (const uint64_t value_count : {2, 12, 20, 256, 2000}) {
    std::vector<Records> contents(2, Records(20'000));
    for (Records& records : contents) {
      for (uint64_t& record : records) record = random() % value_count;
    }
    EXPECT_EQ(compare_both_ways(make_source(contents[0], 0), make_source(contents[1], 1)),
              kDifferent);
  }
}

TEST(OverlapTest, SourceOfRelease11OverlapsEveryFileWithItsFirstRecord) {
  proto::SourceFile legacy = convert_to_legacy_source(make_source({0, 1, 2}, 0));
  legacy.mutable_digest()->clear_head_hashes();
  EXPECT_EQ(compare_both_ways(legacy, make_source({2, 1, 0}, 1)), kEqual);
  EXPECT_EQ(compare_both_ways(legacy, make_source({0, 3, 4}, 1)), kOverlapping);
  EXPECT_EQ(compare_both_ways(legacy, make_source({5, 1, 7}, 1)), kDifferent);
}

TEST(OverlapTest, SourceOfRelease10IsEqualToItsVersion) {
  proto::SourceFile file = make_source({0, 1, 2}, 0);
  file.set_version("1700000000.000000000:12:1700000001.000000000");
  proto::SourceFile legacy = file;
  legacy.clear_digest();
  legacy.set_version("1700000000.000000000");
  EXPECT_EQ(compare_both_ways(legacy, file), kEqual);
  legacy.set_version("1700000002.000000000");
  EXPECT_EQ(compare_both_ways(legacy, file), kDifferent);
}

// Has the rows from `first_id` to before `end_id`, with quotes in those from `first_quoted_id` on.
proto::SourceFile make_csv_source(int first_id, int end_id, int first_quoted_id,
                                  int part_row_count = 1000) {
  proto::SourceFile file;
  file.set_url(fmt::format("/in/{}-{}-{}.csv", first_id, end_id, first_quoted_id));
  for (int first = first_id; first < end_id; first += part_row_count) {
    TextDigester digester(/*starts_file=*/first == first_id, make_sketch_rates(0.1),
                          /*has_quoted_fields=*/true);
    for (int id = first; id < std::min(end_id, first + part_row_count); ++id) {
      const std::string row = fmt::format("{0}P{1}{0},7\n", id < first_quoted_id ? "" : "\"", id);
      digester.add_record(row, file.size_bytes());
      file.set_size_bytes(file.size_bytes() + row.size());
    }
    if (first == first_id) {
      *file.mutable_digest() = digester.take_digest();
    } else {
      append_digest(*file.mutable_digest(), digester.take_digest());
    }
  }
  finish_digest(*file.mutable_digest());
  return file;
}

TEST(OverlapTest, UnquotedSketchIsIndependentOfQuotesAndParts) {
  const proto::SourceFile plain = make_csv_source(0, 3000, 3000);
  EXPECT_TRUE(plain.digest().unquoted_sketch().empty());
  for (const int first_quoted_id : {0, 1, 1500, 2999}) {
    for (const int part_row_count : {20, 1000, 3000}) {
      const proto::SourceFile file = make_csv_source(0, 3000, first_quoted_id, part_row_count);
      EXPECT_TRUE(std::ranges::equal(make_span(file.digest().unquoted_sketch()),
                                     get_base_sketch(plain.digest())))
          << "first_quoted_id=" << first_quoted_id << " part_row_count=" << part_row_count;
    }
  }
}

TEST(OverlapTest, FindsChangedCopyWithOtherQuoting) {
  struct TestCase {
    std::string_view name;
    int first_id;
    int end_id;
    Relation expected_relation;
  };
  const TestCase test_cases[] = {
      {"grown by one", 0, 3001, kOverlapping},  {"doubled", 0, 6000, kOverlapping},
      {"cut", 0, 2000, kOverlapping},           {"changed at both ends", 300, 3300, kOverlapping},
      {"shared tenth", 2700, 5700, kDifferent}, {"unrelated", 3000, 6000, kDifferent},
  };
  for (const auto& [name, first_id, end_id, expected_relation] : test_cases) {
    SCOPED_TRACE(name);
    EXPECT_EQ(
        compare_both_ways(make_csv_source(0, 3000, 0), make_csv_source(first_id, end_id, end_id)),
        expected_relation);
    EXPECT_EQ(
        compare_both_ways(make_csv_source(0, 3000, 3000), make_csv_source(first_id, end_id, 0)),
        expected_relation);
  }
}

TEST(OverlapTest, DISABLED_FindsUnquotedCopyOfSourceOfRelease20) {
  proto::SourceFile stored = make_csv_source(0, 3000, 0);
  stored.mutable_digest()->clear_unquoted_difference();
  stored.mutable_digest()->clear_unquoted_sketch();
  EXPECT_EQ(compare_sources(stored, make_csv_source(0, 3000, 3000)), kOverlapping) << "known bug";
}

TEST(OverlapTest, EqualChecksumsAloneDoNotMakeFilesEqual) {
  const proto::SourceFile file = make_source(make_records(0, 100), 0);
  proto::SourceFile other = make_source(make_records(100, 100), 1);
  other.mutable_digest()->set_checksum(file.digest().checksum());
  EXPECT_EQ(compare_both_ways(file, other), kDifferent);
}

}  // namespace
}  // namespace rangesort::provenance
