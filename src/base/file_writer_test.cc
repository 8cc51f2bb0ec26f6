#include "base/file_writer.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <numeric>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/file_io.h"
#include "base/random_id.h"
#include "base/sizes.h"

namespace rangesort {
namespace {

// A misaligned buffer makes a local file system behave like CIFS, which accepts O_DIRECT and then
// answers each write with EINVAL.
TEST(FileWriterTest, RepeatsRefusedDirectWritesThroughThePageCache) {
  const std::string path = testing::TempDir() + generate_random_id();
  const absl::Cleanup delete_file = [&] { ::unlink(path.c_str()); };
  const AlignedBuffer memory = AlignedBuffer::allocate(2 * kMiB).value();
  const std::span<std::byte> buffer = memory.get_span().subspan(1, kMiB);
  const Result<FileDescriptor> probe = open_file(path, O_WRONLY | O_CREAT | O_DIRECT);
  if (!probe.ok() || !has_error_number(write_fully(probe->get(), buffer, 0, path), EINVAL)) {
    GTEST_SKIP() << "the file system of path=" << path << " refuses no direct write";
  }
  ::unlink(path.c_str());

  std::vector<uint32_t> content(kMiB + 1);
  std::iota(content.begin(), content.end(), 0);
  const std::unique_ptr<FileWriter> writer = FileWriter::create_file(path, buffer, {}).value();
  ASSERT_EQ(writer->get_stream().append_copy(std::as_bytes(std::span(content))), Status());
  ASSERT_EQ(writer->close_file(/*make_durable=*/false), Status());

  std::vector<uint32_t> stored(std::filesystem::file_size(path) / sizeof(uint32_t));
  ASSERT_EQ(read_fully(open_file(path, O_RDONLY)->get(), std::as_writable_bytes(std::span(stored)),
                       0, path),
            Status());
  EXPECT_EQ(stored, content);
}

TEST(FileWriterTest, WrittenFileKeepsNoPreallocatedSpace) {
  constexpr uint64_t kExpectedBytes = 16 * kMiB;
  const AlignedBuffer buffer = AlignedBuffer::allocate(4 * kMiB).value();
  for (const std::string& directory : {testing::TempDir(), std::string("/dev/shm/")}) {
    for (const uint64_t size_bytes : {uint64_t{0}, uint64_t{100}, 4 * kMiB + 1, kExpectedBytes}) {
      const std::string path = directory + generate_random_id();
      const absl::Cleanup delete_file = [&] { ::unlink(path.c_str()); };
      std::vector<std::byte> content(size_bytes);
      for (size_t index = 0; index < size_bytes; ++index) content[index] = std::byte(index % 251);
      const auto writer =
          FileWriter::create_file(path, buffer.get_span(), {.expected_size_bytes = kExpectedBytes})
              .value();
      ASSERT_EQ(writer->get_stream().append_copy(content), Status());
      ASSERT_EQ(writer->close_file(/*make_durable=*/true), Status());

      const FileDescriptor file = open_file(path, O_RDONLY).value();
      struct stat attributes {};
      ASSERT_EQ(::fstat(file.get(), &attributes), 0);
      EXPECT_EQ(attributes.st_size, size_bytes);
      EXPECT_LT(attributes.st_blocks * 512, size_bytes + 2 * kMiB);
      std::vector<std::byte> stored(size_bytes);
      ASSERT_EQ(read_fully(file.get(), stored, 0, path), Status());
      EXPECT_TRUE(stored == content);
    }
  }
}

}  // namespace
}  // namespace rangesort
