#include "partition/compressed_splits.h"

#include <gmock/gmock.h>

#include "base/sizes.h"
#include "partition/planner.h"

namespace rangesort::partition {
namespace {

using testing::ElementsAre;
using testing::Optional;

constexpr uint32_t kRecordSize = 100;

std::vector<proto::InputFile> make_files(const std::vector<uint64_t>& record_counts) {
  std::vector<proto::InputFile> files;
  for (const uint64_t record_count : record_counts) {
    proto::InputFile& file = files.emplace_back();
    file.set_url(fmt::format("s3://bucket/{}.zst", files.size()));
    file.set_compression(proto::COMPRESSION_ZSTD);
    file.set_size_bytes(record_count * kRecordSize);
    file.set_decoder_bytes(3 * kMiB);
  }
  return files;
}

proto::JobRecord make_job(const std::vector<uint64_t>& record_counts) {
  proto::JobRecord job;
  job.mutable_request()->set_record_size(kRecordSize);
  for (const uint64_t count : record_counts) {
    job.set_input_bytes(job.input_bytes() + count * kRecordSize);
  }
  proto::set_pinned_inputs(job, make_files(record_counts));
  return job;
}

// Returns the bytes that maps and samples decompress, over those of the input.
double count_passes(proto::JobRecord& job) {
  *job.mutable_plan() = create_plan(job, sort::RecordLayout::parse("0:10", kRecordSize).value(),
                                    std::vector<WorkerCapacity>(125, {2 * kGiB, 2}))
                            .value();
  const InputIndex input(job);
  InputIndex::Extents extents;
  for (int index = 0; index < job.plan().split_ends_size(); ++index) {
    input.append_split_extents(index, extents);
    input.append_sample_extents(index, extents);
  }
  double decompressed_bytes = 0;
  for (const proto::Extent& extent : extents) {
    decompressed_bytes += extent.offset_bytes() + extent.size_bytes() -
                          find_entry_offset(extent.entry_points(), extent.offset_bytes());
  }
  return decompressed_bytes / job.input_bytes();
}

TEST(CompressedSplitsTest, DecompressesManyFilesOnce) {
  proto::JobRecord job = make_job(std::vector<uint64_t>(4000, 1'280'000));
  EXPECT_LT(count_passes(job), 1.01);
}

TEST(CompressedSplitsTest, BoundsThePassesOverOneFrameOfAnySize) {
  for (const uint64_t record_count : {10'000'000UL, 5'000'000'000UL}) {
    proto::JobRecord job = make_job({record_count});
    EXPECT_LT(count_passes(job), 2.6);
  }
}

TEST(CompressedSplitsTest, DividesASeekableFileAtItsEntryPoints) {
  proto::JobRecord job = make_job({5'000'000'000});
  proto::EntryPoints& points = (*job.mutable_entry_points())[0];
  for (uint64_t offset = 4 * kMiB; offset < job.input_bytes(); offset += 4 * kMiB) {
    points.add_offsets(offset);
    points.add_compressed_offsets(offset / 6);
  }
  EXPECT_LT(count_passes(job), 1.01);
  EXPECT_GT(job.plan().split_ends_size(), 1000);
}

TEST(CompressedSplitsTest, ExtendsOnlyUnrecordedSplitsThatEndAFile) {
  proto::JobRecord job = make_job({100, 100, 100});
  job.mutable_plan()->set_slot_bytes(8 * kMiB);
  for (const uint64_t end : {50, 100, 250, 300}) job.mutable_plan()->add_split_ends(end);
  (*job.mutable_runs())[0];
  (*job.mutable_runs())[3];
  EXPECT_THAT(extend_splits(job, make_files({101, 102, 100})),
              Optional(ElementsAre(50, 101, 253, 303)));
  EXPECT_FALSE(extend_splits(job, make_files({100, 100, 101})));
  EXPECT_FALSE(extend_splits(job, make_files({99, 100, 100})));
  EXPECT_FALSE(extend_splits(job, make_files({150, 100, 100})));
  job.mutable_plan()->set_slot_bytes(6 * kMiB);
  EXPECT_FALSE(extend_splits(job, make_files({101, 100, 100})));
}

}  // namespace
}  // namespace rangesort::partition
