// `ranges` and `read`, which need only a job's output.
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <unistd.h>
#include <nlohmann/json.hpp>

#include "base/sizes.h"
#include "base/units.h"
#include "cli/commands.h"
#include "client/output_urls.h"
#include "console/progress_display.h"
#include "monitoring/status_json.h"
#include "output/columns.h"
#include "output/output_reader.h"
#include "output/row_writer.h"
#include "proto/output_file.h"
#include "sort/key_text.h"
#include "storage/url.h"

namespace rangesort::cli {
namespace {

using Json = nlohmann::ordered_json;

// The most that Linux grants by default. The usual 64 KiB cost a context switch each.
constexpr int kPipeBytes = kMiB;

// Prints the outputs' warnings.
Result<output::OutputReader> open_outputs(
    const client::OutputUrls& outputs,
    proto::DuplicatePolicy duplicate_files = proto::DUPLICATES_REFUSE) {
  RS_ASSIGN_OR_RETURN(
      output::OutputReader reader,
      output::OutputReader::open(outputs.urls, duplicate_files, outputs.linked_late_urls));
  for (size_t index = 0; index < outputs.pins.size(); ++index) {
    const auto& [url, manifest] = reader.get_outputs()[index];
    const std::string pin = client::format_pin(manifest);
    if (outputs.pins[index].empty() || outputs.pins[index] == pin) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "output={} was replaced: it has job_id={}, not job_id={}; discard the "
                      "results of all shards, and list the outputs again",
                      url, pin, outputs.pins[index]);
  }
  for (const std::string& warning : reader.get_warnings()) console::print_warning(warning);
  RS_ASSIGN_OR_RETURN(const auto late_warnings, client::check_late_outputs(outputs));
  for (const std::string& warning : late_warnings) console::print_warning(warning);
  return reader;
}

// Each shard is a process of its own, which cannot know what the glob matched for the others.
Status check_shard_outputs(const output::RecordSelection& selection,
                           const client::OutputUrls& outputs) {
  if (!selection.shard || selection.shard->count == 1 || outputs.multiple_match_glob.empty()) {
    return absl::OkStatus();
  }
  return make_error(StatusCode::kInvalidArgument,
                    "--shard needs the same outputs in every shard, but glob={} matches several, "
                    "and may have matched fewer for an earlier shard: expand it once with "
                    "`read --list-outputs`, and pass those URLs to all shards",
                    outputs.multiple_match_glob);
}

Status print_pinned_urls(const output::OutputReader& reader, bool is_json) {
  std::vector<std::string> urls;
  for (const auto& [url, manifest] : reader.get_outputs()) {
    urls.push_back(client::format_pinned_url(url, manifest));
  }
  if (is_json) {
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

std::string get_range_url(const output::OutputReader& reader, const output::ManifestRange& range) {
  return storage::join_url(reader.get_outputs().front().url, range.path);
}

void print_ranges_json(const output::OutputReader& reader) {
  const output::Manifest& manifest = reader.get_outputs().front().manifest;
  Json ranges = Json::array();
  for (const output::ManifestRange& range : manifest.ranges) {
    ranges.push_back({{"url", get_range_url(reader, range)},
                      {"record_count", range.record_count},
                      {"size_bytes", range.size_bytes},
                      {"checksum", fmt::format("{:016x}", range.checksum)},
                      {"first_key", sort::format_key(reader.get_layout(), range.first_key)},
                      {"last_key", sort::format_key(reader.get_layout(), range.last_key)},
                      {"continues_previous", range.continues_previous}});
  }
  console::print_json(
      {{"job_id", manifest.job_id},
       {"record_size", manifest.record_size},
       {"key", manifest.key},
       {"columns", manifest.columns},
       {"compression", proto::get_output_compression_name(manifest.compression)},
       {"record_count", manifest.record_count},
       {"first_input_url", manifest.input_urls.empty() ? "" : manifest.input_urls[0]},
       {"late_files", manifest.late_files},
       {"changed_files", manifest.changed_files},
       {"removed_sources", manifest.removed_sources},
       {"ranges", ranges}});
}

void print_ranges_table(const output::OutputReader& reader) {
  const output::Manifest& manifest = reader.get_outputs().front().manifest;
  std::vector<std::vector<std::string>> rows = {
      {"URL", "RECORDS", "SIZE", "FIRST_KEY", "LAST_KEY", "CONTINUES_PREVIOUS"}};
  for (const output::ManifestRange& range : manifest.ranges) {
    rows.push_back({get_range_url(reader, range), std::to_string(range.record_count),
                    format_size(range.size_bytes),
                    sort::format_key(reader.get_layout(), range.first_key),
                    sort::format_key(reader.get_layout(), range.last_key),
                    range.continues_previous ? "yes" : "no"});
  }
  console::print_table(rows);
}

Status write_raw_records(const output::OutputReader& reader,
                         const output::RecordSelection& selection) {
  if (::isatty(STDOUT_FILENO) == 1) {
    return make_error(StatusCode::kInvalidArgument,
                      "standard output is a terminal and raw records are binary: redirect it, or "
                      "add --format csv");
  }
  return reader.read_records(selection, [](const output::RecordChunk& chunk) {
    const std::span<const std::byte> records = chunk.records;
    return console::write_output({reinterpret_cast<const char*>(records.data()), records.size()});
  });
}

Status write_rows(const output::OutputReader& reader, output::RowFormat format,
                  const CommandOptions& options) {
  std::string specification = options.job.columns;
  if (specification.empty()) {
    RS_ASSIGN_OR_RETURN(specification, reader.get_columns());
  }
  const sort::RecordLayout& layout = reader.get_layout();
  RS_ASSIGN_OR_RETURN(const auto columns, output::parse_columns(specification, layout));
  const output::RowFormatter formatter(format, layout, columns);
  output::RowWriter writer(formatter, layout.get_record_size(), console::write_output);
  RS_RETURN_IF_ERROR(reader.read_records(options.selection, [&](const output::RecordChunk& chunk) {
    return writer.add_records(chunk);
  }));
  return writer.finish();
}

// Streams one object. An error, which may follow some records, becomes its `error` member.
Result<console::ExitStatus> write_json_records(const output::OutputReader& reader,
                                               const output::RecordSelection& selection) {
  const sort::RecordLayout& layout = reader.get_layout();
  uint64_t record_count = 0;
  RS_RETURN_IF_ERROR(console::write_output(R"({"records":[)"));
  const Status status = reader.read_records(selection, [&](const output::RecordChunk& chunk) {
    std::span<const std::byte> records = chunk.records;
    std::string text;
    for (; !records.empty(); records = records.subspan(layout.get_record_size())) {
      if (record_count++ > 0) text += ',';
      text += monitoring::serialize_json(
          {{"key", sort::format_key(layout, layout.get_normalized_key(records.data()))},
           {"hex", absl::BytesToHexString({reinterpret_cast<const char*>(records.data()),
                                           layout.get_record_size()})}});
    }
    return console::write_output(text);
  });
  const Json error = status.ok() ? Json() : console::convert_error_to_json(status);
  RS_RETURN_IF_ERROR(console::write_output(fmt::format(
      "],\"record_count\":{},\"error\":{}}}\n", record_count, monitoring::serialize_json(error))));
  return status.ok() ? console::ExitStatus::kSuccess
                     : console::report_error(status, /*json=*/false);
}

}  // namespace

Result<console::ExitStatus> run_ranges(const CommandOptions& options) {
  client::OutputUrls outputs;
  RS_RETURN_IF_ERROR(client::add_output_url("OUTPUT", options.job.output_url, outputs));
  RS_ASSIGN_OR_RETURN(const auto reader, open_outputs(outputs));
  RS_RETURN_IF_ERROR(reader.check_files());
  if (options.client.json) {
    print_ranges_json(reader);
  } else {
    print_ranges_table(reader);
  }
  return console::ExitStatus::kSuccess;
}

Result<console::ExitStatus> run_read(const CommandOptions& options) {
  const std::optional<output::RowFormat> row_format = options.row_format;
  if (row_format && options.client.json) {
    return make_error(StatusCode::kInvalidArgument,
                      "--json excludes --format csv and --format jsonl");
  }
  if (!row_format && !options.job.columns.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "--columns requires --format csv or --format jsonl");
  }
  RS_ASSIGN_OR_RETURN(const auto outputs, client::resolve_output_urls("OUTPUT", options.read_urls));
  for (const std::string& warning : outputs.warnings) console::print_warning(warning);
  if (!options.lists_outputs) RS_RETURN_IF_ERROR(check_shard_outputs(options.selection, outputs));
  RS_ASSIGN_OR_RETURN(const auto reader, open_outputs(outputs, options.job.duplicate_files));
  if (options.lists_outputs) {
    RS_RETURN_IF_ERROR(print_pinned_urls(reader, options.client.json));
    return console::ExitStatus::kSuccess;
  }
  ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);  // Fails harmlessly unless it is a pipe.
  if (options.client.json) return write_json_records(reader, options.selection);
  RS_RETURN_IF_ERROR(row_format ? write_rows(reader, *row_format, options)
                                : write_raw_records(reader, options.selection));
  return console::ExitStatus::kSuccess;
}

}  // namespace rangesort::cli
