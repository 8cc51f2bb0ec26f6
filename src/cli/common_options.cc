#include "cli/common_options.h"

#include <absl/strings/numbers.h>
#include <CLI/Option.hpp>

#include "base/memory_layout.h"
#include "net/address.h"
#include "output/input_list.h"
#include "proto/output_file.h"

namespace rangesort::cli {
namespace {

constexpr uint32_t kMaxThreadCount = 1024;

// `any` overrides a count in the configuration file.
Result<std::optional<uint64_t>> parse_expected_count(std::string_view text) {
  if (text == "any") return std::optional<uint64_t>();
  RS_ASSIGN_OR_RETURN(const uint64_t record_count, parse_integer(text, 0, UINT64_MAX));
  return std::optional(record_count);
}

Result<bool> parse_choice(std::string_view false_name, std::string_view true_name,
                          std::string_view text) {
  if (text == false_name || text == true_name) return text == true_name;
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not {} or {}", text, false_name,
                    true_name);
}

Result<std::string> validate_address_list(const std::string& text) {
  RS_RETURN_IF_ERROR(net::parse_address_list(text).status());
  return text;
}

void declare_removed_options(OptionSet& set) {
  for (const char* name : {"--exclude-sorted", "--series"}) {
    set.add_removed_option(name,
                           "run `rangesort dataset sync` or rangesort-nightly, which sort only the "
                           "files that the dataset lacks");
  }
  for (const char* name :
       {"--inherit-options", "--inherit-exclude", "--check-exclusions", "--record-exclusions"}) {
    set.add_removed_option(name,
                           "run `rangesort dataset sync` or rangesort-nightly; the dataset records "
                           "each partition's files and --exclude patterns");
  }
  set.add_removed_option("--replace-exclusions",
                         "run `rangesort dataset sync --end-exclusion GLOB`");
}

}  // namespace

Result<output::Shard> parse_shard(std::string_view text) {
  const size_t separator = text.find('/');
  if (separator != std::string_view::npos) {
    const Result<uint64_t> index = parse_integer(text.substr(0, separator), 0, UINT32_MAX);
    const Result<uint64_t> count = parse_integer(text.substr(separator + 1), 1, UINT32_MAX);
    if (index.ok() && count.ok() && *index < *count) {
      return output::Shard{static_cast<uint32_t>(*index), static_cast<uint32_t>(*count)};
    }
  }
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not I/N with 0 <= I < N", text);
}

Result<int32_t> parse_priority(const std::string& text) {
  int32_t priority = 0;
  if (absl::SimpleAtoi(text, &priority)) return priority;
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not a 32-bit integer", text);
}

Result<int64_t> parse_duration_ms(std::string_view text) {
  RS_ASSIGN_OR_RETURN(const std::chrono::milliseconds duration, parse_duration(text));
  return duration.count();
}

void declare_json(OptionSet& set, CommandOptions& options) {
  set.add_flag("--json", "Print one JSON object on standard output", options.client.json);
}

CLI::Option* declare_coordinator_addresses(OptionSet& set, CommandOptions& options,
                                           const std::string& help) {
  return set.add_value({"--coordinator", "HOST:PORT", help}, options.client.coordinator_addresses,
                       validate_address_list);
}

void declare_client(OptionSet& set, CommandOptions& options) {
  declare_coordinator_addresses(set, options);
  set.add_value({"--connect-timeout", "DURATION", "Time to find a coordinator (default 10s)"},
                options.client.connect_timeout, parse_duration);
  declare_json(set, options);
}

void declare_timeout(OptionSet& set, CommandOptions& options) {
  set.add_value({"--timeout", "DURATION", "Exit with status 3 after this long; the job continues"},
                options.client.timeout, parse_duration);
}

void declare_range_count(OptionSet& set, CommandOptions& options) {
  CLI::Option* ranges = set.add_integer(
      {"--ranges", "N", "Number of output files (default: by cluster and data size)"},
      options.job.range_count, 1, UINT32_MAX);
  set.add_size({"--range-size", "SIZE", "Target size of an output file, before compression"},
               options.job.range_size_bytes, 1)
      ->excludes(ranges);
}

std::vector<CLI::Option*> declare_deduplication(OptionSet& set, CommandOptions& options) {
  client::DeduplicationOptions& deduplication = options.job.deduplication;
  return {
      set.add_literal_string(
          {"--unique", "FIELD,...", "One record for each value of these leading key fields"},
          deduplication.unique_fields),
      set.add_value(
          {"--keep", "first|last", "With --unique: which one, in key order (default first)"},
          deduplication.keeps_last, std::bind_front(parse_choice, "first", "last")),
      set.add_value(
          {"--duplicate-records", "keep|skip", "skip: only the first of byte-identical records"},
          deduplication.skips_identical_records, std::bind_front(parse_choice, "keep", "skip"))};
}

