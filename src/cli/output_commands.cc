// `ranges` and `read`, which need only a dataset or a job's output.
#include <fcntl.h>
#include <unistd.h>
#include <nlohmann/json.hpp>

#include "base/fault_injection.h"
#include "base/resource_limits.h"
#include "base/sizes.h"
#include "base/text_file.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/record_printer.h"
#include "cli/status_events.h"
#include "client/output_checks.h"
#include "client/output_urls.h"
#include "console/progress_display.h"
#include "output/columns.h"
#include "output/output_reader.h"
#include "proto/output_file.h"
#include "storage/url.h"

namespace rangesort::cli {
namespace {

using Json = nlohmann::ordered_json;

// The most that Linux grants by default. The usual 64 KiB cost a context switch each.
constexpr int kPipeBytes = kMiB;

Status report_warnings(std::vector<std::string> warnings, const CommandOptions& options,
                       const client::ChangeFeed* feed = nullptr) {
  if (feed != nullptr) std::ranges::copy(feed->get_warnings(), std::back_inserter(warnings));
  for (const std::string& warning : warnings) console::print_warning(warning);
  RS_RETURN_IF_ERROR(StatusEvents(options.read.status_descriptor).write_warnings(warnings));
  if (!options.read.is_strict || warnings.empty()) return {};
  return make_error(StatusCode::kAborted, "--strict: warning_count={}, first warning: {}",
                    warnings.size(), warnings[0]);
}

uint64_t get_memory_bytes(const CommandOptions& options) {
  return options.read.memory_bytes.value_or(get_usable_memory_bytes() / 2);
}

Result<output::OutputReader> open_outputs(client::OutputUrls& urls, const CommandOptions& options,
                                          const client::ChangeFeed* feed = nullptr) {
  const uint64_t memory_bytes = get_memory_bytes(options);
  RS_ASSIGN_OR_RETURN(auto outputs, urls.read_manifests());
  RS_ASSIGN_OR_RETURN(auto reader, output::OutputReader::create(std::move(outputs), memory_bytes));
  const proto::DuplicatePolicy duplicate_files = options.job.duplicate_files;
  if (options.read.skips_warnings && duplicate_files == proto::DUPLICATES_KEEP) return reader;
  RS_RETURN_IF_ERROR(urls.find_unlogged_outputs());
  RS_ASSIGN_OR_RETURN(
      const std::vector<std::string> warnings,
      client::check_outputs(urls, reader.get_outputs(), duplicate_files, memory_bytes));
  if (!options.read.skips_warnings) RS_RETURN_IF_ERROR(report_warnings(warnings, options, feed));
  return reader;
}

// Without `reader`, only a dataset's outputs are pinned.
Status print_pinned_urls(const client::OutputUrls& outputs, const output::OutputReader* reader,
                         const CommandOptions& options) {
  RS_RETURN_IF_ERROR(StatusEvents(options.read.status_descriptor).write_outputs(outputs, reader));
  const std::vector<std::string> urls = outputs.format_pinned_urls(reader);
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

// Returns all outputs of `format` in `version`, whichever of them the read selects.
Result<output::OutputReader> open_shard_version(const std::string& root_url, uint64_t version,
                                                const output::OutputFormat& format) {
  RS_ASSIGN_OR_RETURN(client::OutputUrls urls, client::OutputUrls::resolve_root(root_url, version));
  RS_ASSIGN_OR_RETURN(auto outputs, urls.read_manifests());
  std::erase_if(outputs, [&](const output::OutputReader::Output& output) {
    const Result<output::OutputFormat> other_format = output::OutputFormat::parse(output.manifest);
    return other_format.ok() && !format.can_merge_with(*other_format);
  });
  if (!outputs.empty()) return output::OutputReader::create(std::move(outputs));
  return make_error(StatusCode::kInvalidArgument,
                    "--shard-version {} has no output with the key and format of this read",
                    version);
}

// Replaces the shard by its keys. Those of --shard-version depend on nothing else that is selected.
Status resolve_shard(client::OutputUrls& urls, const output::OutputFormat& format,
                     output::RecordSelection& selection) {
  Result<text::KeyInterval> keys;
  if (const std::optional<uint64_t> version = urls.get_shard_version()) {
    RS_ASSIGN_OR_RETURN(
        const auto reader,
        open_shard_version(urls.get_only_dataset()->get_log().get_root_url(), *version, format));
    keys = reader.find_shard_keys({.shard = selection.shard});
  } else {
    RS_ASSIGN_OR_RETURN(auto outputs, urls.read_manifests());
    RS_ASSIGN_OR_RETURN(const auto reader, output::OutputReader::create(std::move(outputs)));
    keys = reader.find_shard_keys(selection);
  }
  RS_RETURN_IF_ERROR(urls.explain_error(keys.status()));
  selection.key_interval = *std::move(keys);
  selection.shard.reset();
  return {};
}

Result<output::KeyList> read_key_list(const std::string& path, const output::OutputFormat& format,
                                      sort::HexPadding hex_padding) {
  RS_ASSIGN_OR_RETURN(const std::string text, read_text_file(path == "-" ? "/dev/stdin" : path));
  return output::KeyList::parse(text, format, hex_padding);
}

// Writes the events that describe the records. Returns the columns of their table, if any.
Result<std::vector<sort::KeyField>> describe_fields(const output::OutputReader& reader,
                                                    const CommandOptions& options) {
  const ReadOptions& read = options.read;
  const StatusEvents events(read.status_descriptor);
  const output::OutputFormat& format = reader.get_format();
  std::vector<sort::KeyField> columns;
  if (format.is_text()) {
    RS_RETURN_IF_ERROR(check_text_options(format.get_syntax().format, options));
    RS_RETURN_IF_ERROR(events.write_syntax(format.get_syntax()));
    return columns;
  }
  const sort::RecordLayout& layout = format.get_layout();
  RS_RETURN_IF_ERROR(events.write_fields("key_fields", output::list_table_fields(layout, {})));
  if (read.lists_outputs || (!read.row_format && !read.reports_table)) return columns;
  RS_ASSIGN_OR_RETURN(columns, choose_columns(reader, options.job.columns));
  RS_RETURN_IF_ERROR(
      events.write_fields("table_fields", output::list_table_fields(layout, columns)));
  return columns;
}

Result<std::optional<output::DuplicateRule>> parse_duplicate_rule(
    const output::OutputReader& reader, const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto deduplication,
                      client::make_deduplication(options.job.deduplication));
  if (!deduplication) return std::nullopt;
  if (options.read.since_version) {
    return absl::InvalidArgumentError(
        "--since excludes --unique and --duplicate-records skip, because a change may duplicate a "
        "record that has not changed");
  }
  return output::DuplicateRule::parse(*deduplication, reader.get_format());
}

// With `feed`, `reader` only describes its changes.
Status print_records(client::OutputUrls& urls, const output::OutputReader& reader,
                     const client::ChangeFeed* feed, const CommandOptions& options,
                     bool& has_json_error) {
  const ReadOptions& read = options.read;
  const output::OutputFormat& format = reader.get_format();
  RS_ASSIGN_OR_RETURN(const std::vector<sort::KeyField> columns, describe_fields(reader, options));
  RS_ASSIGN_OR_RETURN(const auto duplicate_rule, parse_duplicate_rule(reader, options));
  output::RecordSelection selection = read.selection;
  if (read.pads_hex) selection.hex_padding = sort::HexPadding::kNulOrSpace;
  std::optional<output::KeyList> key_list;
  if (!read.key_list_file.empty()) {
    RS_ASSIGN_OR_RETURN(key_list, read_key_list(read.key_list_file, format, selection.hex_padding));
    selection.key_list = &*key_list;
  }
  if (selection.shard && (feed != nullptr || urls.get_shard_version())) {
    RS_RETURN_IF_ERROR(resolve_shard(urls, format, selection));
  }
  RS_RETURN_IF_ERROR(inject_fault("read.before_records"));
  ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);  // Fails harmlessly unless it is a pipe.
  has_json_error = options.client.json;
  const RecordPrinter printer(read, reader, feed, selection, duplicate_rule);
  if (options.client.json) return printer.print_json(urls);
  return urls.explain_error(read.row_format && !format.is_text()
                                ? printer.print_rows(*read.row_format, columns)
                                : printer.print_raw_records());
}

// Sets `has_json_error` once standard output has the returned error.
Status read_outputs(CommandOptions options, bool& has_json_error) {
  ReadOptions& read = options.read;
  if (read.row_format && options.client.json) {
    return make_error(StatusCode::kInvalidArgument,
                      "--json excludes --format csv and --format jsonl");
  }
  if (!read.row_format && !read.reports_table && !options.job.columns.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "--columns requires --format csv or --format jsonl");
  }
  RS_ASSIGN_OR_RETURN(client::OutputUrls urls,
                      client::OutputUrls::resolve(
                          {read.urls, options.dataset.partition_glob, options.dataset.version}));
  RS_RETURN_IF_ERROR(urls.pin_versions(read.since_version, read.shard_version));
  read.since_version = urls.get_since_version();
  if (read.change_kind && !read.since_version) {
    return absl::InvalidArgumentError("--changes requires --since");
  }
  if (read.lists_only_matches) {
    // Unlike a glob's match, a name may lead to nothing.
    if (urls.has_only_named_outputs()) RS_RETURN_IF_ERROR(urls.read_manifests().status());
    RS_RETURN_IF_ERROR(urls.find_unlogged_outputs());
    RS_RETURN_IF_ERROR(report_warnings(urls.list_omissions(), options));
    return print_pinned_urls(urls, nullptr, options);
  }
  if (!read.lists_outputs && read.selection.shard && read.selection.shard->count > 1) {
    RS_RETURN_IF_ERROR(urls.check_shardable());
  }
  std::optional<client::ChangeFeed> feed;
  if (const std::optional<uint64_t> since_version = urls.get_since_version()) {
    RS_ASSIGN_OR_RETURN(feed,
                        client::ChangeFeed::open(urls, *since_version, get_memory_bytes(options)));
    RS_RETURN_IF_ERROR(StatusEvents(read.status_descriptor).write_since_version(*since_version));
  }
  // If the log shows that no file is in two outputs, a feed needs no other manifests.
  if (feed && !read.lists_outputs && urls.get_only_dataset()->has_distinct_sources()) {
    if (!read.skips_warnings) {
      RS_RETURN_IF_ERROR(urls.find_unlogged_outputs());
      RS_RETURN_IF_ERROR(report_warnings(urls.list_warnings(), options, &*feed));
    }
    return print_records(urls, feed->get_description(), &*feed, options, has_json_error);
  }
  const client::ChangeFeed* const changes = feed ? &*feed : nullptr;
  RS_ASSIGN_OR_RETURN(const auto reader, open_outputs(urls, options, changes));
  if (!read.lists_outputs) return print_records(urls, reader, changes, options, has_json_error);
  RS_RETURN_IF_ERROR(describe_fields(reader, options).status());
  RS_RETURN_IF_ERROR(parse_duplicate_rule(reader, options).status());
  return print_pinned_urls(urls, &reader, options);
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
  for (const output::OutputReader::Output& output : reader.get_outputs()) {
    if (output.manifest.retracted_sources.empty()) continue;
    return make_path_error(StatusCode::kInvalidArgument, output.url,
                           "the range files of output={} hold record_count={} that are retracted: "
                           "use `read`, or first run `dataset compact` or `dataset export`",
                           output.url, output.manifest.count_retracted_records());
  }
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
