// The stored forms of the files that jobs and the generator write.
#pragma once

#include <absl/strings/match.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/compressed_name.h"
#include "base/status.h"
#include "proto/job.pb.h"
#include "proto/record_sizes.h"

namespace rangesort::proto {

// Requires, like the next function: `compression` is from parse_output_compression.
inline std::string_view get_output_compression_name(Compression compression) {
  if (compression == COMPRESSION_COLUMNS) return "columns";
  return compression == COMPRESSION_ZSTD ? "zstd" : "none";
}

// By TextFormat::Kind. The first is for records of fixed width.
inline constexpr std::array<std::string_view, 5> kOutputExtensions = {".dat", ".txt", ".csv",
                                                                      ".tsv", ".jsonl"};

inline std::string get_output_extension(Compression compression, TextFormat::Kind kind = {}) {
  std::string extension(kOutputExtensions.at(kind));
  if (compression == COMPRESSION_ZSTD) extension += ".zst";
  if (compression == COMPRESSION_COLUMNS) extension += kColumnsExtension;
  return extension;
}

inline uint64_t get_range_file_bytes(const JobRequest& request, const RangeFile& file) {
  return request.compression() == COMPRESSION_NONE ? get_record_bytes(file, request.record_size())
                                                   : file.stored_bytes();
}

inline Result<Compression> parse_output_compression(std::string_view name) {
  for (const Compression compression : {COMPRESSION_NONE, COMPRESSION_ZSTD, COMPRESSION_COLUMNS}) {
    if (absl::EqualsIgnoreCase(std::string(name),
                               std::string(get_output_compression_name(compression)))) {
      return compression;
    }
  }
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not none, zstd or columns", name);
}

}  // namespace rangesort::proto
