#include "output/manifest.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/parallel.h"
#include "base/refusal_reason.h"
#include "base/s3_url.h"
#include "output/block_checksums.h"
#include "output/block_index.h"
#include "output/columns.h"
#include "output/duplicate_rule.h"
#include "output/json_document.h"
#include "output/source_column.h"
#include "proto/output_file.h"
#include "sort/record_format.h"
#include "storage/extents.h"
#include "storage/storage.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

// Bounds the memory that a manifest can make a reader allocate.
constexpr uint64_t kMaxReadableBlockBytes = 4 * kMiB;

template <typename... Args>
Status make_data_loss_error(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(StatusCode::kDataLoss, format, std::forward<Args>(args)...);
}

Status validate_path(const std::string& path) {
  for (const auto& component : absl::StrSplit(path, '/')) {
    if (component.empty() || component == "." || component == ".." ||
        component.find('\0') != std::string::npos) {
      return make_data_loss_error("path={} must be relative, without '.' or '..' components", path);
    }
  }
  return absl::OkStatus();
}

Status validate_range_size(const Manifest& manifest, const ManifestRange& range) {
  if (manifest.text) {
    const uint64_t min_bytes = manifest.text->header.size() + range.record_count;
    if (range.content_bytes < min_bytes ||
        (!manifest.is_compressed() && range.content_bytes != range.size_bytes)) {
      return make_data_loss_error(
          "range {}: content_bytes={} contradicts size_bytes={}, record_count={} or the header",
          range.path, range.content_bytes, range.size_bytes, range.record_count);
    }
  }
  if (manifest.is_compressed() || manifest.text) {
    if (range.record_count > 0 && range.size_bytes > 0) return absl::OkStatus();
    return make_data_loss_error("range {}: size_bytes={} and record_count={} must be positive",
                                range.path, range.size_bytes, range.record_count);
  }
  if (range.record_count == 0 || range.size_bytes % manifest.record_size != 0 ||
      range.size_bytes / manifest.record_size != range.record_count) {
    return make_data_loss_error(
        "range {}: size_bytes={} must be positive and equal record_count={} times record_size={}",
        range.path, range.size_bytes, range.record_count, manifest.record_size);
  }
  return absl::OkStatus();
}

Status validate_range(const sort::RecordFormat& format, const ManifestRange* previous,
                      const ManifestRange& range) {
  RS_RETURN_IF_ERROR(validate_path(range.path));
  for (const size_t key_size : {range.first_key.size(), range.last_key.size()}) {
    if (key_size >= format.get_key_size() && key_size <= format.get_max_cut_key_size()) continue;
    return make_data_loss_error("range {}: first_key and last_key must have {}key_size={} bytes",
                                range.path, format.has_rows() ? "at most " : "",
                                format.get_max_cut_key_size());
  }
  if (range.first_key > range.last_key || (previous && previous->last_key > range.first_key)) {
    return make_data_loss_error(
        "range {}: first_key must be from the previous range's last_key to its own last_key",
        range.path);
  }
  return absl::OkStatus();
}

Status validate_rejected_records(const RejectedRecords& rejected) {
  if (rejected == RejectedRecords()) return absl::OkStatus();
  if (rejected.record_count > 0) return validate_path(rejected.path);
  return make_data_loss_error("rejected.record_count must be positive");
}

Status validate_deduplication(const Manifest& manifest) {
  if (!manifest.dropped) return absl::OkStatus();
  const auto rule =
      DuplicateRule::parse(manifest.dropped->get_options(), make_record_format(manifest));
  if (!rule.ok()) return make_data_loss_error("deduplication: {}", get_message(rule.status()));
  for (size_t index = 1; index < manifest.ranges.size(); ++index) {
    if (rule->is_same_group(manifest.ranges[index - 1].last_key,
                            manifest.ranges[index].first_key)) {
      return make_data_loss_error(
          "range {}: first_key continues the previous range, which "
          "contradicts deduplication",
          manifest.ranges[index].path);
    }
  }
  return absl::OkStatus();
}

