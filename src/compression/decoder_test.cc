#include "compression/decoder.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/sizes.h"
#include "base/test_records.h"
#include "compression/column_frame.h"
#include "compression/test_streams.h"

namespace rangesort::compression {
namespace {

std::string make_content(size_t line_count) {
  std::string content;
  for (size_t index = 0; index < line_count; ++index) content += fmt::format("{}\n", index * index);
  return content;
}

// Returns the content, with '|' at the end of each frame.
Result<std::string> decode_in_pieces(Decoder& decoder, const std::string& data, size_t input_bytes,
                                     size_t output_bytes) {
  std::string content;
  std::string buffer(output_bytes, '\0');
  for (auto rest = as_bytes(std::span(data)); !rest.empty() || !decoder.is_at_boundary();) {
    std::span<const std::byte> input = rest.first(std::min(rest.size(), input_bytes));
    std::span<std::byte> output = as_writable_bytes(std::span(buffer));
    RS_RETURN_IF_ERROR(decoder.decode(input, output));
    if (rest.empty() && output.size() == buffer.size()) return absl::OutOfRangeError("truncated");
    rest = rest.subspan(input.data() - rest.data());
    content.append(buffer, 0, buffer.size() - output.size());
    if (decoder.is_at_boundary()) content += '|';
  }
  return content;
}

TEST(DecoderTest, DecodesColumnFramesBetweenZstdFrames) {
  const std::vector<std::byte> records = make_structured_records(/*seed=*/1, 100, 50);
  const columnar::Table table = {records.data(), 100, 50};
  std::vector<std::byte> workspace(kMiB);
  std::string frame(records.size(), '\0');
  frame.resize(encode_column_frame(table, columnar::learn_plan(table, 16).fields,
                                   as_writable_bytes(std::span(frame)), workspace));
  const std::string content(reinterpret_cast<const char*>(records.data()), records.size());
  const std::string data = compress_zstd("a") + frame + frame + compress_zstd("b") + frame;
  for (const size_t piece_bytes : {1, 17, 100'000}) {
    for (const size_t workspace_bytes : {uint64_t{0}, kMiB}) {
      const auto decoder = make_frame_stream_decoder(std::span(workspace).first(workspace_bytes));
      EXPECT_EQ(decode_in_pieces(*decoder, data, piece_bytes, piece_bytes).value(),
                fmt::format("a|{0}|{0}|b|{0}|", content));
      EXPECT_EQ(decoder->get_required_bytes(), kMiB);
    }
  }
  const auto decode = [&](const std::string& bytes, size_t workspace_bytes = kMiB) {
    return decode_in_pieces(*make_frame_stream_decoder(std::span(workspace).first(workspace_bytes)),
                            bytes, 1000, 1000);
  };
  EXPECT_TRUE(absl::IsResourceExhausted(decode(frame, kMiB - 8).status()));
  for (size_t index = 1; index < frame.size(); index += 1 + index / 40) {
    EXPECT_TRUE(absl::IsOutOfRange(decode(frame.substr(0, index)).status()));
    std::string damaged = frame;
    damaged[index] ^= 1;
    // Some bits have no meaning.
    EXPECT_EQ(decode(damaged).value_or(content + '|'), content + '|') << "index=" << index;
  }
}

TEST(DecoderTest, StopsAtEachFrameEndWhateverTheBufferSizes) {
  const std::string first = make_content(3000);
  const std::string expected = first + "||second|";
  for (const size_t input_bytes : {1, 2, 5, 17, 19, 100'000}) {
    for (const size_t output_bytes : {1, 1000, 100'000}) {
      const auto gzip = make_gzip_decoder();
      EXPECT_EQ(decode_in_pieces(*gzip,
                                 compress_gzip(first) + compress_gzip("") + compress_gzip("second"),
                                 input_bytes, output_bytes)
                    .value(),
                expected);
      const auto zstd = make_zstd_decoder({});
      EXPECT_EQ(decode_in_pieces(*zstd,
                                 compress_zstd(first) + compress_zstd("") + compress_zstd("second"),
                                 input_bytes, output_bytes)
                    .value(),
                expected);
    }
  }
}

TEST(DecoderTest, NeedsExactlyTheWorkspaceThatItReports) {
  for (const size_t line_count : {0, 100, 20'000, 300'000}) {
    const std::string content = make_content(line_count);
    const std::string frame = compress_zstd(content);
    const auto heap_decoder = make_zstd_decoder({});
    ASSERT_TRUE(decode_in_pieces(*heap_decoder, frame, kKiB, kKiB).ok());
    std::vector<std::byte> workspace(heap_decoder->get_required_bytes());
    EXPECT_EQ(decode_in_pieces(*make_zstd_decoder(workspace), frame, kKiB, kKiB).value(),
              content + '|');
    workspace.pop_back();
    EXPECT_TRUE(absl::IsResourceExhausted(
        decode_in_pieces(*make_zstd_decoder(workspace), frame, 8 * kMiB, 8 * kMiB).status()));
  }
}

}  // namespace
}  // namespace rangesort::compression
