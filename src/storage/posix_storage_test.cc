#include "storage/posix_storage.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "base/file_io.h"
#include "base/sizes.h"

namespace rangesort::storage {
namespace {

TEST(PosixStorageTest, ReadWaitsForTheWriteThatGaveTheFileItsVersion) {
  const FileDescriptor file = open_file(testing::TempDir(), O_RDWR | O_TMPFILE).value();
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  // One write of this size takes thousands of times as long as a read of one byte.
  const std::vector<std::byte> content(64 * kMiB, std::byte{1});
  ASSERT_EQ(::ftruncate(file.get(), content.size()), 0);

  PosixStorage storage;
  const std::jthread writer(
      [&] { EXPECT_EQ(write_fully(file.get(), content, 0, path), Status()); });
  // The first byte is written after the write has set its times.
  for (std::byte first_byte{}; first_byte != content.front();) {
    ASSERT_EQ(read_fully(file.get(), {&first_byte, 1}, 0, path), Status());
  }
  const FileInfo info = storage.get_file_info(path).value();
  std::byte last_byte{};
  ASSERT_EQ(storage.read_range(info, content.size() - 1, {&last_byte, 1}, {}), Status());
  EXPECT_EQ(last_byte, content.back());
}

}  // namespace
}  // namespace rangesort::storage