Status validate_checksum_files(const Manifest& manifest) {
  if (manifest.text && !manifest.ranges.empty() && manifest.block_record_count != kMaxBlockBytes) {
    return make_data_loss_error("block_bytes={} must be {}", manifest.block_record_count,
                                kMaxBlockBytes);
  }
  if (manifest.is_compressed() && !manifest.has_block_checksums() && !manifest.ranges.empty()) {
    return make_data_loss_error("block_record_count must be positive in a compressed output");
  }
  const uint64_t max_block_bytes =
      manifest.is_compressed() ? kMaxBlockBytes : kMaxReadableBlockBytes;
  if (uint64_t{manifest.block_record_count} * manifest.record_size > max_block_bytes) {
    return make_data_loss_error("block_record_count={} exceeds max_block_bytes={}",
                                manifest.block_record_count, max_block_bytes);
  }
  uint64_t range_count = 0;
  for (const ChecksumFile& file : manifest.checksum_files) {
    RS_RETURN_IF_ERROR(validate_path(file.path));
    range_count += file.range_count;
  }
  if (range_count != (manifest.has_block_checksums() ? manifest.ranges.size() : 0)) {
    return make_data_loss_error(
        "checksum_files cover range_count={}, which contradicts ranges and block_record_count={}",
        range_count, manifest.block_record_count);
  }
  std::vector<uint64_t> sizes(manifest.checksum_files.size());
  for (const ChecksumLocation& location : locate_block_checksums(manifest)) {
    sizes[location.file_index] += location.size_bytes;
  }
  if (!std::ranges::equal(sizes, manifest.checksum_files, {}, {}, &ChecksumFile::size_bytes)) {
    return make_data_loss_error("the size_bytes of checksum_files contradict their ranges");
  }
  return absl::OkStatus();
}

}  // namespace

proto::Deduplication DroppedRecords::get_options() const {
  proto::Deduplication options;
  options.set_unique_fields(unique_fields);
  options.set_keeps_last(keeps_last);
  options.set_skips_identical_records(unique_fields.empty());
  return options;
}

proto::BadFile convert_to_bad_file(const OmittedFile& omitted) {
  proto::BadFile file;
  file.set_url(omitted.url);
  file.set_code(omitted.code);
  file.set_message(omitted.message);
  file.set_output_url(omitted.output_url);
  file.set_job_id(omitted.job_id);
  file.set_readable_head(omitted.readable_head);
  return file;
}

proto::RecordFormat make_record_format(const Manifest& manifest) {
  proto::RecordFormat format;
  format.set_key(manifest.key);
  format.set_record_size(manifest.record_size);
  if (manifest.text) *format.mutable_text_format() = text::convert_to_message(*manifest.text);
  return format;
}

std::vector<ChecksumLocation> locate_block_checksums(const Manifest& manifest) {
  const uint64_t entry_bytes = manifest.text ? kBlockEntryBytes : kBlockChecksumBytes;
  std::vector<ChecksumLocation> locations;
  for (size_t file_index = 0; file_index < manifest.checksum_files.size(); ++file_index) {
    uint64_t offset_bytes = 0;
    for (size_t count = 0; count < manifest.checksum_files[file_index].range_count; ++count) {
      const uint64_t block_count = divide_rounding_up(
          manifest.count_units(manifest.ranges[locations.size()]), manifest.block_record_count);
      locations.push_back({file_index, offset_bytes, block_count * entry_bytes});
      offset_bytes += locations.back().size_bytes;
    }
  }
  return locations;
}

std::string format_range_name(size_t range_index, size_t range_count,
                              proto::Compression compression, proto::TextFormat::Kind kind) {
  const size_t digit_count = std::max<size_t>(5, fmt::formatted_size("{}", range_count - 1));
  return fmt::format("part-{:0{}}{}", range_index, digit_count,
                     proto::get_output_extension(compression, kind));
}

