#include "base/s3_url.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/sort_streams.h"
#include "console/dry_run.h"
#include "console/job_monitor.h"
#include "launcher/local_cluster.h"
#include "launcher/temporary_cluster.h"
#include "output/manifest.h"
#include "proto/persistent_state.h"
#include "storage/s3_settings.h"

namespace rangesort::cli {
namespace {

constexpr std::chrono::milliseconds kLockRetryDelay{20};

Status cancel_unfinished_jobs(client::CoordinatorClient& client) {
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> job_ids,
                      launcher::list_unfinished_jobs(client));
  for (const std::string& job_id : job_ids) {
    proto::ClientRequest request;
    request.set_cancel_job_id(job_id);
    RS_RETURN_IF_ERROR(client.send_request(request).status());
    console::print_notice("discarded unfinished job " + job_id);
  }
  return {};
}

void print_memory_notice(const worker::WorkerOptions& worker, const proto::JobStatus& job) {
  if (!proto::is_unfinished(job.state()) || worker.memory_bytes >= job.min_worker_memory_bytes())
    return;
  console::print_notice(
      fmt::format("the tasks of job {} need --memory {}; ranges that do not fit in --memory {} "
                  "are planned and written again",
                  job.job_id(), format_binary_size(job.min_worker_memory_bytes()),
                  format_binary_size(worker.memory_bytes)));
}

// One execution of `sort`.
class LocalSort {
 public:
  LocalSort(const CommandOptions& options, proto::JobRequest request,
            launcher::SortDirectories directories, bool has_temporary_output,
            client::SignalStopSource& stop)
      : options_(options),
        request_(std::move(request)),
        directories_(std::move(directories)),
        has_temporary_output_(has_temporary_output),
        stop_(stop) {}

  Result<console::ExitStatus> run_to_end() {
    Status lock_status;
    while (absl::IsAlreadyExists(lock_status = directories_.create_and_lock())) {
      Result<console::ExitStatus> result = follow_other_sort();
      if (!absl::IsUnavailable(result.status())) return result;
      RS_RETURN_IF_ERROR(stop_.wait_for_stop(kLockRetryDelay));
    }
    is_resumable_ = directories_.has_earlier_state();
    Result<console::ExitStatus> result = lock_status.ok() ? run_processes() : lock_status;
    if (!is_resumable_ || has_temporary_output_) {
      const Status status = directories_.delete_all();
      if (!status.ok()) console::print_warning(get_message(status));
    } else if (result.ok()) {
      console::print_notice("state and logs are kept in " + directories_.get_work_directory());
    }
    return result;
  }

 private:
  // Follows the job of the `sort` that holds the lock. Returns kUnavailable if it does not respond.
  Result<console::ExitStatus> follow_other_sort() {
    const Result<std::string> address =
        launcher::read_coordinator_address(directories_.get_work_directory());
    if (!address.ok() || options_.dry_run) return absl::UnavailableError("no job to follow");
    RS_ASSIGN_OR_RETURN(
        client::CoordinatorClient client,
        launcher::create_local_client(*address, options_.client.secret_file, stop_));
    console::JobMonitor monitor(client);
    proto::JobRequest request = request_;
    request.set_stops_with_client(false);  // That job is not interrupted.
    RS_RETURN_IF_ERROR(monitor.submit_job(request));
    if (options_.restart) {
      return make_error(StatusCode::kInvalidArgument,
                        "--restart: output={} is in use by a running `rangesort sort`",
                        request_.output_url());
    }
    console::print_notice("attached to the job of a running `rangesort sort`");
    const Status status = monitor.wait_for_end();
    if (absl::IsUnavailable(status)) return status;
    // The other `sort` may have the same URL on another S3 store.
    if (monitor.get_job().state() == proto::SUCCEEDED) {
      const Result<output::Manifest> manifest = output::read_manifest(request_.output_url());
      if (!manifest.ok() || manifest->job_id != monitor.get_job().job_id()) {
        return absl::UnavailableError("the other sort has written to another store");
      }
    }
    return monitor.report_outcome(status, options_.client.json, "It keeps running.");
  }

  Result<console::ExitStatus> run_processes() {
    launcher::TemporaryCluster cluster(
        directories_, {options_.coordinator, options_.worker, options_.worker_count}, stop_);
    RS_ASSIGN_OR_RETURN(client::CoordinatorClient client, cluster.start_coordinator());
    if (options_.restart) {
      RS_RETURN_IF_ERROR(cancel_unfinished_jobs(client));
      is_resumable_ = false;
    }
    RS_RETURN_IF_ERROR(cluster.start_workers());
    if (!options_.dry_run) return run_job(client);
    RS_RETURN_IF_ERROR(client.wait_for_workers(options_.worker_count));
    return console::run_dry_run(client, request_, options_.client.json);
  }

  Result<console::ExitStatus> run_job(client::CoordinatorClient& client) {
    console::JobMonitor monitor(client);
    if (const Status status = monitor.submit_job(request_); !status.ok()) {
      // After an interruption, the job may have been accepted.
      const Result<std::vector<std::string>> job_ids = launcher::list_unfinished_jobs(client);
      is_resumable_ = !job_ids.ok() || !job_ids->empty();
      if (job_ids.ok() && is_resumable_) {
        console::print_diagnostic_line(
            "notice: an earlier sort to this output is unfinished: run its command to resume it, "
            "or add --restart to discard it");
      }
      return status;
    }
    is_resumable_ = true;
    print_memory_notice(options_.worker, monitor.get_job());
    const Status status = monitor.wait_for_end();
    // If another job has published the output, an interrupted one of this state still has files.
    is_resumable_ = !monitor.get_job().cleaned_up() || !cancel_unfinished_jobs(client).ok();
    return monitor.report_outcome(status, options_.client.json,
                                  has_temporary_output_ ? "Run the same command to start again."
                                                        : "Run the same command to resume it.");
  }

  const CommandOptions& options_;
  const proto::JobRequest request_;
  launcher::SortDirectories directories_;
  const bool has_temporary_output_;
  client::SignalStopSource& stop_;
  bool is_resumable_ = false;  // Whether the directories may hold an unfinished job.
};

}  // namespace

Result<console::ExitStatus> run_sort(const CommandOptions& given_options) {
  CommandOptions options = given_options;
  if (options.job.prepare) {
    return absl::InvalidArgumentError(
        "prepare=true needs a running cluster; use `rangesort submit`");
  }
  client::SignalStopSource stop;
  SortStreams streams(stop);
  RS_RETURN_IF_ERROR(streams.replace_streams(options));
  RS_ASSIGN_OR_RETURN(proto::JobRequest request, client::make_job_request(options.job));
  request.set_expected_worker_count(options.worker_count);
  request.set_stops_with_client(true);
  // The logs of the processes that use the store are temporary.
  if (is_s3_url(request.output_url()) || std::ranges::any_of(request.input_urls(), is_s3_url)) {
    storage::log_setting_warnings();
  }
  RS_ASSIGN_OR_RETURN(
      launcher::SortDirectories directories,
      launcher::SortDirectories::locate(request.output_url(), options.worker.scratch_directories,
                                        options.dry_run));
  RS_ASSIGN_OR_RETURN(
      const console::ExitStatus exit_status,
      LocalSort(options, std::move(request), std::move(directories), streams.has_output(), stop)
          .run_to_end());
  if (exit_status == console::ExitStatus::kSuccess && streams.has_output() && !options.dry_run) {
    RS_RETURN_IF_ERROR(streams.print_output());
  }
  return exit_status;
}

}  // namespace rangesort::cli
