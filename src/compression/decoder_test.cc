#include "compression/decoder.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/sizes.h"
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