std::vector<std::string> list_first_range_names() {
  std::vector<std::string> names;
  for (int kind = 0; kind <= proto::TextFormat::Kind_MAX; ++kind) {
    names.push_back(format_range_name(0, 1, proto::COMPRESSION_NONE,
                                      static_cast<proto::TextFormat::Kind>(kind)));
  }
  return names;
}

Result<std::vector<bool>> find_continued_ranges(const Manifest& manifest) {
  const auto compare_ranges = [&](const auto& get_first_field) {
    std::vector<bool> flags(manifest.ranges.size());
    for (size_t index = 1; index < flags.size(); ++index) {
      flags[index] = get_first_field(manifest.ranges[index - 1].last_key) ==
                     get_first_field(manifest.ranges[index].first_key);
    }
    return flags;
  };
  if (manifest.text) {
    const Result<text::RecordSyntax> syntax = text::RecordSyntax::parse(*manifest.text);
    if (!syntax.ok()) return make_data_loss_error("{}", get_message(syntax.status()));
    return compare_ranges([&](std::string_view key) { return syntax->get_first_field(key); });
  }
  const Result<sort::RecordLayout> layout =
      sort::RecordLayout::parse(manifest.key, manifest.record_size);
  if (!layout.ok()) return make_data_loss_error("{}", get_message(layout.status()));
  return compare_ranges(
      [&](std::string_view key) { return key.substr(0, layout->get_first_field_size()); });
}

Result<proto::InputFile> pin_listed_file(const std::string& output_url, const std::string& path,
                                         uint64_t size_bytes) {
  const std::string url = storage::join_url(output_url, path);
  Result<proto::InputFile> file = storage::pin_file(url);
  if (absl::IsNotFound(file.status())) {
    return make_path_error(StatusCode::kDataLoss, url, "file={} is in the manifest but is missing",
                           url);
  }
  if (file.ok() && file->size_bytes() != size_bytes) {
    return make_path_error(StatusCode::kDataLoss, url,
                           "file={}: size_bytes={} differs from the manifest's size_bytes={}", url,
                           file->size_bytes(), size_bytes);
  }
  return file;
}

Result<proto::InputFile> pin_range_file(const std::string& output_url, const ManifestRange& range) {
  return pin_listed_file(output_url, range.path, range.size_bytes);
}

Result<proto::SourceColumnFile> pin_source_column(const std::string& output_url,
                                                  const Manifest& manifest,
                                                  const ManifestRange& range) {
  RS_CHECK(manifest.source_count > 0);
  proto::SourceColumnFile column;
  column.set_record_count(range.record_count);
  column.set_source_count(manifest.source_count);
  if (manifest.source_count == 1) return column;
  RS_ASSIGN_OR_RETURN(
      const proto::InputFile file,
      pin_listed_file(output_url, range.sources.path,
                      get_source_column_bytes(range.record_count, manifest.source_count)));
  column.set_url(file.url());
  column.set_version(file.version());
  column.set_seed(range.sources.seed);
  column.set_checksum(range.sources.checksum);
  return column;
}

void describe_range_content(const Manifest& manifest, const ManifestRange& range,
                            proto::InputFile& file) {
  if (!manifest.is_compressed()) return;
  file.set_compression(proto::COMPRESSION_ZSTD);
  file.set_compressed_bytes(range.size_bytes);
  file.set_size_bytes(manifest.count_units(range) * manifest.record_size);
}

Status pin_range_files(const std::string& output_url, std::span<const ManifestRange> ranges,
                       std::span<proto::InputFile> files) {
  // On a file system, starting a thread costs as much as pinning several files.
  constexpr size_t kLocalFilesPerThread = 32;
  const size_t thread_count =
      std::min(kStorageConcurrency,
               is_s3_url(output_url) ? SIZE_MAX : ranges.size() / kLocalFilesPerThread + 1);
  return run_in_parallel(ranges.size(), thread_count, [&](size_t index, size_t) -> Status {
    if (files[index].url().empty()) {
      RS_ASSIGN_OR_RETURN(files[index], pin_range_file(output_url, ranges[index]));
    }
    return absl::OkStatus();
  });
}

