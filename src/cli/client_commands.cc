// The commands that submit, inspect and control a cluster's jobs and workers.
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/commands.h"
#include "client/worker_drain.h"
#include "console/dry_run.h"
#include "console/job_monitor.h"
#include "console/job_report.h"
#include "monitoring/status_json.h"
#include "proto/persistent_state.h"
#include "proto/worker_state.h"

namespace rangesort::cli {
namespace {

using Row = std::vector<std::string>;

constexpr std::string_view kDetachedMessage = "It is not cancelled: `rangesort wait` follows it.";

Result<proto::ClientReply> send_one_request(const client::ClientOptions& options,
                                            const proto::ClientRequest& request) {
  client::SignalStopSource stop;
  RS_ASSIGN_OR_RETURN(client::CoordinatorClient client,
                      client::CoordinatorClient::create(options, stop));
  return client.send_request(request);
}

// Sends a request whose reply holds one job, and prints that job.
Result<console::ExitStatus> request_job(const client::ClientOptions& options,
                                        const proto::ClientRequest& request) {
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, send_one_request(options, request));
  for (const proto::JobStatus& job : reply.jobs()) {
    if (options.json) {
      console::print_json(job);
      continue;
    }
    for (const std::string& line : console::format_summary(job, get_unix_ms()))
      console::print_output_line(line);
    for (const std::string& line : console::format_warnings(job, get_unix_ms()))
      console::print_output_line(line);
  }
  // A coordinator on restored state finds the job's published output only while cancelling it.
  if (request.has_cancel_job_id() && reply.jobs(0).state() == proto::SUCCEEDED) {
    console::print_diagnostic_line(
        "rangesort: the job cannot be cancelled: its output is committed");
    return console::ExitStatus::kFailure;
  }
  return console::ExitStatus::kSuccess;
}

std::string format_problem(const proto::JobStatus& job) {
  if (job.has_error()) return job.error().code();
  if (job.has_blocked_reason()) return job.blocked_reason();
  std::vector<std::string> problems;
  for (const auto& [name, file_count] :
       {std::pair("omitted_files", job.omitted_files_size()),
        std::pair("late_files", job.late_files_size()),
        std::pair("changed_files", job.changed_files_size()),
        std::pair("removed_sources", job.removed_sources_size())}) {
    if (file_count > 0) problems.push_back(fmt::format("{}={}", name, file_count));
  }
  if (!job.input_warning().empty()) problems.emplace_back("input_warning");
  if (job.deadline_at_risk()) problems.emplace_back("deadline_at_risk");
  return fmt::to_string(fmt::join(problems, " "));
}

Row format_row(const proto::JobStatus& job) {
  return {job.job_id(),
          monitoring::get_job_state_name(job.state()),
          proto::get_phase_name(job.phase()),
          fmt::format("{}%", static_cast<int>(job.progress() * 100)),
          console::format_input_size(job),
          format_duration(job.elapsed_seconds()),
          job.output(),
          format_problem(job)};
}

Row format_row(const proto::WorkerStatus& worker) {
  return {worker.name().empty() ? worker.worker_id() : worker.worker_id() + ' ' + worker.name(),
          worker.state(),
          worker.address(),
          std::to_string(worker.process_id()),
          format_binary_size(worker.memory_bytes()),
          std::to_string(worker.running_task_count()),
          std::to_string(worker.run_count()),
          format_size(worker.scratch_used_bytes()),
          format_size(worker.scratch_free_bytes()),
          worker.version(),
          worker.problem()};
}

Row format_row(const proto::JobEvent& event) {
  return {format_timestamp(event.unix_ms()), event.type(), event.message()};
}

// Prints `messages` as a table, or with `json` as an array under `json_key`.
template <typename Messages>
console::ExitStatus print_list(const Messages& messages, bool json, const char* json_key,
                               const Row& header) {
  if (json) {
    console::print_json({{json_key, messages}});
  } else {
    std::vector<Row> rows = {header};
    for (const auto& message : messages) rows.push_back(format_row(message));
    console::print_table(rows);
  }
  return console::ExitStatus::kSuccess;
}

console::ExitStatus print_workers(const std::vector<proto::WorkerStatus>& workers, bool json) {
  return print_list(workers, json, "workers",
                    {"WORKER_ID", "STATE", "ADDRESS", "PID", "MEMORY", "TASKS", "RUNS", "SCRATCH",
                     "FREE", "VERSION", "PROBLEM"});
}

}  // namespace

