#include "provenance/window_samples.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include <algorithm>
#include <random>

#include "provenance/float_code.h"
#include "provenance/source_matching.h"
#include "provenance/test_sources.h"

namespace rangesort::provenance {
namespace {

constexpr uint64_t kTerabyte = 1'000'000'000'000;
constexpr size_t kLargeRecordCount = 1 << 21;  // 512 windows of 4,096 records.

Relation match_pair(const proto::SourceFile& first, const proto::SourceFile& second) {
  return match_sources(std::vector<Source>{{&first, 0}, {&second, 1}})[1].relation;
}

std::vector<std::string> make_lines(uint64_t first_value, size_t count, std::string_view line_end) {
  std::vector<std::string> lines;
  for (const uint64_t value : make_records(first_value, count)) {
    lines.push_back(fmt::format("{:>{}}{}", value, 8 + value % 40, line_end));
  }
  return lines;
}

proto::SourceFile make_text_source(std::span<const std::string> lines, size_t part_line_count,
                                   const proto::SampleRates& rates) {
  proto::SourceFile file;
  file.set_url(fmt::format("/in/{}.txt", lines.size()));
  for (size_t first = 0; first < lines.size(); first += part_line_count) {
    TextDigester digester(/*starts_file=*/first == 0, rates);
    for (const std::string& line :
         lines.subspan(first, std::min(part_line_count, lines.size() - first))) {
      digester.add_record(line, file.size_bytes());
      file.set_size_bytes(file.size_bytes() + line.size());
    }
    if (first == 0) {
      *file.mutable_digest() = digester.take_digest();
    } else {
      append_digest(*file.mutable_digest(), digester.take_digest());
    }
  }
  finish_digest(*file.mutable_digest());
  return file;
}

TEST(WindowSamplesTest, EachWindowHasTheSmallestHashOfItsPairs) {
  const Records records = make_records(0, 600'000);
  const proto::WindowSamples windows = make_source(records, 0).digest().windows();
  ASSERT_EQ(windows.size_bits(), 14);
  std::vector<uint32_t> expected_hashes(293, UINT32_MAX);
  for (size_t index = 1; index < records.size(); ++index) {
    const uint64_t hash = XXH3_64bits(&records[index], 8) ^ XXH3_64bits(&records[index - 1], 8)
                                                                << 32;
    uint32_t& expected_hash = expected_hashes[index * 8 >> 14];
    expected_hash = std::min(expected_hash, encode_float(hash, 26));
  }
  EXPECT_THAT(windows.hashes(), testing::ElementsAreArray(expected_hashes));
}

TEST(WindowSamplesTest, AreIndependentOfTheDivisionIntoExtents) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    proto::SampleRates rates;
    rates.set_base_window_count(1 + random() % 20);
    rates.set_target_window_bytes(round % 2 == 0 ? 0 : 4096 << random() % 4);
    const Records records = make_records(random(), 1 + random() % 20'000);
    proto::ContentDigest total;
    for (size_t index = 0; index < records.size();) {
      const size_t count =
          std::min<size_t>(1 + random() % (1 << random() % 13), records.size() - index);
      proto::ContentDigest digest;
      set_sample_rates(digest, rates);
      add_to_digest(digest, std::as_bytes(std::span(records).subspan(index, count)), 8, index);
      index == 0 ? total.Swap(&digest) : append_digest(total, digest);
      index += count;
    }
    finish_digest(total);
    ASSERT_EQ(total.windows().DebugString(),
              make_source(records, 0, rates).digest().windows().DebugString());
    const auto lines = make_lines(random(), 1 + random() % 4000, "\n");
    ASSERT_EQ(make_text_source(lines, 1 + random() % 300, rates).digest().windows().DebugString(),
              make_text_source(lines, lines.size(), rates).digest().windows().DebugString());
  }
}

TEST(WindowSamplesTest, FindASmallDepotsHourInItsDayInALargeJob) {
  const proto::SampleRates rates = compute_sample_rates(40 * kTerabyte, 100, 50'000);
  EXPECT_EQ(rates.target_window_bytes(), 2 << 20);
  const Records records = make_records(0, kLargeRecordCount + 1);  // The fewest windows.
  const proto::SourceFile day = make_source(records, 0, rates);
  ASSERT_EQ(day.digest().windows().hashes_size(), 257);
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    const size_t count = records.size() / 32 + random() % (records.size() / 8);
    const proto::SourceFile hour =
        make_source(make_records(random() % (records.size() - count), count), 1, rates);
    ASSERT_EQ(match_pair(day, hour), Relation::kOverlapping) << "round=" << round;
    ASSERT_EQ(match_pair(hour, day), Relation::kOverlapping) << "round=" << round;
  }
}

TEST(WindowSamplesTest, FindTextWithOtherLineEnds) {
  const proto::SampleRates rates = compute_sample_rates(40 * kTerabyte, 100, 50'000);
  EXPECT_EQ(match_pair(make_text_source(make_lines(0, 300'000, "\n"), 7000, rates),
                       make_text_source(make_lines(123'456, 10'000, "\r\n"), 7000, rates)),
            Relation::kOverlapping);
}

TEST(WindowSamplesTest, BlockOfUnderHalfOfAFileIsNoEmbeddedCopy) {
  const proto::SourceFile large = make_source(make_records(0, kLargeRecordCount), 0);
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    const size_t count = 4000 + random() % 40'000;
    const size_t first_count = random() % count;
    const Records records =
        join_records({make_records(2 * kLargeRecordCount, first_count),
                      make_records(random() % (kLargeRecordCount - count), count),
                      make_records(3 * kLargeRecordCount, count + 1 - first_count)});
    ASSERT_FALSE(has_embedded_copy(large, make_source(records, 1))) << "round=" << round;
  }
}

TEST(WindowSamplesTest, SharedBlockIsAnOverlapUnlessBothFilesStartOrEndWithIt) {
  std::mt19937 random(1);
  const auto draw_records = [&](size_t min_count, size_t max_count) {
    return make_records(uint64_t{random()} << 32, min_count + random() % (max_count - min_count));
  };
  for (int round = 0; round < 20; ++round) {
    SCOPED_TRACE(round);
    const Records block = draw_records(30'000, 40'000);
    const auto match_layouts = [&](std::string_view first_layout, std::string_view second_layout) {
      std::vector<proto::SourceFile> files;
      for (const std::string_view layout : {first_layout, second_layout}) {
        std::vector<Records> parts;
        for (const char part : layout) {
          parts.push_back(part == 'B'   ? block
                          : part == 's' ? draw_records(1, 200)
                                        : draw_records(60'000, 100'000));
        }
        files.push_back(make_source(join_records(parts), files.size()));
      }
      return match_pair(files[0], files[1]);
    };
    // B is the block. The others are a short and a long run of a file's own records.
    EXPECT_EQ(match_layouts("lB", "Bl"), Relation::kOverlapping);
    EXPECT_EQ(match_layouts("lBl", "lBl"), Relation::kOverlapping);
    EXPECT_EQ(match_layouts("Bl", "lBl"), Relation::kOverlapping);
    EXPECT_EQ(match_layouts("sBll", "sBll"), Relation::kDifferent);
    EXPECT_EQ(match_layouts("llBs", "llBs"), Relation::kDifferent);
  }
}

TEST(WindowSamplesTest, AcceptRecordsFromASmallSetOfValues) {
  std::mt19937 random(1);
  for (const uint64_t value_count : {1, 2, 20, 100, 300, 1000}) {
    Records records(kLargeRecordCount / 4);
    for (uint64_t& record : records) record = random() % value_count;
    const proto::SourceFile large = make_source(records, 0);
    for (const size_t count : {2000, 5000, 20'000, 100'000}) {
      records.resize(count);
      for (uint64_t& record : records) record = random() % value_count;
      EXPECT_EQ(match_pair(large, make_source(records, 1)), Relation::kDifferent) << value_count;
    }
  }
}

TEST(WindowSamplesTest, JobOfManyFilesHasFewerWindowsForEach) {
  const proto::SampleRates rates = compute_sample_rates(40 * kTerabyte, 100, 1'400'000);
  const int count =
      make_source(make_records(0, kLargeRecordCount), 0, rates).digest().windows().hashes_size();
  EXPECT_GT(count, 0);
  EXPECT_LE(count, (1 << 25) / 1'400'000);
}

}  // namespace
}  // namespace rangesort::provenance
