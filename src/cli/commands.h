// The commands. Each prints its own result; the caller reports a returned error.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"
#include "cli/option_set.h"
#include "client/coordinator_client.h"
#include "client/job_options.h"
#include "console/console.h"
#include "coordinator/coordinator.h"
#include "dataset/tags.h"
#include "output/record_difference.h"
#include "output/row_format.h"
#include "sync/sync_options.h"
#include "tools/generator.h"
#include "worker/worker.h"

namespace rangesort::cli {

// The default of `cluster --listen`.
inline constexpr std::string_view kClusterAddress = "127.0.0.1:7400";

// The options of the `dataset` commands that need only the log.
struct DatasetOptions {
  std::string root_url;
  std::string partition_glob;
  std::vector<std::string> file_patterns;
  std::vector<std::string> expired_urls;
  std::vector<std::string> input_urls;
  std::string old_input_url;
  std::string new_input_url;
  std::optional<dataset::VersionName> version;
  std::optional<int64_t> retention_ms;
  std::string tag_name;
  bool deletes_tag = false;
  // These are for `compact` and `export`.
  int32_t merge_priority = -1;
  std::optional<proto::Compression> compression;
  bool is_strict = false;
};

struct ReadOptions {
  std::vector<std::string> urls;
  output::RecordSelection selection;
  std::string key_list_file;
  std::optional<dataset::VersionName> since_version;
  std::optional<dataset::VersionName> shard_version;
  std::optional<output::ChangeKind> change_kind;
  std::optional<output::RowFormat> row_format;  // Absent: raw records.
  std::optional<uint64_t> memory_bytes;
  std::optional<int> status_descriptor;
  bool lists_outputs = false;
  bool lists_only_matches = false;
  bool omits_header = false;
  bool is_strict = false;
  bool skips_warnings = false;
  bool pads_hex = false;
  bool splices_output = false;
  bool reports_table = false;
  bool marks_changes = false;
};

// The parsed command line. Each command uses the fields for which it declares options.
struct CommandOptions {
  client::ClientOptions client;
  client::JobOptions job;
  coordinator::CoordinatorOptions coordinator;
  worker::WorkerOptions worker{.thread_count = 0};  // 0 until the default is applied.
  tools::GenerateOptions generate;
  sync::SyncOptions sync;             // Without its job.
  client::JobOptions configured_job;  // Only its patterns, as --config has them.
  DatasetOptions dataset;
  ReadOptions read;
  std::optional<std::chrono::milliseconds> watch_interval;
  std::string config_file;
  std::string connection_config_file;  // A job's file, of which only the connection keys apply.
  std::string cluster_directory;
  uint32_t first_worker_port = 0;  // 0: any ports.
  std::string job_id;
  std::string worker_id;
  bool discards_runs = false;
  bool waits_for_drain = false;
  uint32_t worker_count = 0;
  bool detach = false;
  bool dry_run = false;
  bool is_output_only = false;
  bool restart = false;
  bool resumes_commit = false;
};

// sort_command.cc
Result<console::ExitStatus> run_sort(const CommandOptions& options);

// cluster_command.cc
Result<console::ExitStatus> run_cluster(const CommandOptions& options);

// client_commands.cc
Result<console::ExitStatus> run_submit(const CommandOptions& options);
Result<console::ExitStatus> run_status(const CommandOptions& options);
Result<console::ExitStatus> run_wait(const CommandOptions& options);
Result<console::ExitStatus> run_events(const CommandOptions& options);
Result<console::ExitStatus> run_workers(const CommandOptions& options);
Result<console::ExitStatus> run_drain(const CommandOptions& options);
Result<console::ExitStatus> run_cancel(const CommandOptions& options);

// batch_commands.cc
Result<console::ExitStatus> run_generate(const CommandOptions& options);
Result<console::ExitStatus> run_verify(const CommandOptions& options);

// output_commands.cc
Result<console::ExitStatus> run_ranges(const CommandOptions& options);
Result<console::ExitStatus> run_read(const CommandOptions& options);

// reader_options.cc
void declare_verify(OptionSet& set, CommandOptions& options);
void declare_ranges(OptionSet& set, CommandOptions& options);
void declare_read(OptionSet& set, CommandOptions& options);

// command_table.cc: the name, options and help text of each command.
// One without `run` is a group, and precedes its members, whose names are "GROUP NAME".
struct Command {
  std::string name;
  std::string summary;
  std::string example;  // The arguments after the name.
  void (*declare_options)(OptionSet& set, CommandOptions& options);
  Result<console::ExitStatus> (*run)(const CommandOptions& options);
};

std::span<const Command> get_commands();

}  // namespace rangesort::cli
