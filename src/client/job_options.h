// JOB_OPTIONS, as `sort` and `submit` take them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::client {

// Each reader of a compressed file buffers this much outside --memory.
inline constexpr uint64_t kMaxTrailerBytes = uint64_t{1} << 20;

// --unique, --keep and --duplicate-records.
struct DeduplicationOptions {
  std::string unique_fields;
  std::optional<bool> keeps_last;
  bool skips_identical_records = false;
};

// Returns nothing if every record remains, and kInvalidArgument for --keep without --unique.
Result<std::optional<proto::Deduplication>> make_deduplication(const DeduplicationOptions& options);

struct JobOptions {
  std::vector<std::string> input_urls;
  std::string input_list_file;
  std::vector<std::string> exclude_patterns;
  std::vector<std::string> include_patterns;
  std::vector<std::string> overlap_patterns;
  proto::DuplicatePolicy duplicate_files = proto::DUPLICATES_REFUSE;
  uint32_t max_bad_file_count = 0;
  uint64_t header_bytes = 0;
  std::string header_prefix;
  uint64_t trailer_bytes = 0;
  bool requires_checksums = false;
  proto::RecordTerminator record_terminator = proto::TERMINATOR_AUTO;
  std::string output_url;
  std::string key;
  std::string columns;
  std::string input_format;  // Empty: as the key and the extensions indicate.
  std::optional<uint32_t> record_size;
  std::string delimiter;
  bool no_header = false;
  std::string null_text;
  uint64_t max_bad_record_count = 0;
  bool stable = false;
  DeduplicationOptions deduplication;
  proto::Compression compression = proto::COMPRESSION_NONE;
  uint32_t range_count = 0;
  uint64_t range_size_bytes = 0;
  int64_t deadline_unix_ms = 0;
  std::optional<uint64_t> expected_record_count;
  bool allow_empty = false;
  bool trusts_upload_checksums = false;
  std::string run_storage_url;
  bool prepare = false;
  int32_t priority = 0;
};

inline constexpr std::string_view kStandardStreamName = "-";  // As --input or --output of `sort`.

// Returns `name` if it is a value of --input-format.
Result<std::string> parse_format_name(const std::string& name);

// Validates `options`, reads the input list, and makes URLs absolute and the key canonical.
// Errors are kInvalidArgument.
Result<proto::JobRequest> make_job_request(const JobOptions& options);

// Returns `text` as an absolute URL. Errors name `option_name`.
Result<std::string> resolve_url_option(std::string_view option_name, std::string_view text);

}  // namespace rangesort::client
