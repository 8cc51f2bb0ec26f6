#include "output/range_writer.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "base/aligned_buffer.h"
#include "base/random_id.h"
#include "base/zstd_limits.h"
#include "output/block_checksums.h"
#include "sort/test_records.h"

namespace rangesort::output {
namespace {

class RangeWriterTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  // Returns the stored file of `segments`. Without `extra_bound_bytes`, their sizes are exact.
  Result<std::string> write_file(proto::Compression compression, uint32_t record_size,
                                 const std::vector<std::string>& segments,
                                 std::optional<int64_t> extra_bound_bytes) {
    RS_ASSIGN_OR_RETURN(const auto writer,
                        RangeWriter::create(*storage::get_storage(path_).value(),
                                            {path_, compression, record_size}, buffer_.get_span()));
    std::vector<std::byte> part_buffer(70'001);
    for (const std::string& content : segments) {
      const storage::FileSegment segment = {
          content.size() + extra_bound_bytes.value_or(0),
          [&](uint64_t offset_bytes, std::span<std::byte> space) {
            return content.copy(reinterpret_cast<char*>(space.data()),
                                space.size() / record_size * record_size, offset_bytes);
          },
          {},
          &content == &segments.back()};
      RS_RETURN_IF_ERROR(extra_bound_bytes ? writer->append_bounded_records(segment, part_buffer)
                                           : writer->append_records(segment, {}));
    }
    RS_RETURN_IF_ERROR(writer->finish());
    EXPECT_EQ(writer->get_stored_bytes(), std::filesystem::file_size(path_));
    stored_checksum_ = writer->get_stored_checksum(/*block_digest=*/0);
    std::ifstream file(path_, std::ios::binary);
    return std::string(std::istreambuf_iterator<char>(file), {});
  }

  std::optional<uint64_t> stored_checksum_;  // Of the last file.
  const std::string path_ = std::filesystem::temp_directory_path() / generate_random_id();
  const AlignedBuffer buffer_ = AlignedBuffer::allocate(kMiB + kEncoderWorkspaceBytes).value();
};

TEST_F(RangeWriterTest, BoundedSegmentsGiveTheFileOfOneExactSegment) {
  test_records::Random random;
  for (const uint32_t record_size : {1, 100}) {
    const size_t block_count = get_block_record_count(record_size);
    for (const std::vector<size_t>& record_counts : std::vector<std::vector<size_t>>{
             {0}, {1}, {5, 0}, {block_count}, {block_count, 0}, {0, 2 * block_count + 1, 7}}) {
      std::vector<std::string> segments;
      std::string content;
      for (const size_t record_count : record_counts) {
        for (char& byte : segments.emplace_back(record_count * record_size, '\0')) {
          byte = static_cast<char>('a' + random() % 4);
        }
        content += segments.back();
      }
      EXPECT_TRUE(write_file(proto::COMPRESSION_NONE, record_size, segments, 0).value() == content);
      EXPECT_TRUE(write_file(proto::COMPRESSION_ZSTD, record_size, segments, 1000).value() ==
                  write_file(proto::COMPRESSION_ZSTD, record_size, {content}, {}).value())
          << "record_size=" << record_size << " size_bytes=" << content.size();
    }
  }
}

TEST_F(RangeWriterTest, OnlyFramesOfTheEncoderGetAStoredChecksum) {
  std::string content(3'000'000, 'a');
  const std::string stored = write_file(proto::COMPRESSION_ZSTD, 100, {content}, {}).value();
  BlockHasher hasher(get_block_bytes(100));
  hasher.add_bytes(std::as_bytes(std::span(stored)));
  EXPECT_EQ(stored_checksum_, hasher.compute_digest());

  test_records::Random random;
  for (char& byte : content) byte = static_cast<char>(random());
  ASSERT_TRUE(write_file(proto::COMPRESSION_ZSTD, 100, {content}, {}).ok());
  EXPECT_EQ(stored_checksum_, std::nullopt);
}

TEST_F(RangeWriterTest, SegmentBeyondItsBoundFailsAndLeavesNoFile) {
  EXPECT_TRUE(absl::IsDataLoss(write_file(proto::COMPRESSION_NONE, 1, {"abc"}, -1).status()));
  EXPECT_FALSE(std::filesystem::exists(path_));
}

}  // namespace
}  // namespace rangesort::output
