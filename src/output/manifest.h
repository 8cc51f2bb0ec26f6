// The manifest of a sorted output. See docs/formats.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"
#include "sort/record_layout.h"
#include "storage/output_storage.h"
#include "text/text_schema.h"

namespace rangesort::output {

// Readers of version 1 would take a compressed file for records, so it has another.
inline constexpr uint32_t kRawManifestFormatVersion = 1;
inline constexpr uint32_t kCompressedManifestFormatVersion = 2;
// Release 1.3 refuses it, and so cannot read an output together with those that it supersedes.
inline constexpr uint32_t kSupersedingManifestFormatVersion = 3;
// For the text formats, whose files earlier releases would take for records of fixed width.
inline constexpr uint32_t kTextManifestFormatVersion = 4;
// Earlier releases would report column frames as damage.
inline constexpr uint32_t kColumnsManifestFormatVersion = 5;
// Earlier releases would take a deduplicated output for all records of its input files, and report
// a converted field (sort/converted_field.h) as damage. It has any format and compression.
inline constexpr uint32_t kExtendedManifestFormatVersion = 6;
using storage::kManifestName;

// As proto::SourceColumnFile. Empty unless the output has more than one source.
struct RangeSources {
  std::string path;  // Relative to the output URL.
  uint64_t seed = 0;
  uint64_t checksum = 0;

  bool operator==(const RangeSources&) const = default;
};

struct ManifestRange {
  std::string path;  // Relative to the output URL.
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;  // As stored.
  uint64_t checksum = 0;
  std::string first_key;  // Normalized bytes, truncated for text; hex in the file.
  std::string last_key;
  bool continues_previous = false;
  uint64_t block_digest = 0;   // See block_checksums.h.
  uint64_t content_bytes = 0;  // Only of text: decompressed, with any header.
  RangeSources sources;
  std::string key_samples;  // A serialized proto::KeySamples.

  bool operator==(const ManifestRange&) const = default;
};

// Holds the block checksums of the next `range_count` ranges.
struct ChecksumFile {
  std::string path;  // Relative to the output URL.
  uint64_t size_bytes = 0;
  uint32_t range_count = 0;

  bool operator==(const ChecksumFile&) const = default;
};

// As proto::BadFile.
struct OmittedFile {
  std::string url;
  std::string code;
  std::string message;
  std::string output_url;
  std::string job_id;
  std::string readable_head;

  bool operator==(const OmittedFile&) const = default;
};

proto::BadFile convert_to_bad_file(const OmittedFile& omitted);

// As proto::LateFile.
struct LateFile {
  std::string url;
  uint64_t size_bytes = 0;
  std::string version;
  std::string output_url;
  bool is_copy = false;
  std::string job_id;

  bool operator==(const LateFile&) const = default;
};

// As proto::DatasetBinding.
struct DatasetMembership {
  std::string root_path;  // Relative to the output: "..", "../.." and so on.
  std::string dataset_id;
  std::string transaction_id;
  std::string partition;
  bool supersedes_outputs = false;

  bool operator==(const DatasetMembership&) const = default;
};

// The malformed records of text input, which --max-bad-records has left out of the ranges.
struct RejectedRecords {
  std::string path;  // Relative to the output URL. Empty if there are none.
  uint64_t size_bytes = 0;
  uint64_t file_checksum = 0;  // XXH3-64.
  uint64_t record_count = 0;
  uint64_t checksum = 0;  // Of the records, as in Manifest.

  bool operator==(const RejectedRecords&) const = default;
};

// As proto::RetractedSource.
struct RetractedSource {
  uint32_t index = 0;
  uint64_t record_count = 0;
  uint64_t checksum = 0;

  bool operator==(const RetractedSource&) const = default;
};

// The records of the input's range files that their dataset had retracted.
struct RetractedInput {
  uint64_t record_count = 0;
  uint64_t checksum = 0;

  bool operator==(const RetractedInput&) const = default;
};

// The job's proto::Deduplication, and the totals of the duplicates that it has dropped.
struct DroppedRecords {
  std::string unique_fields;  // Empty if it has dropped only identical records.
  bool keeps_last = false;
  uint64_t record_count = 0;
  uint64_t checksum = 0;

