#include "cli/commands.h"

#include <absl/strings/ascii.h>

#include <CLI/Option.hpp>
#include <algorithm>

#include "base/text_file.h"
#include "cli/common_options.h"
#include "cli/dataset_commands.h"
#include "cli/sync_commands.h"
#include "net/address.h"
#include "proto/output_file.h"

namespace rangesort::cli {
namespace {

Result<std::string> validate_address(const std::string& text) {
  RS_RETURN_IF_ERROR(net::parse_address(text).status());
  return text;
}

struct ServerOptionHandles {
  CLI::Option* state;
  CLI::Option* listen;
  CLI::Option* http;
  CLI::Option* retain_failed;
  CLI::Option* cluster_id;
  CLI::Option* forget_mount;
};

CLI::Option* declare_forgotten_mounts(OptionSet& set,
                                      coordinator::CoordinatorOptions& coordinator) {
  return set.add_strings(
      {"--forget-mount", "DIR", "Stop waiting for a mount that is gone for good"},
      coordinator.forgotten_mount_points);
}

ServerOptionHandles declare_server(OptionSet& set, coordinator::CoordinatorOptions& coordinator) {
  const ServerOptionHandles handles{
      set.add_value({"--state", "URL", "Durable directory for the coordinator's state"},
                    coordinator.state_url, coordinator::make_absolute_state_url)
          ->transform(expand_home_directory),
      set.add_value({"--listen", "HOST:PORT", "Address for workers and clients"},
                    coordinator.listen_address, validate_address),
      set.add_value({"--http", "HOST:PORT", "Address for the status page, API and metrics"},
                    coordinator.http_address, validate_address),
      set.add_value(
          {"--retain-failed", "DURATION", "Time to keep a failed job's work (default 48h)"},
          coordinator.scheduler.retain_failed_ms, parse_duration_ms),
      // The last one counts, so that a service's options override those of its unit.
      set.add_value(
             {"--cluster-id", "ID|saved", "Wait for the state with this id, and create none"},
             coordinator.cluster_id, coordinator::parse_cluster_id)
          ->take_last(),
      declare_forgotten_mounts(set, coordinator)};
  set.add_string({"--http-token-file", "PATH", "Token for --http (default: a per-user file)"},
                 coordinator.http_token_file)
      ->needs(handles.http);
  return handles;
}

void declare_sort(OptionSet& set, CommandOptions& options) {
  declare_job(set, options);
  declare_deduplication(set, options);
  set.add_flag("--restart", "Discard an unfinished sort to --output instead of resuming it",
               options.restart);
  declare_forgotten_mounts(set, options.coordinator);
  set.add_integer({"--workers", "N", "Worker processes (default: by CPU count and memory)"},
                  options.worker_count, 1, kMaxLocalWorkerCount);
  declare_worker_resources(set, options, " (default: beside --output)");
  // Lets `sort` read a --config of `submit`; the empty group hides them from --help.
  set.add_flag("--prepare", "", options.job.prepare)->group("");
  set.add_value({"--priority", "N", ""}, options.job.priority, parse_priority)->group("");
  declare_json(set, options);
}

void declare_coordinator(OptionSet& set, CommandOptions& options) {
  const ServerOptionHandles handles = declare_server(set, options.coordinator);
  handles.state->required();
  handles.listen->required();
  set.add_flag("--standby", "Lead only after the current leader stops",
               options.coordinator.standby);
  set.add_flag(
      "--restored",
      "--state is a restored backup: stop its unfinished jobs\nuntil their commands are repeated",
      options.coordinator.scheduler.is_state_restored);
  set.add_string({"--address-file", "PATH", "File to write the bound addresses to"},
                 options.coordinator.address_file);
  // For tests; the empty group hides it from --help.
  set.add_flag("--force-map-merge", "", options.coordinator.scheduler.force_map_merge)->group("");
  // Passed by `sort`.
  set.add_flag("--temporary-state", "", options.coordinator.has_temporary_state)->group("");
}

// Log lines and tables show a name without quotes.
Result<std::string> validate_worker_name(const std::string& name) {
  constexpr size_t kMaxNameSize = 253;  // As a host name.
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-:/").find(character) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= kMaxNameSize && std::ranges::all_of(name, is_allowed)) {
    return name;
  }
  return make_error(StatusCode::kInvalidArgument,
                    "expected 1 to {} letters, digits or characters of \"._-:/\"", kMaxNameSize);
}

void declare_worker(OptionSet& set, CommandOptions& options) {
  declare_coordinator_addresses(set, options)->required();
  declare_worker_resources(set, options, "")->required();
  set.add_value({"--listen", "HOST:PORT",
                 "Address for other workers (default: any port of the\n"
                 "address that reaches the coordinator)"},
                options.worker.listen_address, validate_address);
  set.add_value({"--advertise", "HOST:PORT", "Address that other workers use (default: --listen)"},
                options.worker.advertise_address, validate_address);
  set.add_value({"--name", "NAME", "Shown beside the worker's id, and accepted by `drain`"},
                options.worker.name, validate_worker_name);
  set.add_value({"--http", "HOST:PORT", "Serve the health check /healthz"},
                options.worker.http_address, validate_address);
  set.add_value({"--drain-on-sigterm", "DURATION",
                 "On SIGTERM, drain and exit within this time;\na second signal exits at once"},
                options.worker.sigterm_drain_timeout, parse_duration);
  // Passed by `cluster` and `sort`; the empty group hides them from --help.
  set.add_string({"--cluster-name", "NAME", ""}, options.worker.cluster_name)->group("");
  set.add_flag("--supervised", "", options.worker.is_supervised)->group("");
}

void declare_cluster(OptionSet& set, CommandOptions& options) {
  set.add_string({"--directory", "DIR", "Directory for state, scratch and logs"},
                 options.cluster_directory)
      ->required();
  set.add_integer({"--workers", "N", "Worker processes"}, options.worker_count, 1,
                  kMaxLocalWorkerCount)
      ->required();
  declare_worker_resources(set, options, " (default: in --directory)");
  set.add_integer(
      {"--first-worker-port", "PORT", "Worker N listens on 0.0.0.0:PORT+N (default: any ports)"},
      options.first_worker_port, 1, UINT16_MAX - kMaxLocalWorkerCount);
  const ServerOptionHandles handles = declare_server(set, options.coordinator);
  handles.state->description("Coordinator's state (default: in --directory)");
  handles.listen->description(fmt::format("Coordinator's address (default {})", kClusterAddress));
  declare_coordinator_addresses(set, options, "Start only workers, which join this coordinator")
      ->excludes(handles.state, handles.listen, handles.http, handles.retain_failed,
                 handles.cluster_id, handles.forget_mount);
}

void declare_submit(OptionSet& set, CommandOptions& options) {
  declare_job(set, options);
  declare_deduplication(set, options);
  set.add_flag("--prepare", "Sort the present files into runs, and publish nothing",
               options.job.prepare);
  set.add_value({"--priority", "N", "A higher one suspends the running job (default 0)"},
                options.job.priority, parse_priority);
  set.add_flag("--detach", "Print the job id and exit once the job is accepted", options.detach);
  declare_timeout(set, options);
  declare_client(set, options);
}

void declare_status(OptionSet& set, CommandOptions& options) {
  set.add_string({"JOB_ID", "", "Job to show (default: list all jobs)"}, options.job_id);
  declare_connection_config(set, options);
  declare_client(set, options);
}

void declare_job_client(OptionSet& set, CommandOptions& options) {
  set.add_string({"JOB_ID", "", "As printed by `submit` and `status`"}, options.job_id)->required();
  declare_client(set, options);
}

void declare_wait(OptionSet& set, CommandOptions& options) {
  set.add_flag("--resume-commit", "Publish the job if it has failed with commit_unknown",
               options.resumes_commit);
  declare_timeout(set, options);
  declare_connection_config(set, options);
  declare_job_client(set, options);
}

void declare_drain(OptionSet& set, CommandOptions& options) {
  set.add_string({"WORKER", "", "An id or a name, as printed by `workers`"}, options.worker_id)
      ->required();
  set.add_flag("--wait", "Wait until the worker has exited; fail unless it was drained",
               options.waits_for_drain);
  set.add_value(
      {"--timeout", "DURATION", "Exit with status 3 after this long; the drain continues"},
      options.client.timeout, parse_duration);
  set.add_flag("--discard-runs", "Do not wait for runs that no other worker can recompute now",
               options.discards_runs);
  declare_client(set, options);
}

void declare_generate(OptionSet& set, CommandOptions& options) {
  tools::GenerateOptions& generate = options.generate;
  set.add_url({"--output", "URL", "Directory to create"}, generate.output_url)->required();
  set.add_size({"--size", "SIZE", "Total size before compression, rounded down to whole records"},
               generate.size_bytes, 0)
      ->required();
  std::string help = fmt::format("One of these (default {}):", tools::kDefaultDistribution);
  for (const tools::Distribution& distribution : tools::get_distributions()) {
    help += fmt::format("\n  {}: {}", distribution.name, distribution.description);
  }
  set.add_string({"--distribution", "NAME", help}, generate.distribution);
  set.add_integer({"--seed", "N", "Equal seeds give equal files (default 0)"}, generate.seed, 0,
                  UINT64_MAX);
  set.add_integer({"--record-size", "N", "Bytes in a record (default: by distribution)"},
                  generate.record_size, 1, sort::kMaxRecordSize);
  set.add_value({"--compression", "NAME", "Of the files: none (default), zstd or columns"},
                generate.compression, proto::parse_output_compression);
  set.add_value({"--shard", "I/N", "Only part I, from 0, of N parts of the files"}, generate.shard,
                parse_shard);
  declare_client(set, options);
}

Result<console::ExitStatus> run_coordinator_command(const CommandOptions& options) {
  RS_RETURN_IF_ERROR(coordinator::run_coordinator(options.coordinator));
  return console::ExitStatus::kSuccess;
}

Result<console::ExitStatus> run_worker_command(const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const worker::WorkerExit cause, worker::run_worker(options.worker));
  return options.worker.is_supervised && cause == worker::WorkerExit::kDrained
             ? console::ExitStatus::kDrained
             : console::ExitStatus::kSuccess;
}

}  // namespace

