#include "input/file_signature.h"

#include <gtest/gtest.h>
#include <libdeflate.h>
#include <lz4frame.h>
#include <zstd.h>

#include <random>
#include <string>

namespace rangesort::input {
namespace {

using namespace std::string_literals;

std::optional<std::string_view> identify_content(std::string_view content) {
  const size_t sample_bytes = std::min(content.size(), kFormatSampleBytes);
  const auto format =
      identify_format({content.substr(0, sample_bytes),
                       content.substr(content.size() - sample_bytes), content.size()});
  EXPECT_TRUE(!format || has_signature(content.substr(0, kSignatureBytes)));
  return format;
}

std::string make_random_bytes(size_t size_bytes, uint32_t value_count, std::mt19937& random) {
  std::string bytes(size_bytes, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random() % value_count);
  return bytes;
}

template <typename Compressor>
std::string compress_content(const std::string& content, const Compressor& compress) {
  std::string output(2 * content.size() + 1000, '\0');
  output.resize(compress(output.data(), output.size(), content.data(), content.size()));
  return output;
}

size_t compress_gzip(char* output, size_t capacity, const char* input, size_t size_bytes) {
  libdeflate_compressor* const compressor = libdeflate_alloc_compressor(1);
  capacity = libdeflate_gzip_compress(compressor, input, size_bytes, output, capacity);
  libdeflate_free_compressor(compressor);
  return capacity;
}

TEST(FileSignatureTest, IdentifiesCompressedDataOfAnySizeAndEntropy) {
  std::mt19937 random(1);
  for (const size_t size_bytes : {0, 100, 20'000, 200'000, 1'000'000}) {
    for (const uint32_t value_count : {1, 16, 256}) {
      SCOPED_TRACE(testing::Message() << size_bytes << " bytes of " << value_count << " values");
      const std::string content = make_random_bytes(size_bytes, value_count, random);
      const std::string zstd =
          compress_content(content, [](auto... buffers) { return ZSTD_compress(buffers..., 1); });
      const std::string lz4 = compress_content(
          content, [](auto... buffers) { return LZ4F_compressFrame(buffers..., nullptr); });
      for (const std::string& padding : {""s, std::string(37, '\0')}) {
        EXPECT_EQ(identify_content(compress_content(content, compress_gzip) + padding),
                  "gzip data");
        EXPECT_EQ(identify_content(zstd + padding), "zstd data");
        EXPECT_EQ(identify_content("\x50\x2a\x4d\x18\4\0\0\0size"s.append(zstd)), "zstd data");
        EXPECT_EQ(identify_content(lz4 + padding), "LZ4 data");
      }
    }
  }
}

TEST(FileSignatureTest, IdentifiesTableFormats) {
  EXPECT_EQ(identify_content("PAR1data\x15\x02\x19\x1c\4\0\0\0PAR1"s), "a Parquet file");
  EXPECT_EQ(identify_content("ORCdata\x82\xf4\x03\x03ORC\x19"), "an ORC file");
  EXPECT_EQ(identify_content("Obj\x01\x04\x16"
                             "avro.schema"),
            "an Avro file");
  EXPECT_EQ(identify_content("ARROW1\0\0\xff\xff\xff\xff....\4\0\0\0ARROW1"s), "an Arrow file");
}

TEST(FileSignatureTest, AcceptsRandomRecordsThatStartWithASignature) {
  std::mt19937 random(2);
  for (const std::string& signature :
       {"\x1f\x8b\x08"s, "\x1f\x8b\x08\0"s, "\x28\xb5\x2f\xfd"s, "\x50\x2a\x4d\x18"s,
        "\x04\x22\x4d\x18"s, "BZh9"s, "\xfd\x37zXZ\0"s, "PK\x03\x04"s, "PAR1"s, "ORC"s, "Obj\x01"s,
        "ARROW1\0\0"s, "\xff\xfe"s}) {
    const std::string bytes = make_random_bytes(2'000'000, 256, random);
    for (size_t index = 0; index < 4000; ++index) {
      const size_t size_bytes = index % 10 == 0 ? 400'000 : 100 * (1 + index % 300);
      const std::string content = signature + bytes.substr(index * 97, size_bytes);
      ASSERT_TRUE(has_signature(content));
      ASSERT_EQ(identify_content(content), std::nullopt) << index;
    }
  }
}

}  // namespace
}  // namespace rangesort::input
