// The options of `verify`, `ranges` and `read`.
#include <absl/strings/match.h>
#include <CLI/Option.hpp>

#include "cli/common_options.h"
#include "cli/dataset_commands.h"
#include "output/input_list.h"

namespace rangesort::cli {
namespace {

Result<std::optional<output::RowFormat>> parse_row_format(const std::string& text) {
  if (absl::EqualsIgnoreCase(text, "raw")) return std::nullopt;
  if (absl::EqualsIgnoreCase(text, "csv")) return output::RowFormat::kCsv;
  if (absl::EqualsIgnoreCase(text, "jsonl")) return output::RowFormat::kJsonLines;
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not raw, csv or jsonl", text);
}

Result<proto::DuplicatePolicy> parse_read_duplicate_policy(const std::string& text) {
  const Result<proto::DuplicatePolicy> policy = output::parse_duplicate_policy(text);
  if (policy.ok() && *policy != proto::DUPLICATES_SKIP) return *policy;
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not refuse or keep", text);
}

Result<output::ChangeKind> parse_change_kind(const std::string& text) {
  for (const auto kind : {output::ChangeKind::kInsert, output::ChangeKind::kDelete}) {
    if (text == output::get_change_name(kind)) return kind;
  }
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not insert or delete", text);
}

CLI::Option* declare_change_feed(OptionSet& set, ReadOptions& read) {
  CLI::Option* const since = set.add_value(
      {"--since", "VERSION", "Only the records inserted or deleted after this version or tag"},
      read.since_version, dataset::parse_version_name);
  set.add_value({"--changes", "insert|delete", "With --since: only this kind, also as raw records"},
                read.change_kind, parse_change_kind);
  return since;
}

void declare_dataset_selection(OptionSet& set, CommandOptions& options) {
  set.add_literal_string({"--partition", "GLOB", "Only these partitions of a dataset's root"},
                         options.dataset.partition_glob);
  declare_version(set, options);
}

// A symbolic link may be an output of a dataset, so it is not resolved yet.
void declare_one_output(OptionSet& set, CommandOptions& options) {
  set.add_string({"OUTPUT", "", "Root of a dataset, or output of a job"}, options.job.output_url)
      ->required();
  declare_dataset_selection(set, options);
}

void declare_client_program_options(OptionSet& set, ReadOptions& read, CLI::Option* list_outputs,
                                    CLI::Option* strict, CLI::Option* since) {
  const std::string group = "For client programs";
  CLI::Option* const descriptor =
      set.add_integer({"--status-fd", "FD", "Write fields, warnings and the result as JSON lines"},
                      read.status_descriptor, 2, INT32_MAX)
          ->trigger_on_parse()
          ->group(group);
  set.add_flag("--report-table", "Also write the table's fields to FD", read.reports_table)
      ->needs(descriptor)
      ->group(group);
  set.add_flag("--match-only", "With --list-outputs: read no manifest", read.lists_only_matches)
      ->needs(list_outputs)
      ->group(group);
  set.add_flag("--no-warnings", "Skip the checks that only warn", read.skips_warnings)
      ->excludes(strict)
      ->group(group);
  set.add_flag("--mark-changes", "Write insert or delete after each raw record", read.marks_changes)
      ->needs(since)
      ->needs(descriptor)
      ->group(group);
  set.add_flag("--pad-hex", "Short hex matches padding with spaces too", read.pads_hex)
      ->group(group);
  // Doubles the throughput of a pipe. Off by default: a reader that splices the pages onward would
  // pass on later records in their place. Enable for one that calls read. Measurements:
  // journal/command-times.md.
  set.add_flag("--splice-output", "Faster raw records for a pipe whose reader only calls read(2)",
               read.splices_output)
      ->needs(descriptor)
      ->group(group);
}

}  // namespace

void declare_verify(OptionSet& set, CommandOptions& options) {
  declare_one_output(set, options);
  CLI::Option* input =
      set.add_strings({"--input", "URL", "Input to compare with (default: the job's input files)"},
                      options.job.input_urls);
  set.add_strings({"--include", "GLOB", "Accept such files or mount points in --input"},
                  options.job.include_patterns)
      ->needs(input);
  set.add_flag("--output-only", "Check the output against its manifest, without the input",
               options.is_output_only)
      ->excludes(input);
  set.add_value({"--timeout", "DURATION", "Exit with status 3 after this long without a worker"},
                options.client.timeout, parse_duration);
  declare_connection_config(set, options);
  declare_client(set, options);
}

void declare_ranges(OptionSet& set, CommandOptions& options) {
  declare_one_output(set, options);
  declare_json(set, options);
}

void declare_read(OptionSet& set, CommandOptions& options) {
  output::RecordSelection& selection = options.read.selection;
  // Without allow_extra_args, a positional takes only its minimum count, which TakeAll never
  // checks.
  CLI::Option* const outputs =
      set.add_strings({"OUTPUT", "URL",
                       "Root of a dataset, or output of a job; several are merged,\n"
                       "equal keys in this order"},
                      options.read.urls);
  outputs->expected(outputs->get_expected_max(), outputs->get_expected_max())
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll)
      ->required();
  declare_dataset_selection(set, options);
  CLI::Option* const since = declare_change_feed(set, options.read);
  // An empty value usually comes from an unset shell variable, but not in a client program.
  const auto validate_key = [&read = options.read](const std::string& text) -> Result<std::string> {
    if (!text.empty() || read.status_descriptor) return text;
    return absl::InvalidArgumentError("the value is empty");
  };
  set.add_value({"--from", "KEY",
                 "Lower bound, inclusive. KEY is comma-separated field values\n"
                 "(text, decimal or 0x hex); trailing fields may be omitted"},
                selection.from_key, validate_key);
  set.add_value({"--to", "KEY", "Upper bound, exclusive"}, selection.to_key, validate_key);
  set.add_value({"--prefix", "KEY", "Only keys that start with KEY"}, selection.prefix_key,
                validate_key);
  set.add_value({"--key", "KEY",
                 "Only keys whose leading fields equal KEY; short text matches\n"
                 "a value that is padded with spaces or NUL bytes"},
                selection.exact_key, validate_key);
  set.add_string({"--key-list", "FILE", "As --key, for the KEY on each line; - is standard input"},
                 options.read.key_list_file);
  CLI::Option* const shard = set.add_value(
      {"--shard", "I/N", "Part I, from 0, of N; never divides a first key field value"},
      selection.shard, parse_shard);
  set.add_value({"--shard-version", "VERSION",
                 "Divide the keys as a read of this version's whole root does"},
                options.read.shard_version, dataset::parse_version_name)
      ->needs(shard);
  CLI::Option* const list_outputs =
      set.add_flag("--list-outputs", "Only print the outputs' pinned URLs, to pass to all shards",
                   options.read.lists_outputs);
  set.add_value({"--duplicate-files", "refuse|keep",
                 "For two outputs with the same records (default refuse)"},
                options.job.duplicate_files, parse_read_duplicate_policy);
  declare_deduplication(set, options);
  declare_json(set, options);
  set.add_value({"--format", "raw|csv|jsonl", "Output format (default raw: records unchanged)"},
                options.read.row_format, parse_row_format);
  set.add_flag("--no-header", "Omit the header of CSV or TSV", options.read.omits_header);
  set.add_string({"--columns", "COLUMN,...", "Columns of csv or jsonl (default: those of the job)"},
                 options.job.columns);
  CLI::Option* const strict = set.add_flag(
      "--strict", "Fail instead of warning, before the first record", options.read.is_strict);
  set.add_size({"--memory", "SIZE", "For the merge (default: half of the usable memory)"},
               options.read.memory_bytes, 1);
  declare_client_program_options(set, options.read, list_outputs, strict, since);
}

}  // namespace rangesort::cli
