#include "input/file_signature.h"

#include <gtest/gtest.h>
#include <lz4frame.h>

#include <random>
#include <string>

#include "compression/test_streams.h"

namespace rangesort::input {
namespace {

using namespace std::string_literals;

std::string make_random_bytes(size_t size_bytes, uint32_t value_count, std::mt19937& random) {
  std::string bytes(size_bytes, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random() % value_count);
  return bytes;
}

std::string compress_lz4(const std::string& content) {
  std::string output(2 * content.size() + 1000, '\0');
  output.resize(
      LZ4F_compressFrame(output.data(), output.size(), content.data(), content.size(), nullptr));
  return output;
}

TEST(FileSignatureTest, IdentifiesCompressedDataOfAnySizeAndEntropy) {
  std::mt19937 random(1);
  for (const size_t size_bytes : {0, 100, 20'000, 200'000, 1'000'000}) {
    for (const uint32_t value_count : {1, 16, 256}) {
      SCOPED_TRACE(testing::Message() << size_bytes << " bytes of " << value_count << " values");
      const std::string content = make_random_bytes(size_bytes, value_count, random);
      const std::string zstd = compression::compress_zstd(content);
      const std::string lz4 = compress_lz4(content);
      for (const std::string& padding : {""s, std::string(37, '\0')}) {
        EXPECT_EQ(identify_format(compression::compress_gzip(content) + padding), "gzip data");
        EXPECT_EQ(identify_format(zstd + padding), "zstd data");
        EXPECT_EQ(identify_format("\x50\x2a\x4d\x18\4\0\0\0size"s.append(zstd)), "zstd data");
        EXPECT_EQ(identify_format(lz4 + padding), "LZ4 data");
      }
    }
  }
}

TEST(FileSignatureTest, IdentifiesTableFormats) {
  EXPECT_EQ(identify_format("PAR1\x15\x04\x15\x30"), "a Parquet file");
  EXPECT_EQ(identify_format("ORC\x0a\x06"), "an ORC file");
  EXPECT_EQ(identify_format("Obj\x01\x04\x16"
                            "avro.schema"),
            "an Avro file");
  EXPECT_EQ(identify_format("ARROW1\0\0\xff\xff\xff\xff"s), "an Arrow file");
}

TEST(FileSignatureTest, AcceptsTextKeysThatStartWithAMagicNumber) {
  for (const char* key : {"PAR1", "ORC", "BZh9", "Obj", "ARROW1", "PK", "7z"}) {
    EXPECT_EQ(identify_format(key + std::string(600, '0')), std::nullopt) << key;
  }
}

TEST(FileSignatureTest, AcceptsRandomRecords) {
  std::mt19937 random(2);
  const std::string bytes = make_random_bytes(200'000, 256, random);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    ASSERT_EQ(identify_format(std::string_view(bytes).substr(offset)), std::nullopt) << offset;
  }
}

}  // namespace
}  // namespace rangesort::input
