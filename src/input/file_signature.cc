#include "input/file_signature.h"

#include <libdeflate.h>
#include <lz4frame.h>
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <memory>
#include <vector>

namespace rangesort::input {
namespace {

using namespace std::string_view_literals;

// Random bytes do not decode to this much: an invalid code or distance comes first.
constexpr size_t kDecodedBytes = 16384;
constexpr size_t kNotFound = std::string_view::npos;

// Little-endian; bytes beyond `data` count as zero.
uint64_t load_integer(std::string_view data, size_t offset, size_t size_bytes) {
  uint64_t value = 0;
  if (offset < data.size()) {
    std::memcpy(&value, &data[offset], std::min(size_bytes, data.size() - offset));
  }
  return value;
}

bool has_text_at(std::string_view data, size_t offset, std::string_view text) {
  return offset <= data.size() && data.substr(offset).starts_with(text);
}

bool has_crc32(std::string_view data, size_t offset, size_t size_bytes, size_t crc_offset) {
  return data.size() >= std::max(offset + size_bytes, crc_offset + 4) &&
         libdeflate_crc32(0, &data[offset], size_bytes) == load_integer(data, crc_offset, 4);
}

bool is_gzip(const FileSample& sample) {
  const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)> decompressor(
      libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  std::array<char, kDecodedBytes> output;
  size_t input_bytes = 0;
  size_t output_bytes = 0;
  const libdeflate_result result =
      libdeflate_gzip_decompress_ex(decompressor.get(), sample.head.data(), sample.head.size(),
                                    output.data(), output.size(), &input_bytes, &output_bytes);
  // The decoder reads zeros beyond the input, so a file that is too short for any header and
  // trailer around the output proves nothing. Deflate expands at most 1032-fold.
  return result == LIBDEFLATE_SUCCESS || (result == LIBDEFLATE_INSUFFICIENT_SPACE &&
                                          sample.head.size() > kDecodedBytes / 1032 + 18);
}

// An uncompressed block has no structure, so what follows it must be valid too.
bool is_zstd(const FileSample& sample) {
  std::string_view data = sample.head;
  // pzstd writes a skippable frame first.
  if ((load_integer(data, 0, 4) & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START) {
    data.remove_prefix(std::min<uint64_t>(data.size(), 8 + load_integer(data, 4, 4)));
    return load_integer(data, 0, 4) == ZSTD_MAGICNUMBER;
  }
  const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(),
                                                                   ZSTD_freeDCtx);
  // Unlike the streaming interface, this one allocates no window, which may have gigabytes.
  ZSTD_decompressBegin(context.get());
  const bool has_checksum = (load_integer(data, 4, 1) & 4) != 0;
  std::vector<char> output(3 * size_t{ZSTD_BLOCKSIZE_MAX});
  for (size_t decoded_bytes = 0; output.size() - decoded_bytes >= ZSTD_BLOCKSIZE_MAX;) {
    const size_t input_bytes = ZSTD_nextSrcSizeToDecompress(context.get());
    if (input_bytes == 0) {
      const uint64_t next_magic = load_integer(data, 0, 4);
      return has_checksum || next_magic == 0 || next_magic == ZSTD_MAGICNUMBER ||
             (next_magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
    }
    if (input_bytes > ZSTD_BLOCKSIZE_MAX) return false;
    if (input_bytes > data.size()) return sample.head.size() < sample.size_bytes;
    const size_t result = ZSTD_decompressContinue(context.get(), &output[decoded_bytes],
                                                  ZSTD_BLOCKSIZE_MAX, data.data(), input_bytes);
    if (ZSTD_isError(result) != 0) return false;
    decoded_bytes += result;
    data.remove_prefix(input_bytes);
  }
  return true;
}

// The header has a checksum of one byte, and the first block's size has a limit.
bool is_lz4(const FileSample& sample) {
  LZ4F_dctx* context = nullptr;
  if (LZ4F_isError(LZ4F_createDecompressionContext(&context, LZ4F_VERSION)) != 0) return false;
  LZ4F_frameInfo_t frame{};
  size_t header_bytes = sample.head.size();
  const size_t result = LZ4F_getFrameInfo(context, &frame, sample.head.data(), &header_bytes);
  LZ4F_freeDecompressionContext(context);
  constexpr uint64_t kMaxBlockBytes = uint64_t{4} << 20;
  return LZ4F_isError(result) == 0 && (load_integer(sample.head, header_bytes, 4) & INT32_MAX) <=
                                          std::min(kMaxBlockBytes, sample.size_bytes);
}

// A block size, the signature of the first block, and later the start of a Huffman-coded stream.
bool is_bzip2(const FileSample& sample) {
  const uint64_t level = load_integer(sample.head, 3, 1);
  return level >= '1' && level <= '9' && has_text_at(sample.head, 4, "1AY&SY") &&
         load_integer(sample.head, 14, 1) < 0x08;
}

bool is_xz(const FileSample& sample) { return has_crc32(sample.head, 6, 2, 8); }
bool is_7z(const FileSample& sample) { return has_crc32(sample.head, 12, 20, 8); }
bool is_snappy(const FileSample& sample) { return has_text_at(sample.head, 4, "sNaPpY"); }

// The central directory and its end record.
bool is_zip(const FileSample& sample) {
  const size_t end_offset = sample.tail.rfind("PK\x05\x06");
  return end_offset != kNotFound && sample.tail.rfind("PK\x01\x02", end_offset) != kNotFound;
}

// The octal sum of the header's bytes, with spaces in place of itself.
bool is_tar(const FileSample& sample) {
  constexpr size_t kSumOffset = 148;
  constexpr size_t kSumBytes = 8;
  if (sample.head.size() < kSignatureBytes) return false;
  uint64_t sum = 0;
  for (size_t offset = 0; offset < kSignatureBytes; ++offset) {
    const bool is_in_sum = offset >= kSumOffset && offset < kSumOffset + kSumBytes;
    sum += is_in_sum ? ' ' : static_cast<uint8_t>(sample.head[offset]);
  }
  uint64_t stored_sum = 0;
  std::from_chars(&sample.head[kSumOffset], &sample.head[kSumOffset + kSumBytes], stored_sum, 8);
  return sum == stored_sum;
}

// The footer's size and signature end the file, and the footer starts with a Thrift i32 field 1.
bool is_parquet(const FileSample& sample) {
  constexpr char kVersionField = 0x15;
  const size_t signature_offset = sample.tail.rfind("PAR1");
  if (signature_offset == kNotFound || signature_offset < 8) return false;
  const size_t size_offset = signature_offset - 4;
  const uint64_t footer_bytes = load_integer(sample.tail, size_offset, 4);
  if (footer_bytes <= size_offset) return sample.tail[size_offset - footer_bytes] == kVersionField;
  // The footer starts before the sample. The first page's header has the same first field.
  return footer_bytes < sample.size_bytes && sample.head[4] == kVersionField;
}

// The postscript ends with the signature as protobuf field 8000, followed by its size.
bool is_orc(const FileSample& sample) {
  return sample.tail.rfind("\x82\xf4\x03\x03ORC") != kNotFound;
}

// The header's metadata has this key, preceded by its length.
bool is_avro(const FileSample& sample) {
  return sample.head.find(
             "\x16"
             "avro.schema") != kNotFound;
}

// The first message follows the signature, and the signature recurs after the footer.
bool is_arrow(const FileSample& sample) {
  const size_t offset = sample.tail.rfind("ARROW1");
  return offset != kNotFound && offset >= 4 && has_text_at(sample.head, 8, "\xff\xff\xff\xff") &&
         load_integer(sample.tail, offset - 4, 4) < sample.size_bytes;
}

// After the byte-order mark, characters of the Latin-1 range, each with a zero byte.
bool is_utf16(const FileSample& sample) {
  constexpr size_t kCheckedBytes = 64;
  if (sample.head.size() < kCheckedBytes) return false;
  const int shift = sample.head[0] == '\xfe' ? 8 : 0;
  for (size_t offset = 2; offset < kCheckedBytes; offset += 2) {
    const uint64_t unit = load_integer(sample.head, offset, 2);
    if (unit >> shift << shift != unit || unit >> shift < '\t' || unit >> shift > 0xff)
      return false;
  }
  return true;
}

struct Format {
  std::string_view name;
  std::string_view signature;
  bool (*is_confirmed)(const FileSample&);
  size_t signature_offset = 0;
};

constexpr auto kFormats = std::to_array<Format>({
    {"gzip data", "\x1f\x8b\x08", is_gzip},
    {"zstd data", "\x28\xb5\x2f\xfd", is_zstd},
    {"zstd data", "\x50\x2a\x4d\x18", is_zstd},
    {"LZ4 data", "\x04\x22\x4d\x18", is_lz4},
    {"bzip2 data", "BZh", is_bzip2},
    {"xz data", "\xfd\x37zXZ\0"sv, is_xz},
    {"Snappy data", "\xff\x06\0\0"sv, is_snappy},
    {"a 7z archive", "7z\xbc\xaf\x27\x1c", is_7z},
    {"a zip archive", "PK\x03\x04", is_zip},
    {"a tar archive", "ustar", is_tar, 257},
    {"a Parquet file", "PAR1", is_parquet},
    {"an ORC file", "ORC", is_orc},
    {"an Avro file", "Obj\x01", is_avro},
    {"UTF-16 text", "\xff\xfe", is_utf16},
    {"UTF-16 text", "\xfe\xff", is_utf16},
    {"an Arrow file", "ARROW1\0\0"sv, is_arrow},
});

}  // namespace

bool has_signature(std::string_view head) {
  return std::ranges::any_of(kFormats, [&](const Format& format) {
    return has_text_at(head, format.signature_offset, format.signature);
  });
}

std::optional<std::string_view> identify_format(const FileSample& sample) {
  for (const Format& format : kFormats) {
    if (has_text_at(sample.head, format.signature_offset, format.signature) &&
        format.is_confirmed(sample)) {
      return format.name;
    }
  }
  return std::nullopt;
}

}  // namespace rangesort::input
