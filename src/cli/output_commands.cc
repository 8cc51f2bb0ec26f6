// `ranges` and `read`, which need only a dataset or a job's output.
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <unistd.h>
#include <nlohmann/json.hpp>

#include "base/fault_injection.h"
#include "base/resource_limits.h"
#include "base/sizes.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/status_events.h"
#include "client/output_checks.h"
#include "client/output_urls.h"
#include "console/progress_display.h"
#include "monitoring/status_json.h"
#include "output/columns.h"
#include "output/json_document.h"
#include "output/output_reader.h"
#include "output/range_decoder.h"
#include "output/row_writer.h"
#include "proto/output_file.h"
#include "storage/url.h"

namespace rangesort::cli {
namespace {

using Json = nlohmann::ordered_json;

// The most that Linux grants by default. The usual 64 KiB cost a context switch each.
constexpr int kPipeBytes = kMiB;

Status report_warnings(const std::vector<std::string>& warnings, const CommandOptions& options) {
  for (const std::string& warning : warnings) console::print_warning(warning);
  RS_RETURN_IF_ERROR(StatusEvents(options.read.status_descriptor).write_warnings(warnings));
  if (!options.read.is_strict || warnings.empty()) return {};
  return make_error(StatusCode::kAborted, "--strict: warning_count={}, first warning: {}",
                    warnings.size(), warnings[0]);
}

Result<output::OutputReader> open_outputs(client::OutputUrls& urls, const CommandOptions& options) {
  const uint64_t memory_bytes = options.read.memory_bytes.value_or(get_usable_memory_bytes() / 2);
  RS_ASSIGN_OR_RETURN(auto outputs, urls.read_manifests());
  RS_ASSIGN_OR_RETURN(auto reader, output::OutputReader::create(std::move(outputs), memory_bytes));
  const proto::DuplicatePolicy duplicate_files = options.job.duplicate_files;
  if (options.read.skips_warnings && duplicate_files == proto::DUPLICATES_KEEP) return reader;
  RS_RETURN_IF_ERROR(urls.find_unlogged_outputs());
  RS_ASSIGN_OR_RETURN(
      const std::vector<std::string> warnings,
      client::check_outputs(urls, reader.get_outputs(), duplicate_files, memory_bytes));
  if (!options.read.skips_warnings) RS_RETURN_IF_ERROR(report_warnings(warnings, options));
  return reader;
}

// Without `reader`, only a dataset's outputs are pinned.
Status print_pinned_urls(const client::OutputUrls& outputs, const output::OutputReader* reader,
                         const CommandOptions& options) {
  RS_RETURN_IF_ERROR(StatusEvents(options.read.status_descriptor).write_outputs(outputs, reader));
  std::vector<std::string> urls;
  for (const client::ResolvedOutput& output : outputs.get_outputs()) {
    urls.push_back(client::format_pinned_url(
        output, reader == nullptr ? nullptr : &reader->get_outputs()[urls.size()].manifest));
  }
  if (options.client.json) {
    console::print_json({{"outputs", urls}});
    return absl::OkStatus();
  }
  std::string text;
  for (const std::string& url : urls) {
    if (url.find('\n') != std::string::npos) {
      return make_error(StatusCode::kInvalidArgument,
                        "output={} has a line feed in its URL: add --json", url);
    }
    text += url + '\n';
  }
  return console::write_output(text);
}

Json describe_record_size(const output::Manifest& manifest) {
  return manifest.text ? Json() : Json(manifest.record_size);
}

std::string_view get_format_name(const output::Manifest& manifest) {
  return manifest.text ? text::get_format_name(manifest.text->options.kind) : "fixed";
}

Json describe_ranges(const output::OutputReader::Output& output,
                     const output::OutputFormat& format) {
  const output::Manifest& manifest = output.manifest;
  Json ranges = Json::array();
  for (const output::ManifestRange& range : manifest.ranges) {
    ranges.push_back({{"url", storage::join_url(output.url, range.path)},
                      {"record_count", range.record_count},
                      {"size_bytes", range.size_bytes},
                      {"checksum", fmt::format("{:016x}", range.checksum)},
                      {"first_key", format.format_key(range.first_key)},
                      {"last_key", format.format_key(range.last_key)},
                      {"continues_previous", range.continues_previous}});
  }
  return {{"job_id", manifest.job_id},
          {"format", get_format_name(manifest)},
          {"record_size", describe_record_size(manifest)},
          {"key", manifest.key},
          {"columns", manifest.columns},
          {"compression", proto::get_output_compression_name(manifest.compression)},
          {"record_count", manifest.record_count},
          {"first_input_url", manifest.input_urls.empty() ? "" : manifest.input_urls[0]},
          {"late_files", manifest.late_files},
          {"changed_files", manifest.changed_files},
          {"removed_sources", manifest.removed_sources},
          {"ranges", ranges}};
}

// The form depends on the argument, and not on how many outputs it selects today.
void print_ranges_json(const client::OutputUrls& urls, const output::OutputReader& reader) {
  if (urls.has_only_named_outputs()) {
    return console::print_json(describe_ranges(reader.get_outputs().at(0), reader.get_format()));
  }
  Json outputs = Json::array();
  Json ranges = Json::array();
  uint64_t record_count = 0;
  for (const output::OutputReader::Output& output : reader.get_outputs()) {
    const proto::Partition* partition = urls.get_outputs()[outputs.size()].member.partition;
    const Json description = describe_ranges(output, reader.get_format());
    for (Json range : description["ranges"]) {
      range["output"] = output.url;
      ranges.push_back(std::move(range));
    }
    outputs.push_back({{"url", output.url},
                       {"partition", partition == nullptr ? Json() : Json(partition->name())},
                       {"job_id", output.manifest.job_id},
                       {"compression", description["compression"]},
                       {"record_count", output.manifest.record_count}});
    record_count += output.manifest.record_count;
  }
  const dataset::OutputSelection* dataset = urls.get_only_dataset();
  console::print_json(
      {{"version", dataset == nullptr ? Json() : Json(dataset->get_snapshot().version())},
       {"format", get_format_name(reader.get_outputs()[0].manifest)},
       {"record_size", describe_record_size(reader.get_outputs()[0].manifest)},
       {"key", reader.get_outputs()[0].manifest.key},
       {"record_count", record_count},
       {"outputs", outputs},
       {"ranges", ranges}});
}

void print_ranges_table(const output::OutputReader& reader) {
  std::vector<std::vector<std::string>> rows = {
      {"URL", "RECORDS", "SIZE", "FIRST_KEY", "LAST_KEY", "CONTINUES_PREVIOUS"}};
  for (const output::OutputReader::Output& output : reader.get_outputs()) {
    for (const output::ManifestRange& range : output.manifest.ranges) {
      rows.push_back({storage::join_url(output.url, range.path), std::to_string(range.record_count),
                      format_size(range.size_bytes),
                      reader.get_format().format_key(range.first_key),
                      reader.get_format().format_key(range.last_key),
                      range.continues_previous ? "yes" : "no"});
    }
  }
  console::print_table(rows);
}

// The header precedes the first records, so that a read that is refused prints nothing.
Status write_raw_records(const output::OutputReader& reader,
                         const output::RecordSelection& selection, bool omits_header) {
  const output::OutputFormat& format = reader.get_format();
  if (!format.is_text() && ::isatty(STDOUT_FILENO) == 1) {
    return make_error(StatusCode::kInvalidArgument,
                      "standard output is a terminal and raw records are binary: redirect it, or "
                      "add --format csv");
  }
  std::string_view header;
  if (format.is_text() && !omits_header) header = format.get_syntax().layout.header;
  const auto write_header = [&] {
    return header.empty() ? Status() : console::write_output(std::exchange(header, {}));
  };
  RS_RETURN_IF_ERROR(reader.read_records(selection, [&](const output::RecordChunk& chunk) {
    RS_RETURN_IF_ERROR(write_header());
    const std::span<const std::byte> records = chunk.records;
    return console::write_output({reinterpret_cast<const char*>(records.data()), records.size()});
  }));
  return write_header();
}

// Text records are printed unchanged, so --format can only name the format that they have.
Status check_text_options(const text::TextFormat& format, const CommandOptions& options) {
  const std::optional<output::RowFormat>& row_format = options.read.row_format;
  const bool has_format = row_format == output::RowFormat::kCsv
                              ? format.has_quoted_fields() && format.delimiter == ','
                              : format.kind == text::FormatKind::kJsonLines;
  if (options.job.columns.empty() && (!row_format || has_format)) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the records have input_format={} and are printed unchanged: omit {}",
                    text::get_format_name(format.kind),
                    options.job.columns.empty() ? "--format" : "--columns");
}

Result<std::vector<sort::KeyField>> choose_columns(const output::OutputReader& reader,
                                                   std::string specification) {
  if (specification.empty()) {
    RS_ASSIGN_OR_RETURN(specification, reader.get_columns());
  }
  return output::parse_columns(specification, reader.get_format().get_layout());
}

Status write_rows(const output::OutputReader& reader, const output::RecordSelection& selection,
                  output::RowFormat format, const std::vector<sort::KeyField>& columns,
                  bool omits_header) {
  const sort::RecordLayout& layout = reader.get_format().get_layout();
  const output::RowFormatter formatter(format, layout, columns);
  output::RowWriter writer(formatter, layout.get_record_size(), console::write_output,
                           omits_header);
  RS_RETURN_IF_ERROR(reader.read_records(
      selection, [&](const output::RecordChunk& chunk) { return writer.add_records(chunk); }));
  return writer.finish();
}

// Calls `add_object` with the description of each record.
Status describe_records(const output::OutputFormat& format, std::span<const std::byte> records,
                        const std::function<void(const Json&)>& add_object) {
  if (format.is_text()) {
    return output::visit_rows(
        format.get_syntax(), records, "", 0, [&](const sort::RowContent& row, uint64_t) {
          add_object({{"key", format.format_key(row.key)},
                      {"record", output::encode_bytes(std::string(row.record))}});
          return Status();
        });
  }
  const sort::RecordLayout& layout = format.get_layout();
  for (; !records.empty(); records = records.subspan(layout.get_record_size())) {
    add_object({{"key", format.format_key(layout.get_normalized_key(records.data()))},
                {"hex", absl::BytesToHexString({reinterpret_cast<const char*>(records.data()),
                                                layout.get_record_size()})}});
  }
  return {};
}

// Streams one object. An error, which may follow some records, is also its `error` member.
Status write_json_records(const client::OutputUrls& urls, const output::OutputReader& reader,
                          const output::RecordSelection& selection) {
  uint64_t record_count = 0;
  RS_RETURN_IF_ERROR(console::write_output(R"({"records":[)"));
  Status status = reader.read_records(selection, [&](const output::RecordChunk& chunk) {
    std::string text;
    RS_RETURN_IF_ERROR(
        describe_records(reader.get_format(), chunk.records, [&](const Json& object) {
          if (record_count++ > 0) text += ',';
          text += monitoring::serialize_json(object);
        }));
    return console::write_output(text);
  });
  status = urls.explain_error(status);
  const Json error = status.ok() ? Json() : console::convert_error_to_json(status);
  RS_RETURN_IF_ERROR(console::write_output(fmt::format(
      "],\"record_count\":{},\"error\":{}}}\n", record_count, monitoring::serialize_json(error))));
  return status;
}

// Sets `has_json_error` once standard output has the returned error.
Status read_outputs(const CommandOptions& options, bool& has_json_error) {
  const ReadOptions& read = options.read;
  if (read.row_format && options.client.json) {
    return make_error(StatusCode::kInvalidArgument,
                      "--json excludes --format csv and --format jsonl");
  }
  const bool has_table = read.row_format || read.reports_table;
  if (!has_table && !options.job.columns.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "--columns requires --format csv or --format jsonl");
  }
  RS_ASSIGN_OR_RETURN(client::OutputUrls urls,
                      client::OutputUrls::resolve(
                          {read.urls, options.dataset.partition_glob, options.dataset.version}));
  if (read.lists_only_matches) {
    RS_RETURN_IF_ERROR(urls.find_unlogged_outputs());
    RS_RETURN_IF_ERROR(report_warnings(urls.list_omissions(), options));
    return print_pinned_urls(urls, nullptr, options);
  }
  output::RecordSelection selection = read.selection;
  if (read.pads_hex) selection.hex_padding = sort::HexPadding::kNulOrSpace;
  if (!read.lists_outputs && selection.shard && selection.shard->count > 1) {
    RS_RETURN_IF_ERROR(urls.check_shardable());
  }
  RS_ASSIGN_OR_RETURN(const auto reader, open_outputs(urls, options));
  const StatusEvents events(read.status_descriptor);
  const output::OutputFormat& format = reader.get_format();
  if (format.is_text()) {
    RS_RETURN_IF_ERROR(check_text_options(format.get_syntax().format, options));
    RS_RETURN_IF_ERROR(events.write_syntax(format.get_syntax()));
  } else {
    RS_RETURN_IF_ERROR(
        events.write_fields("key_fields", output::list_table_fields(format.get_layout(), {})));
  }
  if (read.lists_outputs) return print_pinned_urls(urls, &reader, options);
  std::vector<sort::KeyField> columns;
  if (has_table && !format.is_text()) {
    RS_ASSIGN_OR_RETURN(columns, choose_columns(reader, options.job.columns));
    RS_RETURN_IF_ERROR(events.write_fields(
        "table_fields", output::list_table_fields(format.get_layout(), columns)));
  }
  RS_RETURN_IF_ERROR(inject_fault("read.before_records"));
  ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);  // Fails harmlessly unless it is a pipe.
  has_json_error = options.client.json;
  if (options.client.json) return write_json_records(urls, reader, selection);
  return urls.explain_error(
      read.row_format && !format.is_text()
          ? write_rows(reader, selection, *read.row_format, columns, read.omits_header)
          : write_raw_records(reader, selection, read.omits_header));
}

}  // namespace

Result<console::ExitStatus> run_ranges(const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(
      client::OutputUrls urls,
      client::OutputUrls::resolve(
          {{options.job.output_url}, options.dataset.partition_glob, options.dataset.version}));
  CommandOptions ranges_options = options;
  ranges_options.read.memory_bytes = UINT64_MAX;  // It merges nothing.
  RS_ASSIGN_OR_RETURN(const auto reader, open_outputs(urls, ranges_options));
  RS_RETURN_IF_ERROR(urls.explain_error(reader.check_files()));
  if (options.client.json) {
    print_ranges_json(urls, reader);
  } else {
    print_ranges_table(reader);
  }
  return console::ExitStatus::kSuccess;
}

Result<console::ExitStatus> run_read(const CommandOptions& options) {
  bool has_json_error = false;
  Status status = read_outputs(options, has_json_error);
  status.Update(console::flush_output());
  status.Update(StatusEvents(options.read.status_descriptor).write_result(status));
  if (status.ok()) return console::ExitStatus::kSuccess;
  return console::report_error(status, options.client.json && !has_json_error);
}

}  // namespace rangesort::cli
