#include "output/source_column.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/aligned_buffer.h"
#include "base/random_id.h"
#include "base/sizes.h"

namespace rangesort::output {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kRecordCount = 3 * kSourceBlockRecordCount + 101;

// The parameter is the source count.
class SourceColumnTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    fs::create_directories(directory_);
    std::mt19937 random(1);
    for (uint32_t& index : indexes_) index = random() % GetParam();
    indexes_.back() = GetParam() - 1;
    column_.set_url(directory_ / "sources");
    column_.set_source_count(GetParam());
    column_.set_seed(7);
    const AlignedBuffer buffer = AlignedBuffer::allocate(512 * kKiB).value();
    SourceColumnWriter writer =
        SourceColumnWriter::create(*storage::get_storage(column_.url()).value(), column_,
                                   buffer.get_span())
            .value();
    // The second call repeats 1,000 indexes, as the retry of a segment does.
    ASSERT_TRUE(writer.add_indexes(0, std::span(indexes_).first(5000)).ok());
    ASSERT_TRUE(writer.add_indexes(4000, std::span(indexes_).subspan(4000)).ok());
    column_ = writer.finish().value();
    column_.clear_version();
  }

  void TearDown() override { fs::remove_all(directory_); }

  // The buffer holds one and a half blocks.
  Status verify_column() const {
    std::vector<std::byte> buffer(get_source_column_bytes(kSourceBlockRecordCount, GetParam()) * 3 /
                                  2);
    return verify_source_column(column_, buffer);
  }

  void expect_data_loss() const {
    std::vector<uint32_t> indexes(kRecordCount);
    EXPECT_TRUE(absl::IsDataLoss(read_source_indexes(column_, 0, indexes)));
    EXPECT_TRUE(absl::IsDataLoss(verify_column()));
  }

  void flip_bit(uint64_t offset_bytes) const {
    std::fstream file(column_.url(), std::ios::in | std::ios::out | std::ios::binary);
    const int value = file.seekg(static_cast<std::streamoff>(offset_bytes)).get();
    file.seekp(static_cast<std::streamoff>(offset_bytes)).put(static_cast<char>(value ^ 1));
  }

  const fs::path directory_ = fs::canonical(testing::TempDir()) / generate_random_id();
  std::vector<uint32_t> indexes_ = std::vector<uint32_t>(kRecordCount);
  proto::SourceColumnFile column_;
};

TEST_P(SourceColumnTest, ReturnsTheIndexesFromAnyRecord) {
  EXPECT_EQ(fs::file_size(column_.url()), get_source_column_bytes(kRecordCount, GetParam()));
  EXPECT_TRUE(verify_column().ok());
  for (const uint64_t first_index : {0, 1, 4095, 4096, 12'300}) {
    std::vector<uint32_t> indexes(kRecordCount - first_index);
    ASSERT_TRUE(read_source_indexes(column_, first_index, indexes).ok());
    EXPECT_TRUE(std::ranges::equal(indexes, std::span(indexes_).subspan(first_index)));
  }
}

TEST_P(SourceColumnTest, DetectsAFlippedBitInEachBlock) {
  const uint64_t size_bytes = fs::file_size(column_.url());
  for (const uint64_t offset_bytes : {0UL, size_bytes / 2, size_bytes * 3 / 4, size_bytes - 1}) {
    flip_bit(offset_bytes);
    expect_data_loss();
    flip_bit(offset_bytes);
  }
}

TEST_P(SourceColumnTest, DetectsTheFileOfAnotherRange) {
  column_.set_seed(8);
  expect_data_loss();
}

TEST_P(SourceColumnTest, DetectsAnotherSizeAndAnAbsentFile) {
  fs::resize_file(column_.url(), fs::file_size(column_.url()) + 1);
  EXPECT_FALSE(verify_column().ok());
  fs::remove(column_.url());
  expect_data_loss();
}

INSTANTIATE_TEST_SUITE_P(SourceCounts, SourceColumnTest,
                         testing::Values(2, 3, 256, 257, 50'000, 1'000'000));

}  // namespace
}  // namespace rangesort::output
