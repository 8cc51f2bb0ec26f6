#include <fcntl.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "base/aligned_buffer.h"
#include "base/file_io.h"
#include "base/random_id.h"
#include "proto/job.pb.h"
#include "run/run_reader.h"
#include "run/run_writer.h"
#include "sort/checksum.h"
#include "sort/record_merger.h"
#include "sort/test_records.h"

namespace rangesort::test_records {
namespace {

constexpr uint32_t kRunId = 1;
constexpr uint64_t kRunName = 77;

class RunFileTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  size_t get_record_size() const { return plan_->format.get_layout().get_record_size(); }
  size_t get_record_count() const { return records_.size() / get_record_size(); }

  std::vector<sort::Cut> make_random_cuts(size_t cut_count) {
    std::vector<sort::Cut> cuts(records_.empty() ? std::min<size_t>(cut_count, 1) : cut_count);
    for (sort::Cut& cut : cuts) {
      if (records_.empty()) break;
      const size_t ordinal = random_() % get_record_count();
      cut = {plan_->format.get_layout().get_normalized_key(&records_[ordinal * get_record_size()]),
             static_cast<uint32_t>(random_() % 3), ordinal};
      if (random_() % 8 == 0) ++cut.key[random_() % cut.key.size()];
    }
    std::ranges::sort(cuts);
    return cuts;
  }

  std::vector<sort::Cut> make_key_cuts(size_t cut_count) {
    std::vector<sort::Cut> cuts = make_random_cuts(cut_count);
    for (sort::Cut& cut : cuts) cut = {cut.key};
    return cuts;
  }

  Result<run::RunSummary> write_file(run::BlockCodec codec, size_t declared_count) {
    std::filesystem::remove(path_);
    const std::span<const std::byte> slice = records_;
    return run::write_run(*plan_,
                          {.path = path_,
                           .name = kRunName,
                           .unit_count = declared_count,
                           .codec = codec,
                           .use_direct_io = random_() % 8 == 0,
                           .staging = staging_.get_span(),
                           .omitted = omitted_},
                          *sort::make_record_merger(plan_->format.get_layout(), {&slice, 1}));
  }

  void create_run(const sort::RecordLayout& layout, size_t record_count, size_t cut_count,
                  run::BlockCodec codec) {
    plan_ = std::make_shared<run::RunPlan>(run::RunPlan{layout, random_(), {}});
    records_ = make_random_records(layout, record_count, random_);
    if (random_() % 2 == 0)
      std::ranges::transform(records_, records_.begin(), [](std::byte value) {
        return value > std::byte{8} ? std::byte{} : value;
      });
    records_ = sort_with_stable_sort(layout, records_);
    plan_->partition_cuts = make_key_cuts(cut_count);
    for (size_t index = 0; index < plan_->partition_cuts.size(); ++index) {
      plan_->is_inner_cut.push_back(index % 3 == 1);
    }
    summary_ = write_file(codec, record_count).value();
  }

  void create_random_run(uint64_t seed) {
    random_.seed(seed);
    const sort::RecordLayout layout = make_random_layout(random_);
    create_run(layout, choose_record_count(layout, 10000, random_),
               choose_value<size_t>(random_, {0, 1, 10, 300}),
               choose_value(random_, {run::BlockCodec::kNone, run::BlockCodec::kFast,
                                      run::BlockCodec::kStrong}));
  }

  Result<std::unique_ptr<run::RunReader>> open_run() {
    return run::RunReader::open(path_, plan_, {kRunName, kRunId}, cache_);
  }

  // Does what a holder and a reducer do together.
  Bytes transfer_slice(const run::RunReader& reader, const run::RunSlice& slice) {
    Bytes blocks;
    const auto append_edge = [&](const run::EdgeBlock& edge) {
      Bytes block(run::kMaxBlockBytes);
      block.resize(reader.read_edge_block(edge, block, workspace_).value());
      blocks.insert(blocks.end(), block.begin(), block.end());
    };
    if (slice.head) append_edge(*slice.head);
    Bytes body(slice.size_bytes);
    EXPECT_EQ(pread(reader.get_file_descriptor(), body.data(), body.size(), slice.file_offset),
              body.size());
    blocks.insert(blocks.end(), body.begin(), body.end());
    if (slice.tail) append_edge(*slice.tail);

    Bytes records(slice.record_count * get_record_size());
    size_t count = 0;
    for (size_t offset = 0; offset < blocks.size();) {
      const run::BlockHeader header =
          run::decode_block(std::span(blocks).subspan(offset), get_record_size(),
                            {kRunName, slice.first_ordinal + count},
                            std::span(records).subspan(count * get_record_size()), workspace_)
              .value();
      offset += header.block_bytes;
      count += header.record_count;
    }
    EXPECT_EQ(count, slice.record_count);
    return records;
  }

