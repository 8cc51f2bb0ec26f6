// The manifest of a sorted output. See docs/formats.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"
#include "sort/record_layout.h"
#include "storage/storage.h"

namespace rangesort::output {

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

// Returns the name of a range file on POSIX. Name order is range order.
std::string format_range_name(size_t range_index, size_t range_count);

// Returns whether `next_key` has the value of the first key field that `previous_key` has.
bool continues_first_field(const sort::RecordLayout& layout, std::string_view previous_key,
                           std::string_view next_key);

// Returns the current version of a range's file, or kDataLoss if it is absent or of the wrong size.
Result<proto::InputFile> pin_range_file(const std::string& output_url, const ManifestRange& range);

// Sets each element of `files` that has no URL yet to pin_range_file of its range, concurrently.
Status pin_range_files(const std::string& output_url, std::span<const ManifestRange> ranges,
                       std::span<proto::InputFile> files);

// Returns kDataLoss unless `checksum`, computed from the file at `url`, is that of `range`.
Status check_range_checksum(const ManifestRange& range, const std::string& url, uint64_t checksum);

// Returns kDataLoss if a path could leave the output directory, or if totals, sizes, keys or
// continues_previous flags contradict each other.
Status validate_manifest(const Manifest& manifest);

std::string serialize_manifest(const Manifest& manifest);

// Returns kDataLoss for a malformed or invalid manifest, kInvalidArgument for a newer
// format_version, and kNotFound for another program's JSON, which has neither `ranges` nor
// `job_id`.
Result<Manifest> parse_manifest(std::string_view content);

// Returns kNotFound if `output_url` holds no manifest. Errors name the file.
Result<Manifest> read_manifest(storage::Storage& storage, const std::string& output_url);
Result<Manifest> read_manifest(const std::string& output_url);

// As read_manifest, for a URL that a user gave as an output: absence is kInvalidArgument.
Result<Manifest> read_required_manifest(const std::string& output_url);

}  // namespace rangesort::output
