// `generate` and `verify`, whose tasks run in this process or on a cluster's workers.
#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/units.h"
#include "cli/commands.h"
#include "client/input_paths.h"
#include "client/job_options.h"
#include "client/output_urls.h"
#include "console/progress_display.h"
#include "storage/url.h"
#include "sync/output_checks.h"
#include "tools/dataset_verifier.h"

namespace rangesort::cli {
namespace {

using Tasks = std::vector<proto::Task>;
using TaskResults = std::vector<proto::TaskResult>;

constexpr double kProgressDelaySeconds = 0.5;

double get_seconds_since(int64_t start_unix_ms) {
  return static_cast<double>(get_unix_ms() - start_unix_ms) / 1000;
}

uint64_t sum_task_bytes(const Tasks& tasks) {
  uint64_t size_bytes = 0;
  for (const proto::Task& task : tasks) {
    size_bytes += task.generate().record_count() * task.generate().record_size();
    for (const proto::Extent& extent : task.scan().extents()) size_bytes += extent.size_bytes();
  }
  return size_bytes;
}

// Returns false only if the coordinator confirms it.
bool has_alive_worker(const client::ClientOptions& options, client::StopSource& stop) {
  Result<client::CoordinatorClient> client = client::CoordinatorClient::create(options, stop);
  return !client.ok() || client->count_alive_workers().value_or(1) > 0;
}

Result<TaskResults> run_tasks_on_workers(client::ClientOptions options, const Tasks& tasks,
                                         const std::function<void(double)>& show_progress) {
  // A repeated command starts its tasks again, so the timeout must not end one that can finish.
  const auto timeout = std::exchange(options.timeout, std::nullopt);
  client::StopSource stop;
  RS_ASSIGN_OR_RETURN(client::CoordinatorClient client,
                      client::CoordinatorClient::create(options, stop));
  RS_ASSIGN_OR_RETURN(const uint32_t worker_count, client.count_alive_workers());
  if (worker_count == 0) console::print_diagnostic_line("blocked: no worker is connected");
  auto activity_time = std::chrono::steady_clock::now();
  double last_fraction = 0;
  client.set_progress_callback([&](double fraction) {
    show_progress(fraction);
    const auto now = std::chrono::steady_clock::now();
    if (std::exchange(last_fraction, fraction) != fraction) activity_time = now;
    if (!timeout || now - activity_time <= *timeout) return;
    activity_time = now;
    if (!has_alive_worker(options, stop))
      stop.request_stop(absl::DeadlineExceededError("--timeout expired: no worker is connected"));
  });
  proto::ClientRequest request;
  request.mutable_batch()->mutable_tasks()->Add(tasks.begin(), tasks.end());
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, client.send_request(request));
  const proto::BatchReply& batch = reply.batch();
  if (batch.results_size() != std::ssize(tasks) || batch.worker_ids_size() != std::ssize(tasks)) {
    return make_error(StatusCode::kInternal, "the coordinator returned {} results for {} tasks",
                      batch.results_size(), tasks.size());
  }
  for (int index = 0; index < batch.results_size(); ++index) {
    if (!batch.results(index).has_failure()) continue;
    const proto::TaskFailure& failure = batch.results(index).failure();
    const bool is_transient = failure.cause() == proto::TaskFailure::STORAGE_UNAVAILABLE;
    return make_path_error(is_transient ? StatusCode::kUnavailable : StatusCode::kAborted,
                           failure.path(), "{} worker={}", failure.message(),
                           batch.worker_ids(index));
  }
  return TaskResults(batch.results().begin(), batch.results().end());
}

tools::TaskRunner make_task_runner(const client::ClientOptions& options, const std::string& phase) {
  return [options, phase](const Tasks& tasks) {
    console::ProgressDisplay display;
    console::Progress progress{.phase = phase};
    const uint64_t total_bytes = sum_task_bytes(tasks);
    const auto show_progress = [&, start_unix_ms = get_unix_ms()](double fraction) {
      const double elapsed_seconds = get_seconds_since(start_unix_ms);
      if (elapsed_seconds < kProgressDelaySeconds) return;
      progress.fraction = fraction;
      if (total_bytes > 0) progress.bytes_per_second = fraction * total_bytes / elapsed_seconds;
      if (fraction > 0) progress.remaining_seconds = elapsed_seconds * (1 / fraction - 1);
      display.show_progress(progress);
    };
    if (!options.coordinator_addresses.empty()) {
      return run_tasks_on_workers(options, tasks, show_progress);
    }
    return tools::make_local_task_runner([&](double fraction) {
      show_progress(fraction);
      return Status();
    })(tasks);
  };
}

void print_verify_json(const tools::VerifyOptions& options, const tools::VerifyReport& report,
                       const dataset::OutputSelection* dataset) {
  const auto get_input_value = [&](nlohmann::ordered_json value) {
    return options.is_output_only ? nullptr : std::move(value);
  };
  console::print_json(
      {{"ok", report.problems.empty()},
       {"problems", report.problems},
       {"warnings", report.warnings},
       {"late_files", report.late_files},
       {"changed_files", report.changed_files},
       {"output", options.output_url},
       {"version", dataset == nullptr ? nlohmann::ordered_json()
                                      : nlohmann::ordered_json(dataset->get_snapshot().version())},
       {"job_id", report.job_id},
       {"range_count", report.range_count},
       {"record_count", report.record_count},
       {"size_bytes", report.size_bytes},
       {"checksum", fmt::format("{:016x}", report.checksum)},
       {"valsort_checksum", report.is_text
                                ? nlohmann::ordered_json()
                                : nlohmann::ordered_json(sort::format_crc_sum(report.crc_sum))},
       {"rejected_record_count", report.rejected_count},
       {"dropped_record_count", report.dropped ? report.dropped->record_count : 0},
       {"input_file_count", get_input_value(report.input_file_count)},
       {"input_absent_file_count", get_input_value(report.absent_file_count)},
       {"input_record_count", get_input_value(report.input_record_count)},
       {"input_checksum", get_input_value(fmt::format("{:016x}", report.input_checksum))},
       {"max_range_to_mean_ratio", report.max_range_to_mean_ratio}});
}

void print_verify_table(const tools::VerifyOptions& options, const tools::VerifyReport& report) {
  console::print_output_line(
      fmt::format("verified {}: sorted, with the records of its {}", options.output_url,
                  options.is_output_only ? "manifest" : "input") +
      (report.dropped && !options.is_output_only
           ? fmt::format(" except dropped_record_count={}", report.dropped->record_count)
           : ""));
  console::print_table(
      {{"  records", fmt::format("{} ({})", report.record_count, format_size(report.size_bytes))},
       {"  ranges", fmt::format("{}, largest {:.3f} times the mean", report.range_count,
                                report.max_range_to_mean_ratio)},
       {"  input files",
        options.is_output_only
            ? "not compared (--output-only)"
            : std::to_string(report.input_file_count) +
                  (report.absent_file_count == 0
                       ? ""
                       : fmt::format(", of which {} are absent", report.absent_file_count))},
       {"  checksum", fmt::format("{:016x}", report.checksum)},
       {report.is_text ? "  rejected records" : "  valsort checksum",
        report.is_text ? std::to_string(report.rejected_count)
                       : sort::format_crc_sum(report.crc_sum)}});
}

// Lets `dataset status`, the readers and the status page report the damage until it is repaired.
void record_damage(const dataset::OutputSelection& dataset,
                   const std::vector<std::string>& problems) {
  sync::OutputCheckOptions options{.is_suspect_range = [&](const std::string& url) {
    return std::ranges::any_of(problems, [&](const std::string& problem) {
      return problem.find(url) != std::string::npos;
    });
  }};
  for (const proto::Partition* partition : dataset.list_partitions()) {
    options.partition_names.insert(partition->name());
  }
  dataset::Log log = dataset.get_log();
  if (const Status status = sync::check_outputs(log, options, {}).status(); !status.ok()) {
    console::print_notice("the dataset's log does not record the damage: " + get_message(status));
  }
}

Result<tools::VerifyReport> verify_outputs(const client::OutputUrls& urls,
                                           const tools::VerifyOptions& options,
                                           const tools::TaskRunner& run_tasks) {
  if (const dataset::OutputSelection* dataset = urls.get_only_dataset()) {
    dataset::SelectedOutputs members;
    for (const client::ResolvedOutput& output : urls.get_outputs())
      members.push_back(output.member);
    Result<tools::VerifyReport> report =
        tools::verify_dataset(*dataset, members, options, run_tasks);
    if (!report.ok() || !report->problems.empty()) RS_RETURN_IF_ERROR(dataset->check_retention());
    if (report.ok() && !report->problems.empty()) record_damage(*dataset, report->problems);
    return report;
  }
  if (urls.get_outputs().size() > 1) {
    return make_error(StatusCode::kInvalidArgument,
                      "OUTPUT: glob={} matches output_count={} that are not of one dataset: verify "
                      "them one by one",
                      options.output_url, urls.get_outputs().size());
  }
  return tools::verify_output(options, run_tasks);
}

}  // namespace