Result<console::ExitStatus> run_submit(const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const proto::JobRequest request, client::make_job_request(options.job));
  client::SignalStopSource stop;
  RS_ASSIGN_OR_RETURN(client::CoordinatorClient client,
                      client::CoordinatorClient::create(options.client, stop));
  if (options.dry_run) return console::run_dry_run(client, request, options.client.json);
  console::JobMonitor monitor(client);
  RS_RETURN_IF_ERROR(monitor.submit_job(request));
  if (options.detach && monitor.needs_confirmation()) {
    console::print_notice(
        "waiting despite --detach: the job publishes an earlier commit, whose input differs");
  }
  if (!options.detach || monitor.needs_confirmation()) {
    client.retry_without_limit();
    const console::ExitStatus exit_status =
        monitor.report_outcome(monitor.wait_for_end(), options.client.json, kDetachedMessage);
    if (!options.detach || options.client.json || exit_status != console::ExitStatus::kSuccess) {
      return exit_status;
    }
  }
  if (options.client.json) {
    console::print_json(monitor.get_job());
  } else {
    console::print_output_line(monitor.get_job().job_id());
  }
  return console::ExitStatus::kSuccess;
}

Result<console::ExitStatus> run_wait(const CommandOptions& options) {
  client::SignalStopSource stop;
  RS_ASSIGN_OR_RETURN(client::CoordinatorClient client,
                      client::CoordinatorClient::create(options.client, stop));
  console::JobMonitor monitor(client);
  RS_RETURN_IF_ERROR(monitor.attach_to_job(options.job_id, options.resumes_commit));
  client.retry_without_limit();
  return monitor.report_outcome(monitor.wait_for_end(), options.client.json, kDetachedMessage);
}

Result<console::ExitStatus> run_status(const CommandOptions& options) {
  proto::ClientRequest request;
  if (!options.job_id.empty()) {
    request.set_status_job_id(options.job_id);
    return request_job(options.client, request);
  }
  request.set_list_jobs(true);
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, send_one_request(options.client, request));
  return print_list(
      reply.jobs(), options.client.json, "jobs",
      {"JOB_ID", "STATE", "PHASE", "PROGRESS", "INPUT", "ELAPSED", "OUTPUT", "PROBLEM"});
}

Result<console::ExitStatus> run_events(const CommandOptions& options) {
  proto::ClientRequest request;
  request.set_events_job_id(options.job_id);
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, send_one_request(options.client, request));
  return print_list(reply.events(), options.client.json, "events", {"TIME", "TYPE", "MESSAGE"});
}

Result<console::ExitStatus> run_workers(const CommandOptions& options) {
  proto::ClientRequest request;
  request.set_list_workers(true);
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, send_one_request(options.client, request));
  return print_workers({reply.workers().begin(), reply.workers().end()}, options.client.json);
}

Result<console::ExitStatus> run_drain(const CommandOptions& options) {
  client::SignalStopSource stop;
  RS_ASSIGN_OR_RETURN(client::CoordinatorClient client,
                      client::CoordinatorClient::create(options.client, stop));
  RS_ASSIGN_OR_RETURN(proto::WorkerStatus worker,
                      client::start_drain(client, options.worker_id, options.discards_runs));
  if (options.waits_for_drain) {
    console::print_notice("waiting for the drain of worker_id=" + worker.worker_id());
    client.retry_without_limit();
    RS_ASSIGN_OR_RETURN(worker, client::wait_for_drain(client, worker.worker_id(), stop));
  }
  print_workers({worker}, options.client.json);
  return options.waits_for_drain && worker.state() != proto::kWorkerDrained
             ? console::ExitStatus::kFailure
             : console::ExitStatus::kSuccess;
}

Result<console::ExitStatus> run_cancel(const CommandOptions& options) {
  proto::ClientRequest request;
  request.set_cancel_job_id(options.job_id);
  return request_job(options.client, request);
}

}  // namespace rangesort::cli
