#include "proto/pinned_inputs.h"

#include <gtest/gtest.h>

#include <string>

namespace rangesort::proto {
namespace {

std::vector<InputFile> create_files(uint32_t file_count) {
  std::vector<InputFile> files(file_count);
  for (uint32_t index = 0; index < file_count; ++index) {
    files[index].set_url("/" + std::string(100, 'd') + "/" + std::to_string(index));
    files[index].set_size_bytes(index);
    files[index].set_version("listed");
  }
  return files;
}

TEST(PinnedInputsTest, ReturnsEveryFileInAnyOrder) {
  for (const uint32_t file_count : {0, 1, 128, 129, 1000}) {
    const std::vector<InputFile> files = create_files(file_count);
    JobRecord job;
    set_pinned_inputs(job, files);
    const PinnedInputs inputs(job);
    ASSERT_EQ(inputs.get_count(), file_count);
    for (uint32_t step = 0; step < file_count; ++step) {
      const uint32_t index = step * 131 % file_count;
      EXPECT_EQ(inputs.get_file(index).SerializeAsString(), files[index].SerializeAsString());
    }
    EXPECT_LT(job.ByteSizeLong(), 2000 + 30 * file_count);
  }
}

TEST(PinnedInputsTest, LaterVersionReplacesTheListedOne) {
  JobRecord job;
  set_pinned_inputs(job, create_files(2));
  google::protobuf::Map<uint32_t, std::string> versions;
  versions[1] = "later";
  set_pinned_versions(job, versions);
  const PinnedInputs inputs(job);
  EXPECT_EQ(inputs.get_file(1).version(), "later");
  EXPECT_EQ(inputs.get_file(0).version(), "listed");
}

}  // namespace
}  // namespace rangesort::proto