Status check_range_checksum(const ManifestRange& range, const std::string& url, uint64_t checksum) {
  if (checksum == range.checksum) return absl::OkStatus();
  return make_path_error(StatusCode::kDataLoss, url,
                         "file={}: checksum={:016x} differs from the manifest's checksum={:016x}",
                         url, checksum, range.checksum);
}

Status validate_manifest(const Manifest& manifest) {
  RS_ASSIGN_OR_RETURN(const std::vector<bool> continued_flags, find_continued_ranges(manifest));
  RS_ASSIGN_OR_RETURN(const sort::RecordFormat format,
                      sort::RecordFormat::parse(make_record_format(manifest)));
  if (!format.has_rows()) {
    const Status status = parse_columns(manifest.columns, format.get_layout()).status();
    if (!status.ok()) return make_data_loss_error("{}", get_message(status));
  }
  // It becomes a part of file names.
  if (manifest.job_id.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
    return make_data_loss_error("job_id={} has a slash or a NUL byte", manifest.job_id);
  }
  RS_RETURN_IF_ERROR(validate_path(manifest.input_list_path));
  RS_RETURN_IF_ERROR(validate_rejected_records(manifest.rejected));
  absl::flat_hash_set<std::string_view> paths;
  uint64_t unit_count = 0;
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  const ManifestRange* previous = nullptr;
  for (const ManifestRange& range : manifest.ranges) {
    RS_RETURN_IF_ERROR(validate_range_size(manifest, range));
    RS_RETURN_IF_ERROR(validate_range(format, previous, range));
    if (manifest.source_count > 1 || range.sources != RangeSources()) {
      RS_RETURN_IF_ERROR(validate_path(range.sources.path));
    }
    if (range.continues_previous != continued_flags[paths.size()]) {
      return make_data_loss_error("range {}: continues_previous={} contradicts first_key",
                                  range.path, range.continues_previous);
    }
    if (!paths.insert(range.path).second) {
      return make_data_loss_error("range {} is listed twice", range.path);
    }
    if (manifest.count_units(range) > INT64_MAX / manifest.record_size - unit_count) {
      return make_data_loss_error("range {}: the total size exceeds 2^63 bytes", range.path);
    }
    unit_count += manifest.count_units(range);
    record_count += range.record_count;
    checksum += range.checksum;
    previous = &range;
  }
  if (record_count != manifest.record_count || checksum != manifest.checksum) {
    return make_data_loss_error(
        "record_count={} and checksum={:016x} differ from the sums over the ranges, {} and {:016x}",
        manifest.record_count, manifest.checksum, record_count, checksum);
  }
  RS_RETURN_IF_ERROR(validate_deduplication(manifest));
  return validate_checksum_files(manifest);
}

Result<Manifest> read_manifest(storage::Storage& storage, const std::string& output_url) {
  const std::string url = storage::join_url(output_url, kManifestName);
  RS_ASSIGN_OR_RETURN(const std::string content, storage.read_file(url, kMaxDocumentBytes));
  Result<Manifest> manifest = parse_manifest(content);
  if (manifest.ok()) return manifest;
  return attach_reason(make_path_error(manifest.status().code(), url, "file={}: {}", url,
                                       get_message(manifest.status())),
                       get_attached_reason(manifest.status()));
}

Result<Manifest> read_manifest(const std::string& output_url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  return read_manifest(*storage, output_url);
}

Result<Manifest> read_required_manifest(const std::string& output_url) {
  Result<Manifest> manifest = read_manifest(output_url);
  if (!absl::IsNotFound(manifest.status())) return manifest;
  const Status error = make_path_error(
      StatusCode::kInvalidArgument, output_url,
      "output={} is not the output of a finished job: it has no rangesort manifest ({})",
      output_url, kManifestName);
  return attach_reason(error, kReasonNoManifest);
}

}  // namespace rangesort::output