  // Reads the footer, every index page and every block.
  Status read_whole_file() {
    RS_ASSIGN_OR_RETURN(const auto reader, open_run());
    std::vector<sort::Cut> samples;
    RS_RETURN_IF_ERROR(reader->locate_cuts(plan_->partition_cuts, workspace_).status());
    RS_RETURN_IF_ERROR(reader->open_key_index(false).read_keys(workspace_).status());
    return reader->sample_records(0, get_record_count(), 1, samples, workspace_);
  }

  void flip_bit(size_t offset) {
    std::fstream file(path_, std::ios::in | std::ios::out | std::ios::binary);
    const int value = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(value ^ (1 << offset % 8)));
  }

  const std::string path_ = testing::TempDir() + "run-" + generate_random_id();
  const sort::RecordLayout small_layout_ = sort::RecordLayout::parse("0:4", 10).value();
  Random random_{1};
  AlignedBuffer staging_ = AlignedBuffer::allocate(kMiB).value();
  Bytes workspace_ = Bytes(run::kRunWorkspaceBytes);
  run::RunIndexCache cache_{16 * kKiB};
  std::shared_ptr<run::RunPlan> plan_;
  Bytes records_;
  run::OmittedRecords omitted_;
  run::RunSummary summary_;
};

TEST_F(RunFileTest, ScanAndSamplesMatchWrittenRecords) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    create_random_run(seed);
    const auto reader = open_run().value();
    const run::RunSummary expected = {kRunName, get_record_count(),
                                      sort::compute_record_checksum(records_, get_record_size()),
                                      std::filesystem::file_size(path_)};
    EXPECT_EQ(summary_, expected);
    EXPECT_EQ(reader->get_summary(), expected);
    EXPECT_LE(summary_.stored_bytes, run::get_max_run_file_bytes(*plan_, get_record_count()));

    Bytes scanned;
    Bytes buffer(run::kMaxBlockRecordBytes);
    for (run::BlockBoundary cursor;;) {
      const auto records = reader->read_next_block(cursor, buffer, workspace_).value();
      if (records.empty()) break;
      scanned.insert(scanned.end(), records.begin(), records.end());
    }
    EXPECT_TRUE(scanned == records_);

    const auto stride = choose_value<uint64_t>(random_, {1, 7, 1000});
    const uint64_t end_ordinal = random_() % (get_record_count() + 1);
    uint64_t ordinal = random_() % (get_record_count() + 1);
    std::vector<sort::Cut> samples;
    EXPECT_EQ(reader->sample_records(ordinal, end_ordinal, stride, samples, workspace_), Status());
    std::vector<sort::Cut> expected_samples;
    for (; ordinal < end_ordinal; ordinal += stride) {
      expected_samples.push_back(
          {plan_->format.get_layout().get_normalized_key(&records_[ordinal * get_record_size()]),
           kRunId, ordinal});
    }
    EXPECT_EQ(samples, expected_samples);
  }
}

