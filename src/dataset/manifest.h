// The manifest of a sorted output and its list of input files. See docs/formats.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "rpc/job.pb.h"

namespace rangesort {

inline constexpr uint32_t kManifestFormatVersion = 1;
inline constexpr std::string_view kManifestName = "_manifest.json";

struct ManifestRange {
  std::string path;  // Relative to the output URL.
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
  std::string first_key;  // Normalized bytes; hex in the file.
  std::string last_key;
  bool continues_previous = false;

  bool operator==(const ManifestRange&) const = default;
};

struct Manifest {
  std::string job_id;
  uint32_t record_size = 0;
  std::string key;  // Key specification.
  bool stable = false;
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  std::string program_version;
  int64_t submit_unix_ms = 0;
  int64_t commit_unix_ms = 0;
  std::vector<std::string> input_urls;  // As in the request.
  std::string input_list_path;          // Relative to the output URL.
  std::vector<ManifestRange> ranges;

  bool operator==(const Manifest&) const = default;
};

std::string serialize_manifest(const Manifest& manifest);

// Returns kDataLoss unless `content` is a well-formed manifest whose totals, keys and
// continues_previous flags agree with its ranges, and kInvalidArgument for a newer format_version.
Result<Manifest> parse_manifest(std::string_view content);

// The result depends only on `files`.
std::string serialize_input_list(const std::vector<proto::InputFile>& files);

// Returns the same errors as parse_manifest.
Result<std::vector<proto::InputFile>> parse_input_list(std::string_view content);

// Returns kNotFound if `output_url` holds no manifest. Errors name the file.
Result<Manifest> read_manifest(const std::string& output_url);

Result<std::vector<proto::InputFile>> read_input_list(const std::string& output_url,
                                                      const Manifest& manifest);

}  // namespace rangesort
