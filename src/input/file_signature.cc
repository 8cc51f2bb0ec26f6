#include "input/file_signature.h"

#include <regex>
#include <vector>

namespace rangesort::input {
namespace {

struct Format {
  std::string_view name;
  std::regex signature;
  size_t offset = 0;
};

// A short or printable magic number is extended by the fixed bytes that follow it, because a key
// may start with `PAR1` or `ORC`.
std::vector<Format> make_formats() {
  using Regex = std::regex;
  return {
      {"gzip data", Regex(R"(\x1f\x8b\x08[\x00-\x1f][\s\S]{4}[\x00\x02\x04])")},
      // The frame descriptors without a dictionary, or the skippable frame of pzstd.
      {"zstd data",
       Regex(
           R"(\x28\xb5\x2f\xfd[\x00\x04\x20\x24\x40\x44\x60\x64\x80\x84\xa0\xa4\xc0\xc4\xe0\xe4])")},
      {"zstd data", Regex(R"(\x50\x2a\x4d\x18\x04\x00\x00\x00)")},
      {"LZ4 data", Regex(R"(\x04\x22\x4d\x18[\x40-\x7f][\x40\x50\x60\x70])")},
      {"bzip2 data", Regex(R"(BZh[1-9]1AY&SY)")},
      {"xz data", Regex(R"(\xfd7zXZ\x00\x00)")},
      {"Snappy data", Regex(R"(\xff\x06\x00\x00sNaPpY)")},
      {"a 7z archive", Regex(R"(7z\xbc\xaf\x27\x1c\x00)")},
      {"a zip archive", Regex(R"(PK\x03\x04[\x0a-\x3f][\x00\x03])")},
      {"a tar archive", Regex(R"(ustar(\x0000|  \x00))"), 257},
      {"a Parquet file", Regex(R"(PAR1\x15[\x00\x04\x06]\x15)")},
      {"an ORC file", Regex(R"(ORC(\x0a|[\s\S]\x00\x00\x0a))")},
      {"an Avro file", Regex(R"(Obj\x01[\s\S]{2,3}avro\.)")},
      {"an Arrow file", Regex(R"(ARROW1\x00\x00\xff\xff\xff\xff)")},
      {"UTF-16 text", Regex(R"(\xff\xfe([^\x00-\x08]\x00){16}|\xfe\xff(\x00[^\x00-\x08]){16})")},
  };
}

}  // namespace

std::optional<std::string_view> identify_format(std::string_view head) {
  static const std::vector<Format> formats = make_formats();
  for (const auto& [name, signature, offset] : formats) {
    if (offset < head.size() && std::regex_search(head.begin() + offset, head.end(), signature,
                                                  std::regex_constants::match_continuous)) {
      return name;
    }
  }
  return std::nullopt;
}

}  // namespace rangesort::input