TEST_F(RunFileTest, ColumnBlocksCrossInnerCutsIfARangeIsOneBatch) {
  constexpr size_t kRecordCount = 20'000;
  const sort::RecordLayout layout = sort::RecordLayout::parse("0:2", 100).value();
  records_.assign(kRecordCount * 100, std::byte{});
  for (size_t index = 0; index < kRecordCount; ++index) {
    records_[index * 100] = static_cast<std::byte>(index >> 8);
    records_[index * 100 + 1] = static_cast<std::byte>(index);
    for (size_t offset = 8; offset < 16; ++offset) {
      records_[index * 100 + offset] = static_cast<std::byte>(random_());
    }
  }
  for (const auto& [windows_per_range, codec, expects_crossing] :
       {std::tuple(4, run::BlockCodec::kFast, true),
        {20, run::BlockCodec::kFast, false},
        {4, run::BlockCodec::kNone, false}}) {
    SCOPED_TRACE(fmt::format("windows_per_range={} codec={}", windows_per_range, int(codec)));
    plan_ = std::make_shared<run::RunPlan>(run::RunPlan{layout, random_(), {}});
    for (size_t ordinal = 100; ordinal < kRecordCount; ordinal += 100) {
      plan_->partition_cuts.push_back({layout.get_normalized_key(&records_[ordinal * 100])});
      plan_->is_inner_cut.push_back(ordinal / 100 % windows_per_range != 0);
    }
    summary_ = write_file(codec, kRecordCount).value();
    const auto reader = open_run().value();
    // The codec is unknown until the first block has been written.
    for (size_t index = 1; index < plan_->partition_cuts.size(); ++index) {
      const sort::Cut& cut = plan_->partition_cuts[index];
      const run::RunPosition position = reader->locate_cut(cut, workspace_).value();
      ASSERT_EQ(position.ordinal, 100 * (index + 1));
      ASSERT_EQ(position.block_begin != position.block_end,
                expects_crossing && plan_->is_inner_cut[index]);
      const run::FileRange blocks = reader->find_cut_blocks(cut, workspace_).value();
      ASSERT_EQ(blocks.begin_offset, position.block_begin.file_offset);
      ASSERT_EQ(blocks.end_offset, position.block_end.file_offset);
    }
    for (size_t ordinal = 1; ordinal < kRecordCount; ordinal += 333) {
      const sort::Cut cut = {layout.get_normalized_key(&records_[ordinal * 100])};
      const run::RunPosition position = reader->locate_cut(cut, workspace_).value();
      const auto tail = run::get_run_slice(position, reader->get_end_position());
      ASSERT_TRUE(std::ranges::equal(transfer_slice(*reader, tail),
                                     std::span(records_).subspan(ordinal * 100)));
    }
  }
}

TEST_F(RunFileTest, SlicesBetweenAnyCutsHoldExactlyTheirRecords) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    create_random_run(seed);
    if (seed % 3 == 0) {
      // The run was written with as many other cuts.
      plan_->partition_cuts = make_key_cuts(plan_->partition_cuts.size());
      ++plan_->cuts_hash;
    }
    const auto reader = open_run().value();
    std::vector<sort::Cut> cuts = make_random_cuts(choose_value<size_t>(random_, {1, 5, 60}));
    std::ranges::sample(plan_->partition_cuts, std::back_inserter(cuts), 5, random_);
    std::ranges::sort(cuts);
    std::vector<run::RunPosition> positions = reader->locate_cuts(cuts, workspace_).value();
    for (size_t index = 0; index < cuts.size(); ++index) {
      const size_t expected = sort::count_records_left_of_cut(plan_->format.get_layout(), records_,
                                                              kRunId, 0, cuts[index]);
      EXPECT_EQ(positions[index].ordinal, expected);
      EXPECT_EQ(reader->locate_cut(cuts[index], workspace_).value().ordinal, expected);
    }
    for (size_t index = 0; index < plan_->partition_cuts.size(); ++index) {
      EXPECT_EQ(reader->locate_cut(plan_->partition_cuts[index], workspace_).value().ordinal,
                sort::count_records_left_of_cut(plan_->format.get_layout(), records_, kRunId, 0,
                                                plan_->partition_cuts[index]));
    }
    positions.push_back(reader->get_end_position());
    Bytes transferred;
    run::RunPosition lower = reader->get_begin_position();
    for (const run::RunPosition& position : positions) {
      const run::RunPosition upper = reader->resolve_position(position).value();
      const Bytes records = transfer_slice(*reader, run::get_run_slice(lower, upper));
      transferred.insert(transferred.end(), records.begin(), records.end());
      EXPECT_TRUE(reader->verify_blocks(lower, upper, workspace_).ok());
      lower = upper;
    }
    EXPECT_TRUE(transferred == records_);
    EXPECT_LE(cache_.get_used_bytes(), 16 * kKiB);
  }
}

