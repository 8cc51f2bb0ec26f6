#include "input/file_signature.h"

#include <regex>
#include <vector>

namespace rangesort::input {
namespace {

struct Format {
  std::string_view name;
  std::string_view magic_number;  // Spares most files the regex, which takes 0.2 microseconds.
  std::regex suffix;
  size_t offset = 0;
};

// A short or printable magic number is extended by the fixed bytes that follow it, because a key
// may start with `PAR1` or `ORC`.
std::vector<Format> make_formats() {
  using Regex = std::regex;
  return {
      {"gzip data", "\x1f\x8b\x08", Regex(R"([\x00-\x1f][\s\S]{4}[\x00\x02\x04])")},
      // The frame descriptors without a dictionary, or the skippable frame of pzstd.
      {"zstd data", "\x28\xb5\x2f\xfd",
       Regex(R"([\x00\x04\x20\x24\x40\x44\x60\x64\x80\x84\xa0\xa4\xc0\xc4\xe0\xe4])")},
      {"zstd data", "P*M\x18", Regex(R"(\x04\x00\x00\x00)")},
      {"column frames of rangesort", "\x8eRSC", Regex(R"(\x04)")},
      {"LZ4 data", "\x04\x22\x4d\x18", Regex(R"([\x40-\x7f][\x40\x50\x60\x70])")},
      {"bzip2 data", "BZh", Regex(R"([1-9]1AY&SY)")},
      {"xz data", "\xfd", Regex(R"(7zXZ\x00\x00)")},
      {"Snappy data", "\xff\x06", Regex(R"(\x00\x00sNaPpY)")},
      {"a 7z archive", "7z", Regex(R"(\xbc\xaf\x27\x1c\x00)")},
      {"a zip archive", "PK\x03\x04", Regex(R"([\x0a-\x3f][\x00\x03])")},
      {"a tar archive", "ustar", Regex(R"(\x0000|  \x00)"), 257},
      {"a Parquet file", "PAR1", Regex(R"(\x15[\x00\x04\x06]\x15)")},
      {"an ORC file", "ORC", Regex(R"(\x0a|[\s\S]\x00\x00\x0a)")},
      {"an Avro file", "Obj\x01", Regex(R"([\s\S]{2,3}avro\.)")},
      {"an Arrow file", "ARROW1", Regex(R"(\x00\x00\xff\xff\xff\xff)")},
      {"UTF-16 text", "\xff\xfe", Regex(R"(([^\x00-\x08]\x00){16})")},
      {"UTF-16 text", "\xfe\xff", Regex(R"((\x00[^\x00-\x08]){16})")},
  };
}

}  // namespace

std::optional<std::string_view> identify_format(std::string_view head) {
  static const std::vector<Format> formats = make_formats();
  for (const auto& [name, magic_number, suffix, offset] : formats) {
    if (offset < head.size() && head.substr(offset).starts_with(magic_number) &&
        std::regex_search(head.begin() + offset + magic_number.size(), head.end(), suffix,
                          std::regex_constants::match_continuous)) {
      return name;
    }
  }
  return std::nullopt;
}

}  // namespace rangesort::input
