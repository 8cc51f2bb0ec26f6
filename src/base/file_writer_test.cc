#include "base/file_writer.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <vector>

#include "base/aligned_buffer.h"
#include "base/file_io.h"
#include "base/random_id.h"
#include "base/tmpfs.h"

namespace rangesort {
namespace {

TEST(FileWriterTest, FileOnTmpfsKeepsNoPreallocatedSpace) {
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

}  // namespace
}  // namespace rangesort
