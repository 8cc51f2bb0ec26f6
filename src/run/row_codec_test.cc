// Blocks of rows whose fields are compressed, and whose keys are computed again.
#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "base/aligned_buffer.h"
#include "run/block_encoder.h"
#include "sort/byte_hash.h"
#include "sort/test_records.h"
#include "sort/typed_key.h"

namespace rangesort::test_records {
namespace {

using sort::ValueType;

struct TextRecord {
  std::string text;
  std::string key;  // Empty if it is the line.
};

struct Shape {
  std::string_view name;
  std::function<TextRecord(Random&)> make_record;
  double max_stored_fraction;  // Of the text.
};

std::string make_key(sort::TypedKeyField field, std::optional<std::string_view> value) {
  std::string key;
  RS_CHECK(sort::append_key_field(field, value, key).ok());
  return key;
}

std::string make_id(Random& random) { return fmt::format("{:016x}", random()); }

const Shape kShapes[] = {
    {"csv",
     [](Random& random) {
       const std::string id = fmt::format("JD{:012}", random() % 1'000'000'000);
       const std::string time = std::to_string(1'767'225'600'000 + random() % 86'400'000);
       return TextRecord{fmt::format("depot-{},{},{},{}\n", random() % 20, id, time,
                                     choose_value<std::string>(random, {"", "\"lost, found\""})),
                         make_key({}, id) + make_key({ValueType::kInt}, time)};
     },
     0.4},
    {"quoted descending key with CR LF",
     [](Random& random) {
       const std::string id = make_id(random);
       return TextRecord{fmt::format("{};\"{}\"\r\n", random() % 10, id),
                         make_key({.descending = true}, id)};
     },
     0.7},
    {"nulls first",
     [](Random& random) {
       const std::string weight = fmt::format("{}.{}", random() % 100, random() % 100);
       const bool is_null = random() % 3 == 0;
       return TextRecord{
           fmt::format("{}\t{}\tscanned at the depot\n", random() % 1000, is_null ? "" : weight),
           make_key({.type = ValueType::kFloat, .nulls_first = true},
                    is_null ? std::nullopt : std::optional(weight))};
     },
     0.35},
    {"json",
     [](Random& random) {
       const std::string id = make_id(random);
       const std::string time = fmt::format("2027-03-01T10:{:02}:00Z", random() % 60);
       return TextRecord{fmt::format("{{\"id\": \"{}\",\"time\":\"{}\"}}\n", id, time),
                         make_key({ValueType::kTimestamp}, time) + make_key({}, id)};
     },
     0.3},
    {"lines",
     [](Random& random) {
       return TextRecord{fmt::format("GET /parcels/{} 200\n", random() % 100'000)};
     },
     0.3},
};

class RowCodecTest : public testing::Test {
 protected:
  // Fills a block with rows of `shape`. One in `outlier_interval` suits no layout of the others.
  void create_rows(const Shape& shape, size_t outlier_interval = SIZE_MAX) {
    rows_.clear();
    offsets_ = {0};
    text_bytes_ = 0;
    const bool has_sources = random_() % 2 == 0;
    while (true) {
      TextRecord record = shape.make_record(random_);
      if (random_() % outlier_interval == 0) change_record(record);
      sort::RowContent content = {record.key, record.text};
      if (record.key.empty()) content.key = content.record.substr(0, record.text.size() - 1);
      if (has_sources) content.source = random_() % 4;
      if (rows_.size() + content.get_row_bytes() > run::kMaxBlockRecordBytes) break;
      rows_.resize(rows_.size() + content.get_row_bytes());
      sort::Row::write(content, std::span(rows_).last(content.get_row_bytes()));
      offsets_.push_back(rows_.size());
      text_bytes_ += record.text.size();
    }
    rows_.shrink_to_fit();
  }

  void change_record(TextRecord& record) {
    const size_t offset = random_() % record.text.size();
    switch (random_() % 4) {
      case 0:
        record.text[offset] = choose_value(random_, {'\0', '"', ',', '\xff'});
        break;
      case 1:
        record.text.insert(offset, random_() % choose_value<size_t>(random_, {20, 2000}), 'x');
        break;
      case 2:
        record.text.resize(offset + 1);
        break;
      default:
        record.key += make_id(random_);
    }
  }

  // The second block has the plan of a whole one.
  run::BlockHeader encode_rows() {
    run::BlockEncoder encoder(/*record_size=*/0, run::BlockCodec::kStrong, workspace_);
    block_.resize(run::kMaxBlockBytes);
    encoder.encode_records(rows_, {}, block_);
    const run::BlockHeader header = encoder.encode_records(rows_, {}, block_);
    block_.resize(header.block_bytes);
    block_.shrink_to_fit();
    return header;
  }

  Bytes get_rows(size_t begin_offset, size_t end_offset) const {
    return {rows_.data() + begin_offset, rows_.data() + end_offset};
  }

  Random random_{1};
  Bytes rows_;
  std::vector<size_t> offsets_;  // Of each row, and of the end.
  size_t text_bytes_ = 0;
  Bytes block_;
  Bytes workspace_ = Bytes(run::kCodecWorkspaceBytes + run::kMaxBlockRecordBytes);
  Bytes other_workspace_ = Bytes(run::kCodecWorkspaceBytes);
};

TEST_F(RowCodecTest, StoresNoKeys) {
  for (const Shape& shape : kShapes) {
    SCOPED_TRACE(shape.name);
    create_rows(shape);
    const run::BlockHeader header = encode_rows();
    EXPECT_EQ(header.codec, run::BlockCodec::kRows);
    EXPECT_LT(header.block_bytes, shape.max_stored_fraction * static_cast<double>(text_bytes_));
  }
}

TEST_F(RowCodecTest, RestoresWholeBlocksPartsRowsAndSlices) {
  std::map<run::BlockCodec, size_t> block_counts;
  for (size_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    create_rows(kShapes[seed % std::size(kShapes)], choose_value<size_t>(random_, {1, 10, 200}));
    const run::BlockHeader header = encode_rows();
    ++block_counts[header.codec];
    Bytes decoded(rows_.size());
    ASSERT_TRUE(run::decode_block(block_, 1, {}, decoded, workspace_).ok());
    ASSERT_EQ(decoded, rows_);

    run::BlockReader reader = run::BlockReader::open(block_, 1, {}, workspace_).value();
    ASSERT_TRUE(std::ranges::equal(reader.list_row_offsets(),
                                   std::span(offsets_).first(offsets_.size() - 1)));
    for (int count = 0; count < 20; ++count) {
      const size_t index = random_() % (offsets_.size() - 1);
      const size_t max_count =
          std::min(offsets_.size() - 1 - index, choose_value<size_t>(random_, {2, 20, SIZE_MAX}));
      const size_t begin = offsets_[index];
      const size_t end = offsets_[index + 1 + random_() % max_count];
      ASSERT_EQ(reader.read_row_key(begin), sort::Row(&rows_[begin]).get_key());
      Bytes part(end - begin);
      ASSERT_TRUE(
          run::decode_verified_records(block_, header, 1, begin, part, other_workspace_).ok());
      ASSERT_EQ(part, get_rows(begin, end));

      Bytes slice(run::kBlockHeaderBytes + part.size());
      reader.write_slice(begin, end, slice);
      std::ranges::fill(part, std::byte{});
      ASSERT_TRUE(run::decode_block(slice, 1, {0, begin}, part, other_workspace_).ok());
      ASSERT_EQ(part, get_rows(begin, end));
    }
  }
  EXPECT_GT(block_counts[run::BlockCodec::kRows], 40);
  EXPECT_GT(block_counts[run::BlockCodec::kStrong], 10);
}

TEST_F(RowCodecTest, RefusesAPartThatDividesARow) {
  create_rows(kShapes[0]);
  const run::BlockHeader header = encode_rows();
  Bytes part(offsets_[2] - 1);
  for (const size_t offset : {0, 1}) {
    EXPECT_EQ(run::decode_verified_records(block_, header, 1, offset, part, workspace_).ok(),
              false);
    part.push_back({});
  }
}

// A payload with a matching checksum may decode to other rows, but accesses only its own memory.
TEST_F(RowCodecTest, DetectsEveryChangedByte) {
  for (const Shape& shape : kShapes) {
    create_rows(shape, /*outlier_interval=*/500);
    ASSERT_EQ(encode_rows().codec, run::BlockCodec::kRows);
    Bytes decoded(rows_.size());
    for (int count = 0; count < 300; ++count) {
      Bytes block = block_;
      block[random_() % choose_value<size_t>(random_, {100, block.size()})] ^=
          static_cast<std::byte>(1 + random_() % 255);
      ASSERT_TRUE(absl::IsDataLoss(run::decode_block(block, 1, {}, decoded, workspace_).status()));
      const uint64_t checksum =
          sort::hash_with_context(std::span(block).subspan(sizeof(uint64_t)), {0, 0});
      std::memcpy(block.data(), &checksum, sizeof checksum);
      const Status status = run::decode_block(block, 1, {}, decoded, workspace_).status();
      ASSERT_TRUE(status.ok() ? sort::has_whole_rows(decoded) : absl::IsDataLoss(status));
    }
  }
}

}  // namespace
}  // namespace rangesort::test_records