void declare_job(OptionSet& set, CommandOptions& options) {
  client::JobOptions& job = options.job;
  set.add_strings({"--input", "URL", "File, directory or glob: a path or s3://bucket/prefix"},
                  job.input_urls);
  set.add_string({"--input-list", "FILE", "More input URLs, one on each line"},
                 job.input_list_file);
  set.add_strings({"--exclude", "GLOB", "Skip input files and directories with such a name"},
                  job.exclude_patterns);
  declare_removed_options(set);
  set.add_strings({"--include", "GLOB", "Accept such files despite their name or signature"},
                  job.include_patterns);
  set.add_value({"--duplicate-files", "refuse|skip|keep",
                 "For two files with the same records (default refuse)"},
                job.duplicate_files, output::parse_duplicate_policy);
  set.add_strings({"--allow-overlap", "GLOB", "Sort such files although they overlap another"},
                  job.overlap_patterns);
  set.add_integer({"--max-bad-files", "N", "Malformed or unreadable files to omit (default 0)"},
                  job.max_bad_file_count, 0, UINT32_MAX);
  set.add_integer({"--header-bytes", "N", "Bytes to skip at the start of each input file"},
                  job.header_bytes, 0, INT64_MAX);
  set.add_literal_string(
      {"--header-prefix", "TEXT", "Only files that start with TEXT have a header"},
      job.header_prefix);
  set.add_integer({"--trailer-bytes", "N", "Bytes to skip at the end of each input file"},
                  job.trailer_bytes, 0, client::kMaxTrailerBytes);
  set.add_flag("--require-checksums", "A file that no checksum file lists is a bad file",
               job.requires_checksums);
  set.add_value({"--record-terminator", "auto|lf|crlf|none",
                 "Bytes that must end each record (default auto: LF in lines of text)"},
                job.record_terminator, output::parse_terminator_name);
  set.add_string({"--output", "URL", "Directory to create; nothing is overwritten"},
                 job.output_url);
  set.add_value({"--input-format", "FORMAT",
                 "fixed, lines, csv, tsv or jsonl (default: fixed with\n"
                 "--record-size or a key with offsets, else by extension)"},
                job.input_format, client::parse_format_name);
  set.add_string({"--key", "FIELD,...",
                  "Text: FIELD is NAME[:TYPE][:desc][:nulls-first], with a\n"
                  "column's name or position, or a JSON path. TYPE is text\n"
                  "(default), int, decimal, float, timestamp or date\n"
                  "Fixed: FIELD is [NAME=]OFFSET:LENGTH[:TYPE][:desc]\n"
                  "TYPE is bytes (default), uint-be, uint-le, int-be, int-le,\n"
                  "float-be, float-le, packed or zoned"},
                 job.key);
  set.add_literal_string(
      {"--delimiter", "BYTE", "Between fields (default: comma, tab, or in lines a space)"},
      job.delimiter);
  set.add_flag("--no-header", "The first record of CSV or TSV is data", job.no_header);
  set.add_literal_string({"--null", "TEXT", "A field with this value is null, like an empty one"},
                         job.null_text);
  set.add_integer({"--max-bad-records", "N", "Malformed records to put into _rejected.jsonl"},
                  job.max_bad_record_count, 0, INT64_MAX);
  set.add_string({"--columns", "COLUMN,...",
                  "Fields outside the key, for `read`: as in --key, and\n"
                  "TYPE may be text. No effect on order"},
                 job.columns);
  set.add_integer({"--record-size", "N", "Bytes in a record of fixed width (default 100)"},
                  job.record_size, 1, sort::kMaxRecordSize);
  set.add_flag("--stable", "Keep records with equal keys in input order", job.stable);
  set.add_value({"--compression", "NAME", "Of the output files: none (default), zstd or columns"},
                job.compression, proto::parse_output_compression);
  set.add_flag("--trust-upload-checksums", "Do not read the output back from a redundant S3 store",
               job.trusts_upload_checksums);
  set.add_string({"--run-storage", "URL",
                  "Durable space for runs, used for a drain, while workers\n"
                  "keep being lost, or when scratch is short"},
                 job.run_storage_url);
  declare_range_count(set, options);
  set.add_value(
      {"--deadline", "DURATION|TIMESTAMP", "Warn if the job will end later; never cancels"},
      job.deadline_unix_ms,
      [](std::string_view text) { return parse_deadline(text, get_unix_ms()); });
  set.add_value({"--expect-records", "N", "Refuse another record count (default: any)"},
                job.expected_record_count, parse_expected_count);
  set.add_flag("--allow-empty", "Accept an input without records", job.allow_empty);
  set.add_string(
      {"--config", "FILE.toml", "Read options from a file; the command line overrides it"},
      options.config_file);
  set.add_flag("--dry-run", "Print the plan and sample keys without sorting", options.dry_run);
}

CLI::Option* declare_worker_resources(OptionSet& set, CommandOptions& options,
                                      const std::string& scratch_default) {
  worker::WorkerOptions& worker = options.worker;
  set.add_size({"--memory", "SIZE",
                "Memory of a worker, at least 16MiB (default: 256MiB,\n"
                "or half of a container's limit if that is less)"},
               worker.memory_bytes, kMinWorkerMemoryBytes);
  set.add_integer({"--threads", "N", "Threads of a worker (default: one per 256MiB of --memory)"},
                  worker.thread_count, 1, kMaxThreadCount);
  CLI::Option* scratch =
      set.add_strings({"--scratch", "DIR", "Local directories for sorted runs" + scratch_default},
                      worker.scratch_directories);
  set.add_size({"--scratch-limit", "SIZE", "Scratch space of a worker (default: all free space)"},
               worker.scratch_limit_bytes, 1);
  return scratch;
}

void declare_connection_config(OptionSet& set, CommandOptions& options) {
  set.add_string({"--config", "FILE.toml",
                  "A job's options; only coordinator, connect-timeout,\n"
                  "secret-file and an export's deduplication are used"},
                 options.connection_config_file);
}

}  // namespace rangesort::cli
