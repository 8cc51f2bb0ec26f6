#include "input/input_reader.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "base/sizes.h"
#include "compression/test_streams.h"
#include "input/test_files.h"

namespace rangesort::input {
namespace {

using compression::compress_bgzip;
using compression::compress_gzip;
using compression::compress_seekable;
using compression::compress_zstd;
using testing::HasSubstr;

constexpr size_t kFrameBytes = 10'007;  // Ends frames within records.

struct ExtentResult {
  std::string records;
  Status status = absl::UnknownError("the extent has not ended");
  std::vector<Checkpoint> checkpoints;
};

class InputReaderTest : public testing::Test {
 protected:
  std::vector<ExtentResult> read_extents(const std::vector<proto::Extent>& extent_vector,
                                         size_t buffer_record_count = 777) {
    const storage::ExtentList extents(extent_vector.begin(), extent_vector.end());
    std::vector<ExtentResult> results(extents.size());
    const auto add_records = [&](const RecordBlock& block) {
      std::string& records = results[block.extent_index].records;
      EXPECT_EQ(block.offset_bytes, extents[block.extent_index].offset_bytes() + records.size());
      records.append(reinterpret_cast<const char*>(block.records.data()), block.records.size());
      return Status();
    };
    const auto end_extent = [&](int index, const proto::InputFile&, const Status& status) {
      results[index].status = status;
      return Status();
    };
    const auto set_progress = [&](double fraction) {
      fractions_.push_back(fraction);
      return on_progress_ ? on_progress_() : Status();
    };
    const auto add_checkpoint = [&](int index, Checkpoint checkpoint) {
      results[index].checkpoints.push_back(std::move(checkpoint));
    };
    std::vector<std::byte> stored_buffer(40'000);
    options_.memory.buffer = stored_buffer;
    InputReader reader(extents, options_, {add_records, end_extent, set_progress, add_checkpoint});
    std::vector<std::byte> buffer(buffer_record_count * kTestRecordSize);
    reader_status_ = reader.read_all_records(buffer);
    return results;
  }

  // Reads each part with a reader of its own, as maps do.
  Result<std::string> read_parts(const proto::InputFile& file, size_t part_count,
                                 size_t part_record_count) {
    std::string records;
    const size_t part_bytes = part_record_count * kTestRecordSize;
    for (size_t index = 0; index < part_count; ++index) {
      const size_t size_bytes = index + 1 == part_count ? 0 : part_bytes;
      const ExtentResult part =
          read_extents({storage::make_extent(file, index * part_bytes, size_bytes)}).front();
      RS_RETURN_IF_ERROR(part.status);
      records += part.records;
    }
    return records;
  }

  TestFiles files_;
  const std::string records_ = make_test_records(3000);
  ReadOptions options_ = {{kTestRecordSize}};
  std::function<Status()> on_progress_;
  std::vector<double> fractions_;
  Status reader_status_;
};

TEST_F(InputReaderTest, ReadsEveryFormatInOrderWhateverTheBufferSize) {
  for (const std::string header : {"", "SCANS v2\n"}) {
    const std::string content = header + records_;
    const std::vector<std::pair<std::string, std::string>> stored_files = {
        {"a.dat", content},
        {"b.gz", compress_gzip(content.substr(0, 5)) + compress_gzip(content.substr(5))},
        {"empty.gz", compress_gzip("")},
        {"c.zst", compress_zstd(content)},
        {"d.dat", content},
        {"e.dat", content},
        {"f.zst", compress_seekable(content, kFrameBytes)},
        {"empty.zst", compress_zstd(header)}};
    std::vector<proto::Extent> extents;
    extents.reserve(stored_files.size());
    for (const auto& [name, bytes] : stored_files) {
      extents.push_back(make_whole_extent(files_.write_file(name, bytes, header.size())));
    }
    for (const size_t buffer_record_count : {1, 777, 3000, 100'000}) {
      fractions_.clear();
      const std::vector<ExtentResult> results = read_extents(extents, buffer_record_count);
      for (size_t index = 0; index < results.size(); ++index) {
        const std::string& name = stored_files[index].first;
        EXPECT_EQ(results[index].status, Status()) << name;
        EXPECT_TRUE(results[index].records == (name.starts_with("empty") ? "" : records_)) << name;
      }
      EXPECT_TRUE(std::ranges::is_sorted(fractions_));
      EXPECT_GT(fractions_.back(), 0.99);
    }
  }
}

TEST_F(InputReaderTest, ContinuesAfterEachBadFile) {
  const std::string gzip = compress_gzip(records_);
  const std::vector<std::tuple<std::string, std::string, std::string>> cases = {
      {"truncated.gz", gzip.substr(0, gzip.size() - 1), "truncated"},
      {"absent.gz", gzip, "ENOENT"},
      {"absent.dat", records_, "ENOENT"},
      {"uneven.dat", records_ + "x", "not a multiple of record_size"},
      {"uneven.zst", compress_zstd(records_ + "x"), "not a multiple of record_size"},
      {"no-bytes.zst", "", "truncated"}};
  std::vector<proto::Extent> extents;
  for (const auto& [name, bytes, cause] : cases) {
    extents.push_back(make_whole_extent(files_.write_file(name, bytes)));
    if (name.starts_with("absent")) std::filesystem::remove(files_.get_root() / name);
    extents.push_back(make_whole_extent(
        files_.write_file("good-" + name, name.ends_with("gz")    ? gzip
                                          : name.ends_with("zst") ? compress_zstd(records_)
                                                                  : records_)));
  }
  const std::vector<ExtentResult> results = read_extents(extents, 100'000);
  for (size_t index = 0; index < cases.size(); ++index) {
    EXPECT_THAT(get_message(results[2 * index].status), HasSubstr(std::get<2>(cases[index])));
    EXPECT_EQ(get_attached_path(results[2 * index].status), extents[2 * index].file().url());
    EXPECT_EQ(results[2 * index + 1].status, Status());
    EXPECT_TRUE(results[2 * index + 1].records == records_);
  }
}

TEST_F(InputReaderTest, PartsGiveTheContentWithOrWithoutASeekTable) {
  const std::string content = "header" + records_;
  const std::string seekable = compress_seekable(content, kFrameBytes);
  const std::vector<std::string> stored_files = {
      seekable, compress_zstd(content),
      compress_seekable(content, 30),  // Its table is longer than the first read.
      compress_zstd(content.substr(0, 100'000)) + compress_seekable(content.substr(100'000), 999)};
  for (const std::string& bytes : stored_files) {
    const proto::InputFile file = files_.write_file("a.zst", bytes, 6);
    // The parts end before, with and after the file.
    for (const size_t part_record_count : {100, 750, 1000, 2000}) {
      EXPECT_TRUE(read_parts(file, 4, part_record_count).value() == records_);
    }
  }
}

TEST_F(InputReaderTest, PartOfASeekableFileReadsNoEarlierFrame) {
  std::string bytes = compress_seekable(records_, kFrameBytes);
  std::fill_n(bytes.begin(), bytes.size() / 3, 'x');
  const ExtentResult part =
      read_extents({storage::make_extent(files_.write_file("a.zst", bytes), 150'000, 0)}).front();
  EXPECT_EQ(part.status, Status());
  EXPECT_TRUE(part.records == records_.substr(150'000));
}

TEST_F(InputReaderTest, PartsOfABgzipFileGiveItsContent) {
  const std::string content = "header" + records_ + "end";
  const auto compress = [](std::string_view part) {
    return absl::StrJoin(compress_bgzip(part, kFrameBytes), "");
  };
  for (const std::string& bytes :
       {compress(content), compress(content.substr(0, 75'006)) + compress(content.substr(75'006)),
        compress(content.substr(0, 90'000)) + compress_gzip(content.substr(90'000))}) {
    const proto::InputFile file = files_.write_file("a.gz", bytes, 6, 3);
    for (const size_t part_record_count : {100, 750, 1000, 2000}) {
      EXPECT_TRUE(read_parts(file, 4, part_record_count).value() == records_);
    }
  }
}

TEST_F(InputReaderTest, PartOfABgzipFileInflatesNoEarlierMember) {
  std::vector<std::string> members = compress_bgzip(records_, kFrameBytes);
  for (std::string& member : std::span(members).first(14)) member[100] ^= 1;
  const proto::InputFile file = files_.write_file("a.gz", absl::StrJoin(members, ""));
  const ExtentResult part = read_extents({storage::make_extent(file, 150'000, 0)}).front();
  EXPECT_EQ(part.status, Status());
  EXPECT_TRUE(part.records == records_.substr(150'000));
  EXPECT_TRUE(is_malformed_input(read_parts(file, 2, 1500).status()));
}

TEST_F(InputReaderTest, FalseBgzipSizeGivesTheTrueContentOrAMalformedFile) {
  constexpr size_t kMemberBytes = 10'000;  // A lost member keeps the framing.
  const std::vector<std::string> members = compress_bgzip(records_, kMemberBytes);
  const auto add_to_field = [](std::string& member, size_t offset, size_t increment) {
    uint16_t value = 0;
    std::memcpy(&value, &member[offset], sizeof value);
    value += increment;
    std::memcpy(&member[offset], &value, sizeof value);
  };
  for (size_t index = 0; index + 1 < members.size(); ++index) {
    std::array<std::string, 4> edited;
    edited.fill(members[index]);
    add_to_field(edited[0], 16, members[index + 1].size());
    add_to_field(edited[1], 16, -100);
    add_to_field(edited[2], members[index].size() - 4, kTestRecordSize);
    add_to_field(edited[3], members[index].size() - 4, -kMemberBytes);
    for (const std::string& member : edited) {
      std::vector<std::string> damaged = members;
      damaged[index] = member;
      const proto::InputFile file = files_.write_file("a.gz", absl::StrJoin(damaged, ""));
      for (const size_t part_record_count : {600, 650}) {
        const Result<std::string> records = read_parts(file, 5, part_record_count);
        EXPECT_TRUE(records.ok() ? *records == records_ : is_malformed_input(records.status()))
            << "index=" << index;
      }
    }
  }
}

TEST_F(InputReaderTest, ExtentWithACheckpointReadsNoEarlierByte) {
  const std::string records = make_test_records(40'000);
  const std::string content = "header" + records + "end";
  options_.checkpoint_interval_bytes = 300'000;
  for (const auto& [name, bytes] : std::vector<std::pair<std::string, std::string>>{
           {"a.gz", compress_gzip(content)},
           {"b.gz",
            compress_gzip(content.substr(0, 999'999)) + compress_gzip(content.substr(999'999))},
           {"c.zst", compress_seekable(content, kFrameBytes)}}) {
    const std::vector<Checkpoint> checkpoints =
        read_extents({make_whole_extent(files_.write_file(name, bytes, 6, 3))}).front().checkpoints;
    ASSERT_GT(checkpoints.size(), 6U) << name;
    const proto::InputFile file = files_.write_file(name, "damage" + bytes.substr(6), 6, 3);
    for (const Checkpoint& checkpoint : checkpoints) {
      for (const auto& [distance_bytes, size_bytes] : {std::pair(0, 0), {0, 100}, {700, 500'000}}) {
        proto::Extent extent =
            storage::make_extent(file, checkpoint.offset_bytes + distance_bytes, size_bytes);
        extent.set_checkpoint(checkpoint.data);
        const ExtentResult part = read_extents({extent}).front();
        ASSERT_EQ(part.status, Status()) << name;
        EXPECT_TRUE(part.records == records.substr(std::min(extent.offset_bytes(), records.size()),
                                                   size_bytes == 0 ? SIZE_MAX : size_bytes));
      }
    }
  }
}

TEST_F(InputReaderTest, IgnoresADamagedOrUnsuitableCheckpoint) {
  const std::string records = make_test_records(10'000);
  const proto::InputFile file = files_.write_file("a.gz", compress_gzip(records));
  const std::string other_records = make_test_records(10'000, 26, 2);
  const proto::InputFile other_file = files_.write_file("b.gz", compress_gzip(other_records));
  options_.checkpoint_interval_bytes = 1;
  const Checkpoint checkpoint = read_extents({make_whole_extent(file)}).front().checkpoints.at(0);
  const auto read_record = [&](const proto::InputFile& source, uint64_t offset,
                               const std::string& data) {
    proto::Extent extent = storage::make_extent(source, offset, kTestRecordSize);
    extent.set_checkpoint(data);
    return read_extents({extent}).front().records;
  };
  const uint64_t offset = checkpoint.offset_bytes;
  for (size_t index = 0; index < checkpoint.data.size(); index += 1 + index / 8) {
    std::string damaged = checkpoint.data;
    damaged[index] ^= 1;
    EXPECT_EQ(read_record(file, offset, damaged), records.substr(offset, kTestRecordSize));
    EXPECT_EQ(read_record(file, offset, checkpoint.data.substr(0, index)),
              records.substr(offset, kTestRecordSize));
  }
  EXPECT_EQ(read_record(file, 100, checkpoint.data), records.substr(100, kTestRecordSize));
  EXPECT_EQ(read_record(other_file, offset, checkpoint.data),
            other_records.substr(offset, kTestRecordSize));
}

TEST_F(InputReaderTest, FalseSeekTableGivesTheTrueContentOrAMalformedFile) {
  size_t refused_count = 0;
  const size_t frame_count = divide_rounding_up(records_.size(), kFrameBytes);
  for (size_t index = 0; index + 1 < frame_count; ++index) {
    const std::vector<std::function<void(std::vector<compression::FrameSize>&)>> edits = {
        [&](auto& sizes) { sizes[index].content_bytes += kTestRecordSize; },
        [&](auto& sizes) { sizes[index].content_bytes -= kTestRecordSize; },
        [&](auto& sizes) { sizes[index].content_bytes = 0; },
        [&](auto& sizes) { sizes[index].content_bytes = UINT32_MAX; },
        [&](auto& sizes) {
          sizes[index].content_bytes -= kTestRecordSize;
          sizes[index + 1].content_bytes += kTestRecordSize;
        },
        [&](auto& sizes) {
          sizes[index + 1].stored_bytes += std::exchange(sizes[index].stored_bytes, 0);
        }};
    for (const auto& edit : edits) {
      const Result<std::string> records = read_parts(
          files_.write_file("a.zst", compress_seekable(records_, kFrameBytes, edit)), 5, 600);
      EXPECT_TRUE(records.ok() ? *records == records_ : is_malformed_input(records.status()))
          << "index=" << index;
      refused_count += records.ok() ? 0 : 1;
    }
  }
  EXPECT_GT(refused_count, frame_count);
}

TEST_F(InputReaderTest, FalseSeekTableCannotMoveTheEndOfTheHeader) {
  const std::string header(2 * kFrameBytes, 'h');
  const std::string bytes = compress_seekable(header + records_, kFrameBytes, [](auto& sizes) {
    sizes[0].content_bytes -= kTestRecordSize;
  });
  EXPECT_TRUE(is_malformed_input(
      read_parts(files_.write_file("a.zst", bytes, header.size()), 3, 1000).status()));
}

TEST_F(InputReaderTest, SampleStaysNearTheStartOfALargeFrame) {
  const std::string records = make_test_records(100'000);
  std::string bytes = compress_zstd(records);
  bytes.resize(bytes.size() / 2);
  options_.is_sample = true;
  const ExtentResult sample =
      read_extents({storage::make_extent(files_.write_file("a.zst", bytes), 9'000'000, 500)})
          .front();
  ASSERT_EQ(sample.status, Status());
  ASSERT_EQ(sample.records.size(), 500U);
  EXPECT_EQ(records.find(sample.records) % kTestRecordSize, 0U);
}

TEST_F(InputReaderTest, EachSmallFileAddsProgressAndNoticesAnAbort) {
  constexpr size_t kFileCount = 1000;
  std::vector<proto::Extent> extents;
  extents.reserve(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    extents.push_back(
        make_whole_extent(files_.write_file(std::to_string(index), make_test_records(1))));
  }
  on_progress_ = [&] { return fractions_.size() < 100 ? Status() : absl::CancelledError(); };
  read_extents(extents, kFileCount);
  EXPECT_TRUE(absl::IsCancelled(reader_status_));
  EXPECT_EQ(std::ranges::adjacent_find(fractions_), fractions_.end());
  EXPECT_LT(fractions_.size(), kFileCount / 2);
}

}  // namespace
}  // namespace rangesort::input
