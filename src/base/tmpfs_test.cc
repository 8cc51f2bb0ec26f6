#include "base/tmpfs.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/file_io.h"
#include "base/file_writer.h"
#include "base/page_cache.h"
#include "base/random_id.h"

namespace rangesort {
namespace {

TEST(TmpfsTest, WrittenFileKeepsNoPreallocatedSpace) {
  constexpr uint64_t kExpectedBytes = 2 * kHugePageBatchBytes + 3 * kMiB;
  const AlignedBuffer buffer = AlignedBuffer::allocate(4 * kMiB).value();
  for (const uint64_t size_bytes :
       {uint64_t{0}, uint64_t{100}, kHugePageBatchBytes + 1, kExpectedBytes}) {
    const std::string path = "/dev/shm/rangesort-test-" + generate_random_id();
    const absl::Cleanup delete_file = [&] { ::unlink(path.c_str()); };
    std::vector<std::byte> content(size_bytes);
    for (size_t index = 0; index < size_bytes; ++index) content[index] = std::byte(1 + index % 251);
    const auto writer =
        FileWriter::create_file(path, buffer.get_span(), {.expected_size_bytes = kExpectedBytes})
            .value();
    ASSERT_TRUE(writer->get_stream().append_copy(content).ok());
    ASSERT_TRUE(writer->close_file(/*make_durable=*/true).ok());

    const FileDescriptor file = open_file(path, O_RDONLY).value();
    ASSERT_TRUE(is_on_tmpfs(file.get()));
    struct stat attributes {};
    ASSERT_EQ(::fstat(file.get(), &attributes), 0);
    EXPECT_EQ(attributes.st_size, size_bytes);
    EXPECT_LT(attributes.st_blocks * 512, size_bytes + 2 * kMiB);
    std::vector<std::byte> stored(size_bytes);
    ASSERT_TRUE(read_fully(file.get(), stored, 0, path).ok());
    EXPECT_TRUE(stored == content);
  }
}

TEST(TmpfsTest, ReadReportsEachPartOnceItIsFilled) {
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