TEST_F(RunFileTest, PartialCopyHasTheRecordsAfterEachCutThatItCovers) {
  size_t covered_count = 0;
  size_t refused_count = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    omitted_ = {};
    create_random_run(seed);
    const std::vector<sort::Cut> cuts = make_random_cuts(20);
    if (records_.empty()) continue;
    const Bytes whole_run = records_;
    const auto count_left = [&](const sort::Cut& cut) {
      return sort::count_records_left_of_cut(plan_->format.get_layout(), whole_run, kRunId, 0, cut);
    };
    omitted_ = {count_left({cuts[10].key}), cuts[10].key};
    if (omitted_.record_count == 0) continue;
    records_.erase(records_.begin(), records_.begin() + omitted_.record_count * get_record_size());
    ASSERT_EQ(write_file(run::BlockCodec::kStrong, get_record_count()).value().omitted, omitted_);

    const auto reader = open_run().value();
    EXPECT_EQ(reader->get_summary().omitted, omitted_);
    EXPECT_TRUE(absl::IsUnavailable(reader->check_coverage(std::nullopt)));
    for (const sort::Cut& cut : cuts) {
      ASSERT_EQ(reader->check_coverage(cut).ok(), cut.key >= omitted_.min_key);
      ++(cut.key >= omitted_.min_key ? covered_count : refused_count);
      if (cut.key < omitted_.min_key) continue;
      const run::RunSlice slice = run::get_run_slice(reader->locate_cut(cut, workspace_).value(),
                                                     reader->get_end_position());
      EXPECT_TRUE(
          std::ranges::equal(transfer_slice(*reader, slice),
                             std::span(whole_run).subspan(count_left(cut) * get_record_size())));
    }
  }
  EXPECT_GT(std::min(covered_count, refused_count), 100);
}

TEST_F(RunFileTest, KeyIndexHasEveryStrideThKeyInOnePercentOfTheFile) {
  size_t total_key_count = 0;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    create_random_run(seed);
    const auto reader = open_run().value();
    const run::OrdinalSequence& ordinals = reader->get_indexed_ordinals();
    std::string expected_keys;
    for (uint64_t index = 0; ordinals.get_ordinal(index) < get_record_count(); ++index) {
      expected_keys += plan_->format.get_layout().get_normalized_key(
          &records_[ordinals.get_ordinal(index) * get_record_size()]);
      ++total_key_count;
    }
    EXPECT_EQ(reader->open_key_index(false).read_keys(workspace_)->bytes, expected_keys)
        << "seed=" << seed;
    run::RunFooter footer;
    std::ifstream(path_)
        .seekg(-std::streamoff{sizeof footer}, std::ios::end)
        .read(reinterpret_cast<char*>(&footer), sizeof footer);
    EXPECT_LE(footer.key_index.size_bytes, std::max(summary_.stored_bytes, records_.size()) / 100);
  }
  EXPECT_GT(total_key_count, 1000U);
}

