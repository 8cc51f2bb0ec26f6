// The JSON form of the manifest.
#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/units.h"
#include "output/columns.h"
#include "output/json_document.h"
#include "output/manifest.h"
#include "proto/output_file.h"

namespace rangesort::output {
namespace {

// The planner's limit.
constexpr uint64_t kMaxRangeCount = 1'000'000;
// Keeps a list of short URLs, each of which needs a string object, to 256 MiB.
constexpr uint64_t kMaxUrlCount = 4'000'000;

// Releases 1.1 and 1.2 refuse a manifest whose unknown members take 32 MiB, counting 128 bytes for
// each value beside its text. An element of late_file_details has up to ten values.
constexpr size_t kMaxLateFileDetailBytes = 24 * kMiB;
constexpr size_t kLateFileOverheadBytes = 1400;

// The only version whose manifests have no checksum. Any other has lost it.
constexpr std::string_view kUncheckedProgramVersion = "1.0.0";
constexpr const char* kChecksumName = "manifest_checksum";

StreamedArray stream_urls(std::string_view name, std::vector<std::string>& urls) {
  return {name, kMaxUrlCount, [&](const JsonField& url) { urls.push_back(url.get_bytes()); }};
}

void write_urls(std::string_view name, const std::vector<std::string>& urls,
                DocumentWriter& writer) {
  writer.add_array(name, urls.size(), [&](size_t index) { return encode_bytes(urls[index]); });
}

OutputJson encode_range(const ManifestRange& range, bool has_block_checksums) {
  OutputJson value = {{"path", range.path},
                      {"record_count", range.record_count},
                      {"size_bytes", range.size_bytes},
                      {"checksum", format_checksum(range.checksum)},
                      {"first_key", absl::BytesToHexString(range.first_key)},
                      {"last_key", absl::BytesToHexString(range.last_key)},
                      {"continues_previous", range.continues_previous}};
  if (range.content_bytes > 0) value["content_bytes"] = range.content_bytes;
  if (has_block_checksums) value["block_digest"] = format_checksum(range.block_digest);
  if (const auto& [path, seed, checksum] = range.sources; !path.empty()) {
    value["sources"] = {
        {"path", path}, {"seed", format_checksum(seed)}, {"checksum", format_checksum(checksum)}};
  }
  if (!range.key_samples.empty()) value["key_samples"] = absl::Base64Escape(range.key_samples);
  return value;
}

RangeSources decode_sources(const JsonField& sources) {
  return {sources["path"].get_string(), sources["seed"].get_checksum(),
          sources["checksum"].get_checksum()};
}

ManifestRange decode_range(const JsonField& range) {
  return {
      .path = range["path"].get_string(),
      .record_count = range["record_count"].get_unsigned(),
      .size_bytes = range["size_bytes"].get_unsigned(),
      .checksum = range["checksum"].get_checksum(),
      .first_key = range["first_key"].get_hex_bytes(),
      .last_key = range["last_key"].get_hex_bytes(),
      .continues_previous = range["continues_previous"].get_boolean(),
      .block_digest = range.get_optional("block_digest").get_checksum(),
      .content_bytes = range.get_optional("content_bytes").get_unsigned(),
      .sources = range.has_member("sources") ? decode_sources(range["sources"]) : RangeSources(),
      .key_samples = range.get_optional("key_samples").get_base64_bytes()};
}

OutputJson encode_checksum_file(const ChecksumFile& file) {
  return {{"path", file.path}, {"size_bytes", file.size_bytes}, {"range_count", file.range_count}};
}

ChecksumFile decode_checksum_file(const JsonField& file) {
  return {file["path"].get_string(), file["size_bytes"].get_unsigned(),
          static_cast<uint32_t>(file["range_count"].get_unsigned(kMaxRangeCount))};
}

OutputJson encode_late_file(const LateFile& file) {
  return {{"url", encode_bytes(file.url)},
          {"size_bytes", file.size_bytes},
          {"version", encode_bytes(file.version)},
          {"output", encode_bytes(file.output_url)},
          {"is_copy", file.is_copy},
          {"job_id", file.job_id}};
}

// Returns those of `files` that fit into kMaxLateFileDetailBytes. A URL keeps all of its entries or
// none, since readers take the entries that it has for complete.
std::vector<LateFile> limit_late_file_details(std::vector<LateFile> files) {
  absl::flat_hash_set<std::string> omitted_urls;
  size_t total_bytes = 0;
  for (const LateFile& file : files) {
    // Text that is not UTF-8 is written in hex.
    total_bytes += kLateFileOverheadBytes +
                   2 * (file.url.size() + file.version.size() + file.output_url.size());
    if (total_bytes > kMaxLateFileDetailBytes) omitted_urls.insert(file.url);
  }
  std::erase_if(files, [&](const LateFile& file) { return omitted_urls.contains(file.url); });
  return files;
}

LateFile decode_late_file(const JsonField& file) {
  return {file["url"].get_bytes(),
          file["size_bytes"].get_unsigned(),
          file["version"].get_bytes(),
          file["output"].get_bytes(),
          file.get_optional("is_copy").get_boolean(),
          file.get_optional("job_id").get_string()};
}

const char* get_block_size_name(bool is_text) {
  return is_text ? "block_bytes" : "block_record_count";
}

bool has_text_format(const JsonField& root) {
  const uint64_t version = root["format_version"].get_unsigned();
  return version == kTextManifestFormatVersion ||
         (version == kExtendedManifestFormatVersion && root.has_member("format"));
}

void decode_scalars(const JsonField& root, Manifest& manifest) {
  manifest.job_id = root["job_id"].get_string();
  const bool is_text = has_text_format(root);
  manifest.record_size = is_text ? 1 : root["record_size"].get_unsigned(sort::kMaxRecordSize);
  manifest.key = is_text ? root["key"].get_bytes() : root["key"].get_string();
  manifest.columns = root.get_optional("columns").get_string();
  manifest.stable = root["stable"].get_boolean();
  manifest.record_count = root["record_count"].get_unsigned();
  manifest.checksum = root["checksum"].get_checksum();
  manifest.program_version = root["program_version"].get_string();
  manifest.submit_unix_ms = root["submit_time"].get_unix_ms();
  manifest.commit_unix_ms = root["commit_time"].get_unix_ms();
  manifest.source_count = root.get_optional("source_count").get_unsigned(UINT32_MAX);
  manifest.input_list_path = root["input_list"].get_string();
  manifest.input_warning = root.get_optional("input_warning").get_bytes();
  manifest.max_row_bytes = root.get_optional("max_row_bytes").get_unsigned();
  manifest.block_record_count =
      root.get_optional(get_block_size_name(is_text)).get_unsigned(UINT32_MAX);
}

OutputJson encode_schema(const text::TextSchema& schema) {
  const text::TextOptions& options = schema.options;
  OutputJson value = {{"name", text::get_format_name(options.kind)}};
  if (options.delimiter) value["delimiter"] = encode_bytes(*options.delimiter);
  if (options.no_header) value["no_header"] = true;
  if (!options.null_text.empty()) value["null"] = encode_bytes(options.null_text);
  if (!schema.header.empty()) value["header"] = encode_bytes(schema.header);
  if (schema.column_count > 0) value["column_count"] = schema.column_count;
  return value;
}

Result<text::TextSchema> decode_schema(const JsonField& format, const std::string& key) {
  const std::string name = format["name"].get_string();
  const std::optional<text::FormatKind> kind = text::find_format_by_name(name);
  if (!kind) return make_error(StatusCode::kDataLoss, "format.name=\"{}\" is unknown", name);
  text::TextOptions options{.kind = *kind,
                            .key = key,
                            .no_header = format.get_optional("no_header").get_boolean(),
                            .null_text = format.get_optional("null").get_bytes()};
  if (format.has_member("delimiter")) options.delimiter = format["delimiter"].get_bytes();
  return text::TextSchema{
      std::move(options), format.get_optional("header").get_bytes(),
      static_cast<uint32_t>(format.get_optional("column_count").get_unsigned(UINT32_MAX))};
}

OutputJson encode_rejected_records(const RejectedRecords& rejected) {
  return {{"path", rejected.path},
          {"size_bytes", rejected.size_bytes},
          {"file_checksum", format_checksum(rejected.file_checksum)},
          {"record_count", rejected.record_count},
          {"checksum", format_checksum(rejected.checksum)}};
}

RejectedRecords decode_rejected_records(const JsonField& rejected) {
  return {rejected["path"].get_string(), rejected["size_bytes"].get_unsigned(),
          rejected["file_checksum"].get_checksum(), rejected["record_count"].get_unsigned(),
          rejected["checksum"].get_checksum()};
}

OutputJson encode_dropped_records(const DroppedRecords& dropped) {
  return {{"unique", encode_bytes(dropped.unique_fields)},
          {"keep_last", dropped.keeps_last},
          {"dropped_record_count", dropped.record_count},
          {"dropped_checksum", format_checksum(dropped.checksum)}};
}

DroppedRecords decode_dropped_records(const JsonField& dropped) {
  return {dropped["unique"].get_bytes(), dropped["keep_last"].get_boolean(),
          dropped["dropped_record_count"].get_unsigned(),
          dropped["dropped_checksum"].get_checksum()};
}

OutputJson encode_membership(const DatasetMembership& dataset) {
  return {{"root", dataset.root_path},
          {"dataset_id", dataset.dataset_id},
          {"transaction_id", dataset.transaction_id},
          {"partition", encode_bytes(dataset.partition)},
          {"supersedes_outputs", dataset.supersedes_outputs}};
}

DatasetMembership decode_membership(const JsonField& dataset) {
  return {dataset["root"].get_string(), dataset["dataset_id"].get_string(),
          dataset["transaction_id"].get_string(), dataset["partition"].get_bytes(),
          dataset["supersedes_outputs"].get_boolean()};
}

bool has_converted_fields(const Manifest& manifest) {
  if (manifest.text) return false;
  const auto layout = sort::RecordLayout::parse(manifest.key, manifest.record_size);
  if (!layout.ok()) return false;
  const auto columns = parse_columns(manifest.columns, *layout);
  return layout->has_converted_fields() ||
         (columns.ok() && std::ranges::any_of(*columns, &sort::KeyField::is_converted));
}

// The cleanup of a release before 2.0 deletes each file in a staging directory that it does not
// know, unless it cannot read the manifest.
bool has_staged_source_column(const Manifest& manifest) {
  return std::ranges::any_of(manifest.ranges, [](const ManifestRange& range) {
    return range.sources.path.find('/') != std::string::npos;
  });
}

uint32_t get_format_version(const Manifest& manifest) {
  if (manifest.dropped || has_converted_fields(manifest)) return kExtendedManifestFormatVersion;
  if (manifest.compression == proto::COMPRESSION_COLUMNS) return kColumnsManifestFormatVersion;
  if (manifest.text) return kTextManifestFormatVersion;
  if (manifest.dataset &&
      (manifest.dataset->supersedes_outputs || has_staged_source_column(manifest))) {
    return kSupersedingManifestFormatVersion;
  }
  return manifest.is_compressed() ? kCompressedManifestFormatVersion : kRawManifestFormatVersion;
}

Result<proto::Compression> decode_compression(const JsonField& root) {
  const uint64_t version = root["format_version"].get_unsigned();
  const std::string name = root.has_member("compression") ? root["compression"].get_string() : "";
  const bool has_columns = version == kColumnsManifestFormatVersion ||
                           (version == kExtendedManifestFormatVersion &&
                            name == proto::get_output_compression_name(proto::COMPRESSION_COLUMNS));
  if (version != kCompressedManifestFormatVersion && !has_columns && name.empty())
    return proto::COMPRESSION_NONE;
  const proto::Compression expected =
      has_columns ? proto::COMPRESSION_COLUMNS : proto::COMPRESSION_ZSTD;
  if (version >= kCompressedManifestFormatVersion &&
      name == proto::get_output_compression_name(expected))
    return expected;
  return make_error(StatusCode::kDataLoss, "compression=\"{}\" is invalid in format_version={}",
                    name, version);
}

Status check_manifest_checksum(std::string_view content, const JsonField& root,
                               const Manifest& manifest) {
  Status status = check_document_checksum(content, kChecksumName);
  if (status.ok() || root.has_member(kChecksumName)) return status;
  if (manifest.program_version == kUncheckedProgramVersion) return absl::OkStatus();
  return make_error(StatusCode::kDataLoss, "{} is missing, although program_version={} writes it",
                    kChecksumName, manifest.program_version);
}

}  // namespace

std::string serialize_manifest(const Manifest& manifest) {
  DocumentWriter writer;
  writer.add_member("format_version", get_format_version(manifest));
  writer.add_member("job_id", manifest.job_id);
  if (manifest.dataset) writer.add_member("dataset", encode_membership(*manifest.dataset));
  if (manifest.text) {
    writer.add_member("format", encode_schema(*manifest.text));
    writer.add_member("max_row_bytes", manifest.max_row_bytes);
  } else {
    writer.add_member("record_size", manifest.record_size);
  }
  writer.add_member("key", encode_bytes(manifest.key));
  if (!manifest.columns.empty()) writer.add_member("columns", manifest.columns);
  writer.add_member("stable", manifest.stable);
  if (manifest.is_compressed()) {
    writer.add_member("compression", proto::get_output_compression_name(manifest.compression));
  }
  writer.add_member("record_count", manifest.record_count);
  writer.add_member("checksum", format_checksum(manifest.checksum));
  if (manifest.rejected.record_count > 0) {
    writer.add_member("rejected", encode_rejected_records(manifest.rejected));
  }
  if (manifest.dropped)
    writer.add_member("deduplication", encode_dropped_records(*manifest.dropped));
  if (manifest.source_count > 0) writer.add_member("source_count", manifest.source_count);
  if (const auto& [record_count, checksum] = manifest.retracted_input; record_count > 0) {
    writer.add_member("retracted_input", OutputJson{{"record_count", record_count},
                                                    {"checksum", format_checksum(checksum)}});
  }
  writer.add_member("program_version", manifest.program_version);
  writer.add_member("submit_time", format_timestamp(manifest.submit_unix_ms));
  writer.add_member("commit_time", format_timestamp(manifest.commit_unix_ms));
  write_urls("input_urls", manifest.input_urls, writer);
  writer.add_member("input_list", manifest.input_list_path);
  write_urls("late_files", manifest.late_files, writer);
  if (const auto files = limit_late_file_details(manifest.late_file_details); !files.empty()) {
    writer.add_array("late_file_details", files.size(),
                     [&](size_t index) { return encode_late_file(files[index]); });
  }
  write_urls("changed_files", manifest.changed_files, writer);
  writer.add_array("omitted_files", manifest.omitted_files.size(), [&](size_t index) -> OutputJson {
    const auto& [url, code, message, output_url, job_id, readable_head] =
        manifest.omitted_files[index];
    OutputJson file = {
        {"url", encode_bytes(url)}, {"code", code}, {"message", encode_bytes(message)}};
    if (!output_url.empty()) file["output"] = encode_bytes(output_url);
    if (!job_id.empty()) file["job_id"] = job_id;
    if (!readable_head.empty()) file["readable_head"] = absl::Base64Escape(readable_head);
    return file;
  });
  write_urls("removed_sources", manifest.removed_sources, writer);
  writer.add_member("input_warning", encode_bytes(manifest.input_warning));
  writer.add_member(get_block_size_name(manifest.text.has_value()), manifest.block_record_count);
  writer.add_array("checksum_files", manifest.checksum_files.size(), [&](size_t index) {
    return encode_checksum_file(manifest.checksum_files[index]);
  });
  writer.add_array("ranges", manifest.ranges.size(), [&](size_t index) {
    return encode_range(manifest.ranges[index], manifest.has_block_checksums());
  });
  return std::move(writer).finish_with_checksum(kChecksumName);
}

Result<Manifest> parse_manifest(std::string_view content) {
  Manifest manifest;
  const StreamedArray arrays[] = {
      {"ranges", kMaxRangeCount,
       [&](const JsonField& range) { manifest.ranges.push_back(decode_range(range)); }},
      {"checksum_files", kMaxRangeCount,
       [&](const JsonField& file) {
         manifest.checksum_files.push_back(decode_checksum_file(file));
       }},
      {"omitted_files", kMaxUrlCount,
       [&](const JsonField& file) {
         manifest.omitted_files.push_back(
             {file["url"].get_bytes(), file["code"].get_string(), file["message"].get_bytes(),
              file.get_optional("output").get_bytes(), file.get_optional("job_id").get_string(),
              file.get_optional("readable_head").get_base64_bytes()});
       }},
      {"late_file_details", kMaxUrlCount,
       [&](const JsonField& file) {
         manifest.late_file_details.push_back(decode_late_file(file));
       }},
      stream_urls("removed_sources", manifest.removed_sources),
      stream_urls("input_urls", manifest.input_urls),
      stream_urls("late_files", manifest.late_files),
      stream_urls("changed_files", manifest.changed_files)};
  Status error;
  RS_ASSIGN_OR_RETURN(const InputJson document, parse_document(content, arrays, error));
  if (!document.contains("ranges") && !document.contains("job_id")) {
    return make_error(StatusCode::kNotFound, "not a rangesort manifest");
  }
  RS_RETURN_IF_ERROR(check_format_version(document, kExtendedManifestFormatVersion));
  const JsonField root(document, "", error);
  decode_scalars(root, manifest);
  if (root.has_member("dataset")) manifest.dataset = decode_membership(root["dataset"]);
  RS_ASSIGN_OR_RETURN(manifest.compression, decode_compression(root));
  for (const char* name : {"ranges", "input_urls"}) root[name].require_array();
  if (root.has_member("retracted_input")) {
    const JsonField retracted = root["retracted_input"];
    manifest.retracted_input = {retracted["record_count"].get_unsigned(),
                                retracted["checksum"].get_checksum()};
  }
  if (root.has_member("deduplication")) {
    manifest.dropped = decode_dropped_records(root["deduplication"]);
  }
  if (root.has_member("rejected")) manifest.rejected = decode_rejected_records(root["rejected"]);
  if (error.ok() && has_text_format(root)) {
    Result<text::TextSchema> schema = decode_schema(root["format"], manifest.key);
    error.Update(schema.status());
    if (schema.ok()) manifest.text = *std::move(schema);
  }
  RS_RETURN_IF_ERROR(error);
  if (!manifest.has_block_checksums()) {
    for (ManifestRange& range : manifest.ranges) range.block_digest = 0;
  }
  RS_RETURN_IF_ERROR(validate_manifest(manifest));
  RS_RETURN_IF_ERROR(check_manifest_checksum(content, root, manifest));
  return manifest;
}

}  // namespace rangesort::output