std::span<const Command> get_commands() {
  static const std::string job =
      "--input scans --output sorted --key parcel_id=0:20,scan_time=20:8:int-be";
  static const std::string client = fmt::format("--coordinator {}", kClusterAddress);
  static const std::vector<Command> commands = add_dataset_commands({
      {"sort", "Sort on this machine; run it again to resume", job, declare_sort, run_sort},
      {"coordinator", "Run a coordinator",
       fmt::format("--state /mnt/shared/state --listen {}", kClusterAddress), declare_coordinator,
       run_coordinator_command},
      {"worker", "Run a worker", client + " --scratch /mnt/nvme/scratch --memory 4GiB",
       declare_worker, run_worker_command},
      {"cluster", "Run a coordinator and workers, and restart those that exit",
       "--directory cluster --workers 8", declare_cluster, run_cluster},
      {"submit", "Start or resume a job on a cluster, and wait for it", client + " \\\n    " + job,
       declare_submit, run_submit},
      {"status", "Show a job, or list all jobs", client, declare_status, run_status},
      {"wait", "Wait for a job to end", client + " JOB_ID --timeout 4h", declare_wait, run_wait},
      {"events", "List the events of a job", client + " JOB_ID", declare_job_client, run_events},
      {"workers", "List the workers and their health", client, declare_client, run_workers},
      {"drain", "Make a worker exit once its runs are no longer needed", client + " WORKER",
       declare_drain, run_drain},
      {"cancel", "Cancel a job and delete its temporary files", client + " JOB_ID",
       declare_job_client, run_cancel},
      {"verify", "Check an output against its input, here or on a cluster", "sorted",
       declare_verify, run_verify},
      {"ranges", "List the files of an output, with their keys", "sorted", declare_ranges,
       run_ranges},
      {"read", "Print the records of an output, by key or shard", "sorted --shard 0/8 --format csv",
       declare_read, run_read},
      {"generate", "Write a synthetic dataset, here or on a cluster", "--output scans --size 1GB",
       declare_generate, run_generate},
      {"dataset", "Maintain sorted partitions, such as nights, with a log of their files",
       "status sorted", nullptr, nullptr},
      {"dataset init", "Create a dataset from existing outputs, or change its settings", "sorted",
       declare_init, run_init},
      {"dataset sync", "Sort the input files that a dataset lacks, here or on a cluster",
       "--input 'scans/{partition}' --output sorted --key 0:20", declare_sync, run_sync},
      {"dataset nightly", "Sync up to one night, named by its two URLs, as rangesort-nightly does",
       client + " --key 0:20 \\\n    --input scans/2027-03-01 --output sorted/2027-03-01",
       declare_nightly, run_nightly},
      {"dataset withdraw", "Take the records of input files out of a dataset",
       "sorted --file scans/2027-03-01/depot-7.dat.gz", declare_withdraw, run_withdraw},
      {"dataset compact", "Merge the outputs of each partition into one, without retracted records",
       "sorted --partition '2027-03-*'", declare_compact, run_compact},
      {"dataset export", "Merge one version of partitions into a standalone output",
       "sorted --partition '2027-03-*' --output months/2027-03", declare_export, run_export},
  });
  return commands;
}

}  // namespace rangesort::cli