TEST(KeyIndexWriterTest, OnlySmallRunWithShortKeysGetsHalfTheStride) {
  std::vector<std::byte> buffer(kMiB);
  const auto get_stride = [&](const std::string& key, uint64_t record_count) {
    proto::RecordFormat message;
    message.set_record_size(100);
    message.set_key(key);
    const sort::RecordFormat format = sort::RecordFormat::parse(message).value();
    return run::KeyIndexWriter(format, record_count, /*seed=*/0, buffer)
        .get_shape()
        .ordinals.stride;
  };
  EXPECT_EQ(get_stride("0:10", 40'000), 16U);
  EXPECT_EQ(get_stride("0:28", 40'000), 32U);
  EXPECT_EQ(get_stride("0:10", 400'000), 32U);
}

TEST_F(RunFileTest, DetectsCorruptionOfKeyIndex) {
  create_run(small_layout_, 4000, 0, run::BlockCodec::kNone);
  const size_t start =
      open_run().value()->get_end_position().block_end.file_offset + sizeof(run::IndexPage);
  const size_t end = summary_.stored_bytes - sizeof(run::RunFooter);
  ASSERT_LT(start, end);
  for (size_t offset = start; offset < end; ++offset) {
    flip_bit(offset);
    ASSERT_EQ(read_whole_file().code(), StatusCode::kDataLoss) << "offset=" << offset;
    flip_bit(offset);
  }
}

TEST_F(RunFileTest, RefusesIndexEntryBeyondTheBlocksDespiteAValidChecksum) {
  for (const auto field : {&run::BlockBoundary::ordinal, &run::BlockBoundary::file_offset}) {
    create_run(small_layout_, 4000, 1, run::BlockCodec::kNone);
    const FileDescriptor file = open_file(path_, O_RDWR).value();
    run::RunFooter footer;
    run::IndexPage page;
    ASSERT_GT(pread(file.get(), &footer, sizeof footer, summary_.stored_bytes - sizeof footer), 0);
    ASSERT_GT(pread(file.get(), &page, sizeof page, footer.index_offset), 0);
    page.entries[0] = {footer.unit_count, footer.index_offset};
    ++(page.entries[0].*field);
    page.checksum = run::compute_page_checksum(page, 0, footer);
    ASSERT_GT(pwrite(file.get(), &page, sizeof page, footer.index_offset), 0);
    EXPECT_EQ(open_run().value()->locate_cut(plan_->partition_cuts[0], workspace_).status().code(),
              StatusCode::kDataLoss);
  }
}

TEST_F(RunFileTest, LocatesCutWithoutReadingDistantBlocks) {
  create_run(sort::RecordLayout::parse("0:8", 8).value(), 0, 0, run::BlockCodec::kNone);
  constexpr size_t kRecordCount = 500'000;
  for (size_t ordinal = 0; ordinal < kRecordCount; ++ordinal) {
    for (const char digit : fmt::format("{:08}", ordinal)) records_.push_back(std::byte(digit));
  }
  ASSERT_TRUE(write_file(run::BlockCodec::kNone, kRecordCount).ok());
  // A binary search of the blocks would read some of these.
  for (size_t offset = 0; offset < records_.size() * 9 / 10; offset += 10'000) flip_bit(offset);
  EXPECT_EQ(open_run().value()->locate_cut({"00490000"}, workspace_).value().ordinal, 490'000U);
}

TEST_F(RunFileTest, WritesIndexLargerThanStaging) {
  create_run(small_layout_, 30000, 40000, run::BlockCodec::kNone);
  EXPECT_TRUE(read_whole_file().ok());
}

TEST_F(RunFileTest, LocatesKnownCutsWithoutReadingFile) {
  create_run(small_layout_, 20000, 20, run::BlockCodec::kNone);
  const auto reader = open_run().value();
  const sort::Cut cut = make_random_cuts(1).front();
  const uint64_t ordinal = reader->locate_cut(cut, workspace_).value().ordinal;
  std::filesystem::resize_file(path_, 0);
  EXPECT_EQ(reader->locate_cut(cut, workspace_).value().ordinal, ordinal);
  EXPECT_TRUE(reader->locate_cuts(plan_->partition_cuts, workspace_).ok());
  EXPECT_EQ(reader->verify_blocks({}, reader->get_end_position(), workspace_).code(),
            StatusCode::kDataLoss);
}

TEST_F(RunFileTest, DetectsCorruptionOfEveryByte) {
  for (const run::BlockCodec codec :
       {run::BlockCodec::kNone, run::BlockCodec::kFast, run::BlockCodec::kStrong}) {
    create_run(small_layout_, 200, 3, codec);
    for (size_t offset = 0; offset < summary_.stored_bytes; ++offset) {
      flip_bit(offset);
      const Status status = read_whole_file();
      ASSERT_EQ(status.code(), StatusCode::kDataLoss) << "offset=" << offset;
      ASSERT_EQ(get_attached_path(status), path_);
      flip_bit(offset);
    }
    EXPECT_TRUE(read_whole_file().ok());
  }
}

TEST_F(RunFileTest, RefusesEveryTruncationAndAbsentFile) {
  create_run(small_layout_, 100, 3, run::BlockCodec::kNone);
  for (size_t size = summary_.stored_bytes; size-- > 0;) {
    std::filesystem::resize_file(path_, size);
    ASSERT_EQ(open_run().status().code(), StatusCode::kDataLoss) << "size=" << size;
  }
  std::filesystem::remove(path_);
  EXPECT_EQ(open_run().status().code(), StatusCode::kNotFound);
}

TEST_F(RunFileTest, RefusesFileOfOtherNameOrRecordSize) {
  create_run(small_layout_, 100, 3, run::BlockCodec::kNone);
  EXPECT_EQ(run::RunReader::open(path_, plan_, {kRunName + 1}, cache_).status().code(),
            StatusCode::kDataLoss);
  plan_->format = sort::RecordLayout::parse("0:4", 20).value();
  EXPECT_EQ(open_run().status().code(), StatusCode::kDataLoss);
}

TEST_F(RunFileTest, FailsIfSourceHasOtherRecordCount) {
  create_run(small_layout_, 20000, 3, run::BlockCodec::kNone);
  for (const size_t declared_count : {0, 19999, 20001}) {
    EXPECT_EQ(write_file(run::BlockCodec::kNone, declared_count).status().code(),
              StatusCode::kInternal);
    EXPECT_EQ(open_run().status().code(), StatusCode::kDataLoss);
  }
}

}  // namespace
}  // namespace rangesort::test_records