  proto::Deduplication get_options() const;
  bool operator==(const DroppedRecords&) const = default;
};

// The ranges consist of units: records of fixed width, or the bytes of text.
struct Manifest {
  std::string job_id;
  uint32_t record_size = 0;  // Of a unit.
  std::string key;           // Key specification.
  std::string columns;       // See columns.h. Empty if the job named none.
  bool stable = false;
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  std::string program_version;
  int64_t submit_unix_ms = 0;
  int64_t commit_unix_ms = 0;
  std::vector<std::string> input_urls;  // As in the request.
  std::string input_list_path;          // Relative to the output URL.
  std::vector<ManifestRange> ranges;
  // Input that appeared or changed after the job listed it, as known at the commit.
  std::vector<std::string> late_files;
  std::vector<LateFile> late_file_details;  // Any number for each of late_files.
  std::vector<std::string> changed_files;
  std::vector<OmittedFile> omitted_files;
  std::vector<std::string> removed_sources;
  std::string input_warning;        // Reports removed_sources, or why the lists may be incomplete.
  uint32_t block_record_count = 0;  // In units. 0 if there are no block checksums.
  std::vector<ChecksumFile> checksum_files;
  proto::Compression compression = proto::COMPRESSION_NONE;
  std::optional<DatasetMembership> dataset;  // Absent from standalone and adopted outputs.
  std::optional<text::TextSchema> text;      // Its options are canonical, and have `key`.
  RejectedRecords rejected;
  RetractedInput retracted_input;
  std::optional<DroppedRecords> dropped;  // Present if the job had deduplication.
  uint32_t source_count = 0;              // 0 if there is no source column.
  uint64_t max_row_bytes = 0;             // Only of text; see sort/row.h.
  // Not in the file: a dataset's log supplies them, in order of index. The totals above include
  // them.
  std::vector<RetractedSource> retracted_sources;

  uint64_t count_units(const ManifestRange& range) const {
    return text ? range.content_bytes : range.record_count;
  }
  uint64_t count_retracted_records() const {
    uint64_t count = 0;
    for (const RetractedSource& source : retracted_sources) count += source.record_count;
    return count;
  }
  DroppedRecords get_dropped() const { return dropped.value_or(DroppedRecords()); }
  // `options` are canonical, or empty for none.
  bool has_deduplication(const proto::Deduplication& options) const {
    return (dropped ? dropped->get_options().SerializeAsString() : "") ==
           options.SerializeAsString();
  }
  bool is_compressed() const { return compression != proto::COMPRESSION_NONE; }
  bool has_block_checksums() const { return block_record_count != 0; }
  bool operator==(const Manifest&) const = default;
};

// Returns the key and the format, as in the request of the output's job.
proto::RecordFormat make_record_format(const Manifest& manifest);

inline uint64_t sum_source_checksums(const Manifest& manifest) {
  uint64_t sum = 0;
  for (const ManifestRange& range : manifest.ranges) sum += range.sources.checksum;
  return sum;
}

// The block checksums of one range; for text, the entries of block_index.h.
struct ChecksumLocation {
  size_t file_index = 0;  // In Manifest::checksum_files.
  uint64_t offset_bytes = 0;
  uint64_t size_bytes = 0;
};

// Returns one location for each range, or none if there are no block checksums.
std::vector<ChecksumLocation> locate_block_checksums(const Manifest& manifest);

// Returns the name of a range file on POSIX. Name order is range order.
std::string format_range_name(size_t range_index, size_t range_count,
                              proto::Compression compression = proto::COMPRESSION_NONE,
                              proto::TextFormat::Kind kind = {});

// Returns the name of the first raw range file in each format.
std::vector<std::string> list_first_range_names();

// Returns the continues_previous that each range must have, or kDataLoss if the key is invalid.
Result<std::vector<bool>> find_continued_ranges(const Manifest& manifest);

// Return the current version of a file that a manifest lists, or kDataLoss if it is absent or of
// the wrong size.
Result<proto::InputFile> pin_listed_file(const std::string& output_url, const std::string& path,
                                         uint64_t size_bytes);
Result<proto::InputFile> pin_range_file(const std::string& output_url, const ManifestRange& range);

// Likewise. Requires: the output has a source column.
Result<proto::SourceColumnFile> pin_source_column(const std::string& output_url,
                                                  const Manifest& manifest,
                                                  const ManifestRange& range);

// Gives `file`, the pinned file of `range`, its compression and its decompressed size.
void describe_range_content(const Manifest& manifest, const ManifestRange& range,
                            proto::InputFile& file);

// Sets each element of `files` that has no URL yet to pin_range_file of its range, concurrently.
Status pin_range_files(const std::string& output_url, std::span<const ManifestRange> ranges,
                       std::span<proto::InputFile> files);

// Returns kDataLoss unless `checksum`, computed from the file at `url`, is that of `range`.
Status check_range_checksum(const ManifestRange& range, const std::string& url, uint64_t checksum);

// Returns kDataLoss if a path could leave the output directory, or if totals, sizes, keys or
// continues_previous flags contradict each other.
Status validate_manifest(const Manifest& manifest);

std::string serialize_manifest(const Manifest& manifest);

// Returns kDataLoss for a malformed, invalid or altered manifest, kInvalidArgument for a newer
// format_version, and kNotFound for another program's JSON, which has neither `ranges` nor
// `job_id`.
Result<Manifest> parse_manifest(std::string_view content);

// Returns kNotFound if `output_url` holds no manifest. Errors name the file.
Result<Manifest> read_manifest(storage::Storage& storage, const std::string& output_url);
Result<Manifest> read_manifest(const std::string& output_url);

// As read_manifest, for a URL that a user gave as an output: absence is kInvalidArgument.
Result<Manifest> read_required_manifest(const std::string& output_url);

// Returns one message for each way in which the output may lack input records, and one if it has
// no block checksums.
std::vector<std::string> get_manifest_warnings(const std::string& output_url,
                                               const Manifest& manifest);

}  // namespace rangesort::output
