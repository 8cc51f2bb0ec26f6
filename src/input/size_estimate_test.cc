#include "input/size_estimate.h"

#include <gtest/gtest.h>

#include "compression/test_streams.h"
#include "input/test_files.h"

namespace rangesort::input {
namespace {

using compression::compress_gzip;
using compression::compress_seekable;
using compression::compress_zstd;

class SizeEstimateTest : public testing::Test {
 protected:
  void add_file(const std::string& extension, const std::string& bytes) {
    files_.push_back(directory_.write_file(std::to_string(files_.size()) + extension, bytes));
  }

  void estimate_file_sizes() {
    proto::JobRequest request;
    request.set_record_size(kTestRecordSize);
    ASSERT_EQ(estimate_sizes(request, files_), Status());
  }

  TestFiles directory_;
  std::vector<proto::InputFile> files_;
};

TEST_F(SizeEstimateTest, AppliesTheRatioOfEachFormatAndToleratesBadFiles) {
  const std::string gzip = compress_gzip(make_test_records(30'000, 60));
  const std::string zstd = compress_zstd(make_test_records(30'000, 10));
  add_file(".gz", "not gzip data");
  add_file(".zst", zstd);
  std::filesystem::remove(files_.back().url());
  for (size_t count = 0; count < 12; ++count) {
    add_file(".gz", gzip);
    add_file(".zst", zstd);
  }
  estimate_file_sizes();
  for (const proto::InputFile& file : std::span(files_).subspan(1)) {
    EXPECT_NEAR(file.size_bytes(), 3'000'000, 60'000) << file.url();
    EXPECT_EQ(file.size_bytes() % kTestRecordSize, 0U);
    EXPECT_TRUE(file.is_size_estimated());
    EXPECT_EQ(file.frame_count(), 0U);
  }
}

TEST_F(SizeEstimateTest, TakesSizesAndFrameCountsFromWholeSeekTables) {
  const std::string records = make_test_records(15'000, 100) + make_test_records(15'000, 0);
  for (size_t count = 0; count < 20; ++count) add_file(".zst", compress_seekable(records, 100'000));
  add_file(".zst", compress_seekable(records, 100'000) + compress_seekable(records, 100'000));
  estimate_file_sizes();
  for (const proto::InputFile& file : std::span(files_).first(20)) {
    EXPECT_EQ(file.size_bytes(), records.size());
    EXPECT_EQ(file.frame_count(), 30U);
  }
  EXPECT_EQ(files_.back().frame_count(), 0U);
}

TEST_F(SizeEstimateTest, LooksForNoSeekTableIfTheLargestFilesHaveNone) {
  add_file(".zst", compress_seekable(make_test_records(500), 10'000));
  for (size_t count = 0; count < 16; ++count)
    add_file(".zst", compress_zstd(make_test_records(1000)));
  estimate_file_sizes();
  EXPECT_EQ(files_.front().frame_count(), 0U);
}

TEST_F(SizeEstimateTest, ReadsNoRangeFile) {
  proto::InputFile& range = files_.emplace_back();
  range.set_url("/absent/part-0.zst");
  range.set_sorted_output_url("/absent");
  range.set_compression(proto::COMPRESSION_ZSTD);
  range.set_compressed_bytes(100'000);
  range.set_size_bytes(1'000'000);
  estimate_file_sizes();
  EXPECT_EQ(range.size_bytes(), 1'000'000U);
  EXPECT_EQ(range.frame_count(), 4U);
}

}  // namespace
}  // namespace rangesort::input
