#include "compression/frame_encoder.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/test_records.h"
#include "compression/record_frame_encoder.h"
#include "compression/record_matcher.h"

namespace rangesort::compression {
namespace {

using Bytes = std::vector<std::byte>;

// Unlike FrameEncoder, this also verifies the frame's checksum.
void expect_decodes_to(std::span<const std::byte> frame, std::span<const std::byte> content) {
  Bytes decoded(content.size());
  ASSERT_EQ(FrameDecoder().decode_frame(frame, decoded), Status());
  ASSERT_TRUE(std::ranges::equal(decoded, content));
}

class FrameEncoderTest : public testing::Test {
 protected:
  static constexpr uint32_t kRecordSize = 128;
  static constexpr size_t kRecordCount = kMaxFrameContentBytes / kRecordSize;

  void SetUp() override {
    if (!has_avx2()) GTEST_SKIP() << "only libzstd writes frames without AVX2";
  }

  // Returns the size of the frame, or 0 if the encoder declines.
  size_t check_round_trip(RecordFrameEncoder& encoder, const Bytes& content) {
    std::ranges::fill(workspace_, static_cast<std::byte>(random_()));
    Bytes frame(get_max_frame_bytes(content.size()));
    frame.resize(encoder.encode_frame(content, frame, workspace_));
    if (!frame.empty()) expect_decodes_to(frame, content);
    return frame.size();
  }

  // Each record has one of 50 values of 24 bytes between two random numbers. With `shifts_value`,
  // that is at a random offset, where only the library finds it.
  Bytes make_frame_content(bool shifts_value) {
    Bytes content(kRecordCount * kRecordSize);
    const auto generate_bytes = [](std::byte* bytes, size_t count, auto&& random) {
      std::generate_n(bytes, count, [&] { return static_cast<std::byte>(random()); });
    };
    for (size_t offset = 0; offset < content.size(); offset += kRecordSize) {
      generate_bytes(&content[offset + 26], 4, random_);
      generate_bytes(&content[offset + 54], 4, random_);
      generate_bytes(&content[offset + (shifts_value ? 60 + random_() % 40 : 30)], 24,
                     std::minstd_rand(1 + random_() % 50));
    }
    return content;
  }

  size_t encode_frame(FrameEncoder& encoder, const Bytes& content,
                      uint64_t known_file_bytes = kGiB) {
    Bytes output(get_max_frame_bytes(content.size()));
    const std::span<const std::byte> frame =
        encoder.encode_frame(content, known_file_bytes, output).value();
    expect_decodes_to(frame, content);
    return frame.size();
  }

  std::mt19937_64 random_{1};
  Bytes workspace_ = Bytes(FrameEncoder::kWorkspaceBytes);
};

TEST_F(FrameEncoderTest, LibraryDecodesRandomRecordsWithTablesAndFieldsOfOtherRecords) {
  constexpr int kSeedCount = 80;
  constexpr int kFrameCount = 3;
  int encoded_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    const uint32_t record_size = 16 + random_() % (1008 >> seed % 8);
    SCOPED_TRACE(fmt::format("seed={} record_size={}", seed, record_size));
    std::optional<RecordFrameEncoder> encoder;
    for (int index = 0; index < kFrameCount; ++index) {
      const size_t max_record_count = kMaxFrameContentBytes / record_size;
      const size_t record_count =
          random_() % 3 == 0 ? max_record_count : 1 + random_() % max_record_count;
      const Bytes content = make_structured_records(seed + index / 2, record_size, record_count);
      if (!encoder) encoder.emplace(record_size, choose_fields(content, record_size));
      encoded_count += check_round_trip(*encoder, content) > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(encoded_count, kSeedCount * kFrameCount * 9 / 10);
}

TEST_F(FrameEncoderTest, LibraryDecodesEveryLengthOfLiteralsAndMatches) {
  for (const bool varies_literals : {false, true}) {
    RecordFrameEncoder encoder(16, {});
    for (size_t length = 1; length < 100'000; length += 1 + length / 12) {
      SCOPED_TRACE(fmt::format("varies_literals={} length={}", varies_literals, length));
      Bytes content(round_up(2 * length + 4000, 16));
      content.resize(std::min(content.size(), kMaxBlockContentBytes));
      if (varies_literals) {
        std::generate_n(&content[500], length, [&] { return std::byte(1 + random_() % 16); });
      } else {
        content[500] = content[517 + length] = std::byte{1};
      }
      EXPECT_EQ(check_round_trip(encoder, content) > 0, !varies_literals || length < 65'536);
    }
  }
}

TEST_F(FrameEncoderTest, FindsFixedFieldAndDelimiter) {
  Bytes content = make_frame_content(/*shifts_value=*/false);
  RecordFields fields = choose_fields(content, kRecordSize);
  ASSERT_EQ(fields.fixed_fields.size(), 1);
  EXPECT_NEAR(fields.fixed_fields[0].offset, 34, 4);
  EXPECT_EQ(fields.text_field.size, 0);
  for (size_t offset = 0; offset < content.size(); offset += kRecordSize) {
    content[offset + 100 + random_() % 8] = std::byte{';'};
  }
  fields = choose_fields(content, kRecordSize);
  EXPECT_EQ(fields.delimiter, std::byte{';'});
  EXPECT_EQ(fields.text_field.offset, 100);
  EXPECT_EQ(fields.text_field.size, 28);
}

TEST_F(FrameEncoderTest, FollowsChangesOfTheRecordsAndStaysNearTheLibrarysSize) {
  Bytes library_workspace(FrameEncoder::kWorkspaceBytes);
  FrameEncoder library_encoder(library_workspace, /*record_size=*/1);
  FrameEncoder encoder(workspace_, kRecordSize);
  for (const bool shifts_value : {false, true, false}) {
    const Bytes content = make_frame_content(shifts_value);
    const size_t library_bytes = encode_frame(library_encoder, content);
    const uint64_t earlier_count = encoder.get_record_frame_count();
    for (int index = 0; index < 20; ++index) {
      EXPECT_LE(encode_frame(encoder, content), library_bytes * 9 / 8);
    }
    EXPECT_EQ(encoder.get_record_frame_count() > earlier_count, !shifts_value);
  }
  EXPECT_EQ(library_encoder.get_record_frame_count(), 0);
}

TEST_F(FrameEncoderTest, KeepsItsEncoderAfterOneUnsuitableFrame) {
  FrameEncoder encoder(workspace_, kRecordSize);
  for (const bool shifts_value : {false, true, false}) {
    encode_frame(encoder, make_frame_content(shifts_value));
  }
  EXPECT_EQ(encoder.get_record_frame_count(), 2);
}

TEST_F(FrameEncoderTest, SmallFileIsNotProbed) {
  FrameEncoder encoder(workspace_, kRecordSize);
  encode_frame(encoder, make_frame_content(/*shifts_value=*/false), 4 * kMaxFrameContentBytes);
  EXPECT_EQ(encoder.get_record_frame_count(), 0);
}

}  // namespace
}  // namespace rangesort::compression
