#include "cli/sync_commands.h"

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "base/text_file.h"
#include "cli/common_options.h"
#include "cli/dataset_commands.h"
#include "monitoring/status_json.h"
#include "output/duplicate_rule.h"
#include "proto/output_file.h"
#include "sync/compaction.h"
#include "sync/dataset_export.h"
#include "sync/dataset_watch.h"
#include "sync/input_templates.h"
#include "sync/nightly_layout.h"
#include "sync/path_template.h"
#include "sync/recorded_targets.h"
#include "sync/sync_report.h"
#include "sync/withdrawal.h"

namespace rangesort::cli {
namespace {

using console::ExitStatus;

constexpr uint64_t kDefaultAttemptCount = 30;
constexpr std::string_view kDefaultRetrySeconds = "10";

Result<bool> parse_change_policy(const std::string& text) {
  if (text == "refuse" || text == "replace") return text == "replace";
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not refuse or replace", text);
}

Result<proto::IdentityScope> parse_identity_scope(const std::string& text) {
  if (text == "dataset") return proto::SCOPE_DATASET;
  if (text == "partition") return proto::SCOPE_PARTITION;
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not dataset or partition", text);
}

Result<proto::CorrectionMethod> parse_correction_method(const std::string& text) {
  if (text == "retract") return proto::CORRECTION_RETRACT;
  if (text == "rebuild") return proto::CORRECTION_REBUILD;
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not retract or rebuild", text);
}

void declare_change_policy(OptionSet& set, CommandOptions& options) {
  set.add_value({"--changed-files", "refuse|replace",
                 "For new content at a sorted URL (default refuse: pending)"},
                options.sync.replaces_changed_files, parse_change_policy);
}

void declare_cluster_choice(OptionSet& set, CommandOptions& options) {
  set.add_value({"--priority", "N", "A higher one suspends the running job (default 0)"},
                options.job.priority, parse_priority);
  declare_timeout(set, options);
  declare_client(set, options);
}

void declare_local_cluster(OptionSet& set, CommandOptions& options) {
  set.add_integer({"--workers", "N", "Without --coordinator: worker processes, as for `sort`"},
                  options.worker_count, 1, kMaxLocalWorkerCount);
  declare_worker_resources(set, options, " (default: in the dataset)");
}

void declare_sync_policies(OptionSet& set, CommandOptions& options) {
  sync::SyncOptions& sync = options.sync;
  declare_job(set, options);
  // Hidden, and only declared so that make_sync_options can say why they are refused.
  for (CLI::Option* const option : declare_deduplication(set, options)) option->group("");
  declare_change_policy(set, options);
  set.add_strings({"--end-exclusion", "GLOB", "Remove a recorded --exclude"},
                  sync.ended_exclusions);
  set.add_size(
      {"--verify-bytes", "SIZE", "Read this much of the earlier outputs (default: up to 256MiB)"},
      sync.verified_bytes, 0);
  declare_dataset_settings(set, options);
  set.add_strings(
      {"--forget-mount", "DIR", "Stop waiting for an input mount that is gone for good"},
      sync.forgotten_mounts);
  set.add_strings({"--forget-input", "TEMPLATE", "Stop reporting the files of a former --input"},
                  sync.forgotten_templates);
  declare_cluster_choice(set, options);
}

Result<sync::SyncOptions> make_sync_options(const CommandOptions& options) {
  sync::SyncOptions sync = options.sync;
  sync.job = options.job;
  sync.is_dry_run = options.dry_run;
  RS_ASSIGN_OR_RETURN(const auto deduplication, client::make_deduplication(sync.job.deduplication));
  if (deduplication) return output::make_dataset_deduplication_error();
  if (sync::has_only_recorded_inputs(sync) && sync.partition_globs.empty() &&
      sync.rebuilt_partitions.empty()) {
    return absl::InvalidArgumentError("--input or --input-list is required");
  }
  if (sync.job.output_url.empty()) return absl::InvalidArgumentError("--output is required");
  for (const std::string& pattern : sync.ended_exclusions) {
    if (std::ranges::count(sync.job.exclude_patterns, pattern) == 0) continue;
    return make_error(StatusCode::kInvalidArgument, "--end-exclusion {} is also in --exclude",
                      pattern);
  }
  for (std::string& path : sync.forgotten_mounts) {
    RS_ASSIGN_OR_RETURN(path, client::resolve_url_option("--forget-mount", path));
  }
  for (std::string& text : sync.forgotten_templates) {
    RS_ASSIGN_OR_RETURN(const auto input, sync::PathTemplate::parse("--forget-input", text));
    RS_ASSIGN_OR_RETURN(text, sync::resolve_template(input));
  }
  return sync;
}

sync::ClusterOptions make_cluster_options(const CommandOptions& options) {
  sync::ClusterOptions cluster{
      options.client,
      {options.coordinator, options.worker, options.worker_count, options.client.timeout}};
  cluster.local.coordinator.forgotten_mount_points = options.sync.forgotten_mounts;
  return cluster;
}

std::string get_variable(const char* name, std::string_view default_value) {
  const char* const value = std::getenv(name);
  return std::string(value == nullptr || *value == '\0' ? default_value : value);
}

Status check_removed_variables() {
  if (const std::string days = get_variable("RANGESORT_NIGHTLY_WINDOW_DAYS", ""); !days.empty()) {
    return make_error(
        StatusCode::kInvalidArgument,
        "RANGESORT_NIGHTLY_WINDOW_DAYS={} was removed in release 2.0, which checks all "
        "nights: unset it, and if each day's input is a full copy, add "
        "--identity-scope partition",
        days);
  }
  const std::string verification = get_variable("RANGESORT_NIGHTLY_VERIFY", "output");
  if (verification == "output" || verification == "none") return {};
  return make_error(
      StatusCode::kInvalidArgument,
      "RANGESORT_NIGHTLY_VERIFY={} was removed in release 2.0, in which each commit "
      "reads its output back: unset it, and to compare with the input, run `rangesort "
      "verify ROOT --partition NAME`",
      verification);
}

Result<sync::SyncResult> sync_night(sync::SyncOptions options, const sync::ClusterOptions& cluster,
                                    client::SignalStopSource& stop) {
  RS_RETURN_IF_ERROR(sync::derive_nightly_layout(options));
  RS_ASSIGN_OR_RETURN(sync::SyncResult result, sync::sync_dataset(options, cluster, stop));
  sync::print_problems(result);
  return result;
}

// Returns a path that each attempt can read. Its descriptor stays open.
Result<std::string> copy_if_pipe(const std::string& path) {
  if (std::error_code error; !std::filesystem::is_fifo(path, error)) return path;
  RS_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  std::FILE* const file = std::tmpfile();
  if (file == nullptr || std::fwrite(text.data(), 1, text.size(), file) != text.size() ||
      std::fflush(file) != 0) {
    return make_errno_error(errno, "copy", path);
  }
  return fmt::format("/proc/self/fd/{}", ::fileno(file));
}

Result<std::chrono::milliseconds> parse_watch_interval(const std::string& text) {
  RS_ASSIGN_OR_RETURN(const std::chrono::milliseconds interval, parse_duration(text));
  if (interval.count() > 0) return interval;
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is below the minimum of 1ms", text);
}

void print_result(const sync::SyncResult& result, const CommandOptions& options) {
  if (options.client.json) return console::print_json(sync::convert_result_to_json(result));
  sync::print_actions(result, options.dry_run);
}

// Standard output gets a round only if its version or its outcome differs from the previous one's.
Status watch_dataset(sync::SyncOptions sync, std::chrono::milliseconds interval,
                     const CommandOptions& options, client::SignalStopSource& stop) {
  RS_ASSIGN_OR_RETURN(sync.job.input_list_file, copy_if_pipe(sync.job.input_list_file));
  std::string previous_state;
  const auto report_round = [&](const Result<sync::SyncResult>& round) {
    const std::string state =
        round.ok() ? fmt::format("version={} exit_status={}", round->snapshot.version(),
                                 static_cast<int>(sync::get_exit_status(*round)))
                   : get_message(round.status());
    const bool is_new = std::exchange(previous_state, state) != state;
    if (round.ok()) {
      sync::print_problems(*round);
      if (is_new) print_result(*round, options);
    } else {
      console::report_error(round.status(), options.client.json && is_new);
    }
    return console::flush_output();
  };
  return sync::watch_dataset(std::move(sync), make_cluster_options(options), interval, stop,
                             report_round);
}

void declare_merge(OptionSet& set, CommandOptions& options) {
  set.add_url({"ROOT", "", "The dataset's directory"}, options.dataset.root_url)->required();
  set.add_literal_string({"--partition", "GLOB", "Only these partitions (default: all)"},
                         options.dataset.partition_glob);
  set.add_value({"--compression", "NAME", "none, zstd or columns (default: as the partitions)"},
                options.dataset.compression, proto::parse_output_compression);
  declare_range_count(set, options);
  set.add_value({"--priority", "N", "A job with a higher one suspends it (default -1)"},
                options.dataset.merge_priority, parse_priority);
  declare_connection_config(set, options);
  declare_timeout(set, options);
  declare_client(set, options);
  declare_local_cluster(set, options);
}

sync::MergeOptions make_merge_options(const CommandOptions& options) {
  return {.compression = options.dataset.compression,
          .range_count = options.job.range_count,
          .range_size_bytes = options.job.range_size_bytes,
          .priority = options.dataset.merge_priority};
}

Status name_variable(std::string_view name, const Status& status) {
  if (status.ok()) return {};
  return make_error(StatusCode::kInvalidArgument, "{}: {}", name, get_message(status));
}

}  // namespace

void declare_dataset_settings(OptionSet& set, CommandOptions& options) {
  sync::SyncOptions& sync = options.sync;
  set.add_value({"--identity-scope", "dataset|partition",
                 "Setting: where equal files are sorted once (at first dataset)"},
                sync.identity_scope, parse_identity_scope);
  set.add_value({"--corrections", "retract|rebuild",
                 "Setting: omit old records by a source column, or sort again (at first retract)"},
                sync.correction_method, parse_correction_method);
  set.add_value({"--expected-interval", "DURATION", "Setting: time between two partitions"},
                sync.expected_interval_ms, parse_duration_ms);
  set.add_value({"--retention", "DURATION", "Setting: time until `dataset vacuum` (at first 168h)"},
                sync.retention_ms, parse_duration_ms);
}

void declare_sync(OptionSet& set, CommandOptions& options) {
  sync::SyncOptions& sync = options.sync;
  declare_sync_policies(set, options);
  set.add_strings({"--partition", "GLOB", "Only the partitions with such a name"},
                  sync.partition_globs);
  set.add_literal_string({"--through", "NAME", "Only the partitions up to this one"},
                         sync.last_partition);
  set.add_flag("--prepare", "Also sort those after --through into runs, and publish none of them",
               options.job.prepare);
  set.add_flag("--allow-duplicate-records",
               "Without --input: a URL in --allow-overlap may repeat the dataset's records",
               sync.allows_duplicate_records);
  set.add_strings({"--rebuild", "NAME", "Sort this partition's deleted outputs again"},
                  sync.rebuilt_partitions);
  set.add_value({"--watch", "DURATION", "Repeat at this interval, until SIGINT or SIGTERM"},
                options.watch_interval, parse_watch_interval)
      ->excludes("--dry-run")
      ->excludes("--rebuild");
  declare_local_cluster(set, options);
}

Result<ExitStatus> run_sync(const CommandOptions& options) {
  client::SignalStopSource stop;
  RS_ASSIGN_OR_RETURN(sync::SyncOptions sync, make_sync_options(options));
  if (sync.job.prepare && sync.last_partition.empty()) {
    return absl::InvalidArgumentError("--prepare needs --through, the last partition to publish");
  }
  RS_ASSIGN_OR_RETURN(const auto output,
                      sync::PathTemplate::parse("--output", sync.job.output_url));
  RS_RETURN_IF_ERROR(sync::derive_sync_layout(output, sync));
  if (options.watch_interval) {
    RS_RETURN_IF_ERROR(watch_dataset(std::move(sync), *options.watch_interval, options, stop));
    return ExitStatus::kSuccess;
  }
  RS_ASSIGN_OR_RETURN(const sync::SyncResult result,
                      sync::sync_dataset(sync, make_cluster_options(options), stop));
  sync::print_problems(result);
  print_result(result, options);
  return sync::get_exit_status(result);
}

void declare_nightly(OptionSet& set, CommandOptions& options) {
  declare_sync_policies(set, options);
  set.add_flag("--prepare", "Sort the night's present files into runs, and publish nothing",
               options.job.prepare);
  // See OptionSet::apply_config_file; the empty group hides them from --help.
  client::JobOptions& job = options.configured_job;
  set.add_strings({"--configured-exclude", "GLOB", ""}, job.exclude_patterns)->group("");
  set.add_strings({"--configured-include", "GLOB", ""}, job.include_patterns)->group("");
  set.add_strings({"--configured-allow-overlap", "GLOB", ""}, job.overlap_patterns)->group("");
}

Result<ExitStatus> run_nightly(const CommandOptions& options) {
  client::SignalStopSource stop;
  RS_RETURN_IF_ERROR(check_removed_variables());
  const Result<uint64_t> attempt_count = parse_integer(
      get_variable("RANGESORT_NIGHTLY_ATTEMPTS", std::to_string(kDefaultAttemptCount)), 1,
      UINT32_MAX);
  RS_RETURN_IF_ERROR(name_variable("RANGESORT_NIGHTLY_ATTEMPTS", attempt_count.status()));
  const Result<std::chrono::milliseconds> retry_delay =
      parse_duration(get_variable("RANGESORT_NIGHTLY_RETRY_SECONDS", kDefaultRetrySeconds) + "s");
  RS_RETURN_IF_ERROR(name_variable("RANGESORT_NIGHTLY_RETRY_SECONDS", retry_delay.status()));
  RS_ASSIGN_OR_RETURN(sync::SyncOptions sync, make_sync_options(options));
  if (sync.job.input_urls.empty()) return absl::InvalidArgumentError("--input is required");
  RS_ASSIGN_OR_RETURN(sync.job.input_list_file, copy_if_pipe(sync.job.input_list_file));
  sync.night = {.configured_job = options.configured_job};
  for (uint64_t attempt = 1;; ++attempt) {
    const Result<sync::SyncResult> result = sync_night(sync, make_cluster_options(options), stop);
    const bool is_unknown = result.ok()
                                ? sync::has_unknown_outcome(*result)
                                : console::get_exit_status(result.status()) == ExitStatus::kUnknown;
    if (is_unknown && attempt < *attempt_count && stop.get_stop_reason().ok()) {
      if (!result.ok())
        console::print_diagnostic_line("rangesort: " + get_message(result.status()));
      console::print_notice(
          fmt::format("outcome unknown after attempt {} of {}; retrying", attempt, *attempt_count));
      if (stop.wait_for_stop(*retry_delay).ok()) continue;
    }
    RS_RETURN_IF_ERROR(result.status());
    if (options.client.json) {
      console::print_json(sync::describe_night(*result));
    } else {
      sync::print_actions(*result, sync.is_dry_run);
    }
    return sync::get_exit_status(*result);
  }
}

void declare_withdraw(OptionSet& set, CommandOptions& options) {
  set.add_url({"ROOT", "", "The dataset's directory"}, options.dataset.root_url)->required();
  set.add_strings({"--file", "URL_OR_GLOB", "Input files, or a directory that held them"},
                  options.dataset.file_patterns)
      ->required();
  set.add_literal_string({"--partition", "GLOB", "Only the files of these partitions"},
                         options.dataset.partition_glob);
  declare_version(set, options);
  set.add_flag("--dry-run", "Only print the files", options.dry_run);
  declare_change_policy(set, options);
  declare_connection_config(set, options);
  declare_cluster_choice(set, options);
  declare_local_cluster(set, options);
}

Result<ExitStatus> run_withdraw(const CommandOptions& options) {
  client::SignalStopSource stop;
  sync::WithdrawalOptions withdrawal{.root_url = options.dataset.root_url,
                                     .partition_glob = options.dataset.partition_glob,
                                     .version = options.dataset.version,
                                     .priority = options.job.priority,
                                     .replaces_changed_files = options.sync.replaces_changed_files,
                                     .is_dry_run = options.dry_run};
  RS_ASSIGN_OR_RETURN(withdrawal.file_globs, resolve_file_patterns(options));
  RS_ASSIGN_OR_RETURN(const sync::WithdrawalResult result,
                      sync::withdraw_files(withdrawal, make_cluster_options(options), stop));
  sync::print_problems(result.sync);
  nlohmann::ordered_json object = sync::convert_result_to_json(result.sync);
  object["withdrawn"] = nlohmann::ordered_json::array();
  for (const sync::WithdrawnSource& source : result.sources) {
    if (!source.is_withdrawn && !options.dry_run) continue;
    object["withdrawn"].push_back({{"url", source.url},
                                   {"partition", source.partition},
                                   {"record_count", source.record_count},
                                   {"copies", source.copy_urls}});
    if (options.client.json) continue;
    console::print_output_line(fmt::format("{} {}: partition={} record_count={}",
                                           source.is_withdrawn ? "withdrawn" : "would be withdrawn",
                                           source.url, source.partition, source.record_count));
    for (const std::string& url : source.copy_urls)
      console::print_output_line("  with its copy " + url);
  }
  if (result.sources.empty()) console::print_notice("the dataset has no records of these files");
  if (options.client.json) console::print_json(object);
  return sync::get_exit_status(result.sync);
}

void declare_compact(OptionSet& set, CommandOptions& options) { declare_merge(set, options); }

Result<ExitStatus> run_compact(const CommandOptions& options) {
  client::SignalStopSource stop;
  RS_ASSIGN_OR_RETURN(
      const sync::CompactionResult result,
      sync::compact_partitions(options.dataset.root_url, options.dataset.partition_glob,
                               make_merge_options(options), make_cluster_options(options), stop));
  if (options.client.json) {
    console::print_json({{"version", result.version}, {"compacted", result.partition_names}});
  } else {
    for (const std::string& name : result.partition_names)
      console::print_output_line("compacted " + name);
    console::print_output_line(fmt::format("version {}", result.version));
  }
  return ExitStatus::kSuccess;
}

void declare_export(OptionSet& set, CommandOptions& options) {
  set.add_url({"--output", "URL", "Directory to create, outside the dataset"},
              options.job.output_url)
      ->required();
  declare_version(set, options);
  set.add_flag("--strict", "Refuse partitions that lack files", options.dataset.is_strict);
  declare_deduplication(set, options);
  declare_merge(set, options);
}

Result<ExitStatus> run_export(const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto deduplication,
                      client::make_deduplication(options.job.deduplication));
  client::SignalStopSource stop;
  RS_ASSIGN_OR_RETURN(const sync::ExportResult result,
                      sync::export_partitions({.root_url = options.dataset.root_url,
                                               .partition_glob = options.dataset.partition_glob,
                                               .version = options.dataset.version,
                                               .output_url = options.job.output_url,
                                               .is_strict = options.dataset.is_strict,
                                               .merge = make_merge_options(options),
                                               .deduplication = deduplication},
                                              make_cluster_options(options), stop));
  if (options.client.json) {
    nlohmann::ordered_json object = result.job;
    object["version"] = result.version;
    console::print_json(object);
  } else {
    console::print_output_line(fmt::format("version {}", result.version));
  }
  return ExitStatus::kSuccess;
}

}  // namespace rangesort::cli