Result<console::ExitStatus> run_generate(const CommandOptions& options) {
  const int64_t start_unix_ms = get_unix_ms();
  RS_ASSIGN_OR_RETURN(
      const tools::GenerateSummary summary,
      tools::generate_dataset(options.generate, make_task_runner(options.client, "generate")));
  if (options.client.json) {
    console::print_json({{"output", options.generate.output_url},
                         {"file_count", summary.file_count},
                         {"record_count", summary.record_count},
                         {"size_bytes", summary.size_bytes},
                         {"record_size", summary.record_size},
                         {"key", summary.key},
                         {"elapsed_seconds", get_seconds_since(start_unix_ms)}});
  } else {
    console::print_output_line(
        fmt::format("generated {}: {}, records {}, files {}, {}", options.generate.output_url,
                    format_size(summary.size_bytes), summary.record_count, summary.file_count,
                    format_duration(get_seconds_since(start_unix_ms))));
    console::print_output_line(
        fmt::format("sort it with: --key {} --record-size {}{}", summary.key, summary.record_size,
                    summary.has_overlapping_files ? " --duplicate-files keep" : ""));
  }
  return console::ExitStatus::kSuccess;
}

Result<console::ExitStatus> run_verify(const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(
      client::OutputUrls urls,
      client::OutputUrls::resolve(
          {{options.job.output_url}, options.dataset.partition_glob, options.dataset.version}));
  tools::VerifyOptions verify{.output_url = urls.get_outputs()[0].url,
                              .is_output_only = options.is_output_only};
  if (urls.get_outputs().size() > 1) {
    RS_ASSIGN_OR_RETURN(verify.output_url,
                        client::resolve_url_option("OUTPUT", options.job.output_url));
  }
  const Status status = urls.read_manifests().status();
  // A damaged manifest is a problem of the report, unlike a damaged log.
  const bool is_reported =
      absl::IsDataLoss(status) &&
      (urls.get_only_dataset() != nullptr ||
       storage::get_base_name(get_attached_path(status)) == output::kManifestName);
  if (!is_reported) RS_RETURN_IF_ERROR(status);
  RS_RETURN_IF_ERROR(urls.find_unlogged_outputs());
  client::InputPaths paths;
  for (const std::string& url : options.job.input_urls) {
    RS_ASSIGN_OR_RETURN(verify.input_urls.emplace_back(), paths.add_input("--input", url));
  }
  verify.link_urls.assign(paths.get_link_urls().begin(), paths.get_link_urls().end());
  RS_ASSIGN_OR_RETURN(verify.include_patterns,
                      paths.resolve_patterns("--include", options.job.include_patterns));
  RS_ASSIGN_OR_RETURN(tools::VerifyReport report,
                      verify_outputs(urls, verify, make_task_runner(options.client, "verify")));
  std::ranges::move(urls.list_warnings(), std::back_inserter(report.warnings));
  for (const std::string& notice : report.notices) console::print_notice(notice);
  for (const std::string& warning : report.warnings) console::print_warning(warning);
  for (const std::string& problem : report.problems) {
    console::print_diagnostic_line("verification failed: " + problem);
  }
  if (options.client.json) {
    print_verify_json(verify, report, urls.get_only_dataset());
  } else if (report.problems.empty()) {
    print_verify_table(verify, report);
  }
  return report.problems.empty() ? console::ExitStatus::kSuccess : console::ExitStatus::kFailure;
}

}  // namespace rangesort::cli
