#include "base/page_cache.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/file_io.h"
#include "base/sizes.h"

namespace rangesort {
namespace {

class ReadWithoutCachingTest : public testing::Test {
 protected:
  void SetUp() override {
    std::mt19937 random(1);
    std::ranges::generate(content_, [&] { return static_cast<std::byte>(random() | 1); });
    ASSERT_TRUE(write_fully(file_.get(), content_, 0, "file").ok());
    ASSERT_EQ(::fsync(file_.get()), 0);
  }

  Status read_evicted_range(std::span<std::byte> buffer, uint64_t offset) const {
    EXPECT_EQ(::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
    return read_without_caching(file_.get(), buffer, offset, "file");
  }

  std::vector<std::byte> content_ = std::vector<std::byte>(kMiB + 10'001);
  const FileDescriptor file_ = open_file(testing::TempDir(), O_RDWR | O_TMPFILE).value();
};

TEST_F(ReadWithoutCachingTest, FillsExactlyTheBufferAtAnyAlignment) {
  for (const size_t offset : {0, 1, 4095, 4096, 5000}) {
    for (const size_t buffer_offset : {0, 1, 904, 4095}) {
      for (const size_t size_bytes : {kMiB - 1, kMiB, kMiB + 1, content_.size() - offset}) {
        const AlignedBuffer memory = AlignedBuffer::allocate(kMiB + 32 * kKiB).value();
        ASSERT_TRUE(
            read_evicted_range(memory.get_span().subspan(buffer_offset, size_bytes), offset).ok());
        std::vector<std::byte> expected(memory.size());
        std::copy_n(&content_[offset], size_bytes, &expected[buffer_offset]);
        EXPECT_TRUE(std::ranges::equal(memory.get_span(), expected))
            << "offset=" << offset << " buffer_offset=" << buffer_offset
            << " size_bytes=" << size_bytes;
      }
    }
  }
}

TEST_F(ReadWithoutCachingTest, ReportsEndOfFile) {
  std::vector<std::byte> buffer(2 * kMiB);
  EXPECT_EQ(read_evicted_range(buffer, 100).code(), StatusCode::kDataLoss);
}

TEST(ReadWithoutCachingOnTmpfsTest, ReportsEachPartOnceItIsFilled) {
  constexpr size_t kOffset = 7;
  const FileDescriptor file = open_file("/dev/shm", O_RDWR | O_TMPFILE).value();
  std::vector<std::byte> content(2 * kMiB + 100);
  for (size_t index = 0; index < content.size(); ++index)
    content[index] = std::byte(1 + index % 251);
  ASSERT_TRUE(write_fully(file.get(), content, kOffset, "file").ok());
  std::vector<std::byte> buffer(content.size());
  size_t call_count = 0;
  const auto check_part = [&](size_t filled_bytes) {
    ++call_count;
    EXPECT_EQ(std::ranges::mismatch(buffer, content).in1 - buffer.begin(), filled_bytes);
  };
  ASSERT_TRUE(read_without_caching(file.get(), buffer, kOffset, "file", check_part).ok());
  EXPECT_GT(call_count, 1);
  EXPECT_TRUE(buffer == content);
}

}  // namespace
}  // namespace rangesort
