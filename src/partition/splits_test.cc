#include "partition/splits.h"

#include <gmock/gmock.h>

#include <set>

#include "partition/mapped_input.h"
#include "partition/test_partitioning.h"

namespace rangesort::test_partitioning {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr partition::SplitSizes kSizes = {1000 * kRecordSize, 1200, 1100};

proto::JobRecord make_split_job(const std::vector<proto::InputFile>& files) {
  proto::JobRecord job = make_job({});
  proto::set_pinned_inputs(job, files);
  for (const proto::Split& split : partition::plan_splits(job, kSizes)) *job.add_splits() = split;
  return job;
}

std::vector<proto::InputFile> make_files(const std::vector<uint64_t>& record_counts) {
  const proto::JobRecord job = make_job(record_counts);
  return proto::PinnedInputs(job).copy_files();
}

// Returns the first file index and the file count of each split.
std::vector<std::pair<uint32_t, uint32_t>> list_files(const auto& splits) {
  std::vector<std::pair<uint32_t, uint32_t>> files;
  files.reserve(splits.size());
  for (const proto::Split& split : splits) {
    files.emplace_back(split.first_file_index(), split.file_count());
  }
  return files;
}

// Returns the index in the concatenated input of each record of `extents`.
std::vector<uint64_t> list_record_indexes(const proto::JobRecord& job,
                                          const partition::Extents& extents) {
  std::map<std::string, uint64_t> file_offsets;
  uint64_t file_offset = 0;
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    file_offsets[file.url()] = std::exchange(file_offset, file_offset + file.size_bytes());
  }
  std::vector<uint64_t> indexes;
  for (const proto::Extent& extent : extents) {
    const uint64_t end = extent.offset_bytes() + extent.size_bytes();
    EXPECT_GT(extent.size_bytes(), 0);
    EXPECT_LE(end, extent.file().size_bytes());
    file_offset = file_offsets.at(extent.file().url());
    for (uint64_t offset = extent.offset_bytes(); offset < end; offset += kRecordSize) {
      indexes.push_back((file_offset + offset) / kRecordSize);
    }
  }
  return indexes;
}

TEST(SplitsTest, SplitsCoverTheInputAndSamplesAreDistinctRecords) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    std::vector<uint64_t> record_counts(1 + random() % 200);
    for (uint64_t& count : record_counts) count = random() % (uint64_t{1} << random() % 16);
    ++record_counts[random() % record_counts.size()];
    proto::JobRecord job = make_job(record_counts, kRecordSize, seed % 2 == 0 ? "/data" : "s3://b");
    ASSERT_TRUE(add_plan(job, {4, {16 * kMiB, 1}}).ok());
    uint64_t next_index = 0;
    for (const proto::Split& split : job.splits()) {
      const partition::Extents extents =
          partition::get_split_extents(proto::PinnedInputs(job), split);
      for (const uint64_t index : list_record_indexes(job, extents)) ASSERT_EQ(index, next_index++);
    }
    EXPECT_EQ(next_index * kRecordSize, job.input_bytes());
    const sort::RecordLayout layout = make_layout();
    const partition::KeySample sample(job, layout, 4);
    std::set<uint64_t> sampled_indexes;
    for (uint32_t task = 0; task < sample.get_task_count(); ++task) {
      for (const uint64_t index : list_record_indexes(job, sample.get_task_extents(task))) {
        EXPECT_TRUE(sampled_indexes.insert(index).second);
      }
    }
    const uint64_t part_count = job.plan().range_count() * job.plan().partitions_per_range();
    EXPECT_GE(sampled_indexes.size(),
              part_count == 1 ? 0 : partition::choose_sample_count(part_count, next_index, layout));
  }
}

TEST(SplitsTest, OnlyRawAndSeekableFilesAreDivided) {
  std::vector<proto::InputFile> files = make_files({3000, 3000, 3000, 400, 0, 400, 700});
  for (const int index : {1, 2, 3}) files[index].set_compression(proto::COMPRESSION_ZSTD);
  files[2].set_frame_count(2);
  const proto::JobRecord job = make_split_job(files);
  EXPECT_THAT(list_files(job.splits()),
              ElementsAre(Pair(0, 1), Pair(0, 1), Pair(0, 1), Pair(1, 1), Pair(2, 1), Pair(2, 1),
                          Pair(3, 3), Pair(6, 1)));
  EXPECT_EQ(job.splits(5).size_bytes(), 0);
  EXPECT_EQ(job.splits(6).run_record_count(), kSizes.compressed_run_record_count);
}

TEST(SplitsTest, SplitSurvivesChangesOfOtherFilesAndOfItsVersions) {
  std::vector<proto::InputFile> files = make_files({1000, 400, 400, 1000, 1000, 400, 400});
  proto::JobRecord job = make_split_job(files);
  ASSERT_EQ(job.splits_size(), 5);
  files[3].set_version("resent");
  files[4].set_size_bytes(1001 * kRecordSize);
  files.insert(files.begin() + 6, files[1])->set_url("/inserted");
  files.erase(files.begin());
  const std::vector<proto::Split> retained = partition::find_retained_splits(job, files);
  EXPECT_THAT(list_files(retained), ElementsAre(Pair(0, 2), Pair(2, 1)));
  EXPECT_EQ(retained[1].id(), make_split_job(files).splits(1).id());

  proto::set_pinned_inputs(job, files);
  job.mutable_splits()->Assign(retained.begin(), retained.end());
  EXPECT_THAT(list_files(partition::plan_splits(job, kSizes)), ElementsAre(Pair(3, 1), Pair(4, 3)));
}

TEST(SplitsTest, SealHashDependsOnTheOrderOfTheRuns) {
  proto::JobRecord job = make_split_job(make_files({1000, 1000}));
  for (const proto::Split& split : job.splits()) {
    (*job.mutable_mapped_splits())[split.id()].add_runs()->set_name(split.id());
  }
  const uint64_t seal_hash = partition::rank_runs(job).seal_hash;
  job.mutable_splits()->SwapElements(0, 1);
  EXPECT_NE(partition::rank_runs(job).seal_hash, seal_hash);
}

}  // namespace
}  // namespace rangesort::test_partitioning
