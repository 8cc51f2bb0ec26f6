#include "output/checksum_staging.h"

#include <gtest/gtest.h>

#include <map>

#include "base/sizes.h"
#include "output/publication.h"
#include "proto/pinned_inputs.h"
#include "storage/memory_storage.h"

namespace rangesort::output {
namespace {

// Its blocks of one byte give the checksums of a large range for little work.
BlockHasher make_hasher(uint64_t block_count) {
  BlockHasher hasher(/*block_bytes=*/1);
  hasher.add_bytes(std::vector<std::byte>(block_count));
  return hasher;
}

proto::JobRecord stage_job(storage::OutputStorage& storage, uint32_t range_count,
                           uint64_t block_count) {
  proto::JobRecord job;
  job.mutable_request()->set_output_url("s3://bucket/output");
  job.mutable_request()->set_key("0:1");
  job.mutable_request()->set_record_size(1);
  job.set_staging_url(storage.get_staging_url(job.request().output_url(), "a1"));
  const BlockHasher hasher = make_hasher(block_count);
  for (uint32_t index = 0; index < range_count; ++index) {
    proto::RangeFile& file = (*job.mutable_accepted_files())[index];
    file.set_url(fmt::format("{}/part-{}", job.staging_url(), index));
    file.set_record_count(block_count * get_block_record_count(1));
    file.set_first_key("a");
    file.set_last_key("a");
    EXPECT_TRUE(stage_block_checksums(storage, hasher, range_count, file).ok());
  }
  proto::InputFile input;
  input.set_size_bytes(range_count * block_count * get_block_record_count(1));
  proto::set_pinned_inputs(job, {input});
  return job;
}

TEST(BlockHasherTest, ResultDependsOnOrderButNotOnPartSizes) {
  std::vector<std::byte> bytes(10'000);
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = std::byte(index % 251);
  BlockHasher whole(3000);
  whole.add_bytes(bytes);
  BlockHasher in_parts(3000);
  for (size_t offset = 0; offset < bytes.size(); offset += 1250) {
    in_parts.add_bytes(std::span(bytes).subspan(offset, 1250));
  }
  EXPECT_EQ(in_parts.serialize_checksums(), whole.serialize_checksums());

  const auto compute_digest = [&](size_t offset, size_t size_bytes, uint64_t block_index) {
    BlockHasher hasher(3000, block_index);
    hasher.add_bytes(std::span(bytes).subspan(offset, size_bytes));
    return hasher.compute_digest();
  };
  EXPECT_EQ(compute_digest(0, 6000, 0) + compute_digest(6000, 4000, 2), whole.compute_digest());
  EXPECT_NE(compute_digest(0, 3000, 1) + compute_digest(3000, 3000, 0), compute_digest(0, 6000, 0));
}

TEST(ChecksumStagingTest, LoggedChecksumsOfAJobAreBounded) {
  storage::MemoryStorage storage;
  const auto is_logged = [&](uint32_t range_count, uint64_t job_bytes) {
    proto::RangeFile file;
    file.set_url(fmt::format("s3://bucket/part-{}-{}", range_count, job_bytes));
    const BlockHasher hasher = make_hasher(job_bytes / range_count / get_block_record_count(1));
    EXPECT_TRUE(stage_block_checksums(storage, hasher, range_count, file).ok());
    return file.has_block_checksums();
  };
  EXPECT_TRUE(is_logged(4000, 500'000'000'000));
  EXPECT_FALSE(is_logged(1, 20'000'000'000));
  EXPECT_FALSE(is_logged(2048, 40'000'000'000'000));
  EXPECT_FALSE(is_logged(1'000'000, 40'000'000'000'000));
}

TEST(ChecksumStagingTest, StagedFilesArePublishedAsTheyAreAndLoggedChecksumsAreConcatenated) {
  constexpr uint64_t kBlockCount = 80'000;  // 21 GB
  storage::MemoryStorage storage;
  proto::JobRecord job = stage_job(storage, 60, kBlockCount);
  EXPECT_LT(job.ByteSizeLong(), 16 * kKiB);
  const std::string checksums = make_hasher(kBlockCount).serialize_checksums();
  for (const uint32_t index : {7, 8, 59}) {
    job.mutable_accepted_files()->at(index).set_block_checksums(checksums);
  }
  const storage::PublishRequest request = make_publish_request(storage, job, "epoch", 0).value();
  const Manifest manifest = parse_manifest(request.manifest.content).value();
  EXPECT_EQ(request.metadata_files.size(), 3);  // The input list and two checksum files.
  std::map<std::string, std::string> contents;
  for (const auto& file : request.metadata_files) {
    contents[file.published_path] = file.content;
  }
  for (const auto& file : std::span(request.data_files).subspan(60)) {
    contents[file.published_path] = storage.read_file(file.staged_url, kMiB).value();
  }
  const std::vector<ChecksumLocation> locations = locate_block_checksums(manifest);
  ASSERT_EQ(locations.size(), 60);
  for (const auto& [file_index, offset_bytes, size_bytes] : locations) {
    const std::string& content = contents.at(manifest.checksum_files[file_index].path);
    EXPECT_TRUE(content.substr(offset_bytes, size_bytes) == checksums);
  }
}

TEST(ChecksumStagingTest, RangeOfRelease10LeavesTheOutputWithoutChecksumFiles) {
  storage::MemoryStorage storage;
  proto::JobRecord job = stage_job(storage, 2, 3);
  job.mutable_accepted_files()->at(1).clear_block_digest();
  job.mutable_accepted_files()->at(1).clear_block_checksums();
  const storage::PublishRequest request = make_publish_request(storage, job, "epoch", 0).value();
  EXPECT_EQ(request.metadata_files.size(), 1);  // The input list.
  EXPECT_FALSE(parse_manifest(request.manifest.content).value().has_block_checksums());
}

TEST(PublicationTest, InputListThatReadersWouldRefuseIsNotPublished) {
  storage::MemoryStorage storage;
  proto::JobRecord job = stage_job(storage, 1, 1);
  // JSON has 6 bytes for a control character.
  const std::string url(kMiB, '\x01');
  for (int index = 0; index < 140; ++index) job.mutable_provenance()->add_unknown_source_urls(url);
  const Status status = make_publish_request(storage, job, "epoch", 0).status();
  EXPECT_TRUE(absl::IsInvalidArgument(status));
  EXPECT_TRUE(get_message(status).starts_with("the input list of size_bytes=")) << status;
}

}  // namespace
}  // namespace rangesort::output
