#include "input/renamed_files.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "base/sizes.h"
#include "input/file_digest.h"
#include "input/test_files.h"
#include "proto/pinned_inputs.h"

namespace rangesort::input {
namespace {

TEST(RenamedFilesTest, RenamedFileOfOver4GiBIsNotLate) {
  constexpr uint32_t kRecordSize = 64 * kKiB;
  constexpr uint64_t kSizeBytes = 4 * kGiB + kRecordSize;
  const TestFiles directory;
  const std::string old_path = directory.write_file("a.dat", make_test_records(10)).url();
  std::filesystem::resize_file(old_path, kSizeBytes);  // The file is sparse.
  proto::InputFile file = storage::pin_file(old_path).value();
  proto::RecordFormat format;
  format.set_record_size(kRecordSize);
  *file.mutable_digest() =
      digest_files({&file, 1}, format, kSizeBytes, {}).value().front().value().digest();
  proto::JobRecord job;
  job.mutable_request()->set_record_size(kRecordSize);
  *job.mutable_packed_inputs() = proto::pack_input_set({file}).packed_inputs();

  const std::string new_path = directory.get_root() / "b.dat";
  std::filesystem::rename(old_path, new_path);
  const proto::InputFile renamed_file = storage::pin_file(new_path).value();
  std::vector<std::string> late_urls = {new_path};
  ASSERT_TRUE(remove_renamed_files(job, {&renamed_file, 1}, late_urls).ok());
  EXPECT_TRUE(late_urls.empty());
}

}  // namespace
}  // namespace rangesort::input
