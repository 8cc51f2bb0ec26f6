#include "monitoring/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>

#include "base/control_characters.h"
#include "base/version.h"
#include "monitoring/status_json.h"
#include "proto/persistent_state.h"
#include "proto/worker_state.h"

namespace rangesort::monitoring {
namespace {

using Job = proto::JobStatus;
using Worker = proto::WorkerStatus;

class MetricWriter {
 public:
  // A name that ends with _total is a counter, and any other a gauge.
  void start_metric(std::string_view name, std::string_view help) {
    name_ = fmt::format("rangesort_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }

  void add_sample(std::string_view labels, double value) {
    text_ += fmt::format("{}{{{}}} {}\n", name_, labels, value);
  }

  void add_metric(std::string_view name, std::string_view help, double value) {
    start_metric(name, help);
    text_ += fmt::format("{} {}\n", name_, value);
  }

  std::string take_text() { return std::move(text_); }

 private:
  std::string name_;
  std::string text_;
};

std::string format_label(std::string_view name, std::string_view value) {
  // An invalid byte would make Prometheus discard the whole scrape.
  const std::string text = escape_control_characters(value);
  return fmt::format(R"({}="{}")", name,
                     absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}));
}

void write_worker_metrics(MetricWriter& writer, const std::vector<Worker>& workers) {
  writer.start_metric("workers", "Workers by state.");
  for (const char* state : proto::kWorkerStates) {
    writer.add_sample(format_label("state", state),
                      std::ranges::count(workers, state, &Worker::state));
  }
  double problem_count = 0;
  double used_bytes = 0;
  std::vector<uint64_t> free_bytes;
  for (const Worker& worker : workers) {
    if (worker.state() == proto::kWorkerLost || worker.state() == proto::kWorkerDrained) continue;
    problem_count += !worker.problem().empty();
    used_bytes += worker.scratch_used_bytes();
    free_bytes.push_back(worker.scratch_free_bytes());
  }
  writer.add_metric("workers_with_problem", "Connected workers that get fewer tasks or none.",
                    problem_count);
  writer.add_metric("scratch_used_bytes", "Scratch used, summed over connected workers.",
                    used_bytes);
  if (free_bytes.empty()) return;
  // A sum would count a file system once for each worker that uses it.
  writer.add_metric("scratch_min_free_bytes", "The least free scratch of any connected worker.",
                    std::ranges::min(free_bytes));
}

void write_job_totals(MetricWriter& writer, const std::vector<Job>& jobs) {
  writer.start_metric("jobs", "Jobs in the coordinator's history by state.");
  for (int number = proto::JobState_MIN; number <= proto::JobState_MAX; ++number) {
    const auto state = static_cast<proto::JobState>(number);
    writer.add_sample(format_label("state", get_job_state_name(state)),
                      std::ranges::count(jobs, state, &Job::state));
  }
  double success_seconds = 0;
  for (const Job& job : jobs) {
    if (job.state() != proto::SUCCEEDED) continue;
    success_seconds = std::max(success_seconds, job.estimated_finish_unix_ms() / 1000.0);
  }
  writer.add_metric("last_success_timestamp_seconds", "When a job last succeeded, or 0.",
                    success_seconds);
}

// The late files of a dataset are in dataset_pending_files, until a later job sorts them.
int count_late_files(const Job& job) {
  return job.dataset_url().empty() ? job.late_files_size() : 0;
}

bool has_input_problem(const Job& job) {
  return job.state() == proto::SUCCEEDED &&
         (count_late_files(job) > 0 || !job.omitted_files().empty() ||
          !job.changed_files().empty() || !job.removed_sources().empty());
}

// Alerts must see these lists although another job follows at once, or was submitted meanwhile.
bool has_recent_input_problem(const Job& job, int64_t now_unix_ms) {
  constexpr int64_t kReportedMs = 3'600'000;
  return has_input_problem(job) && now_unix_ms - job.estimated_finish_unix_ms() < kReportedMs;
}

// Bounds the number of series: unfinished jobs, failed or prepared ones that are retained, those
// with a recent problem, and the newest. A problem that a dataset's log has settled is none.
std::vector<const Job*> select_reported_jobs(const ClusterSnapshot& snapshot) {
  const std::vector<Job>& jobs = snapshot.jobs;
  const int64_t now_unix_ms = snapshot.unix_ms;
  std::vector<const Job*> selected;
  for (const Job& job : jobs) {
    const bool has_problem = job.state() == proto::FAILED || has_input_problem(job);
    if (has_problem && is_output_settled(snapshot.datasets, job.output())) continue;
    const bool is_retained = proto::is_stopped(job.state()) && !job.cleaned_up();
    if (proto::is_unfinished(job.state()) || is_retained ||
        has_recent_input_problem(job, now_unix_ms) || &job == &jobs.back()) {
      selected.push_back(&job);
    }
  }
  return selected;
}

void write_job_metrics(MetricWriter& writer, const std::vector<const Job*>& jobs) {
  const auto add_metric = [&](std::string_view name, std::string_view help,
                              const std::function<double(const Job&)>& get_value) {
    writer.start_metric(name, help);
    for (const Job* job : jobs) {
      writer.add_sample(format_label("job_id", job->job_id()), get_value(*job));
    }
  };
  add_metric("job_progress_ratio", "Progress from 0 to 1.", &Job::progress);
  add_metric("job_elapsed_seconds", "Time spent queued or running.", &Job::elapsed_seconds);
  add_metric("job_input_bytes", "Uncompressed size of the input.", &Job::input_bytes);
  add_metric("job_running", "1 if the job is running.",
             [](const Job& job) { return job.state() == proto::RUNNING; });
  add_metric("job_failed", "1 if the job has failed.",
             [](const Job& job) { return job.state() == proto::FAILED; });
  add_metric("job_prepared", "1 if the job waits for its command without --prepare.",
             [](const Job& job) { return job.state() == proto::PREPARED && !job.cleaned_up(); });
  add_metric(
      "job_blocked", "1 if the job is running and has a blocked_reason.",
      [](const Job& job) { return job.state() == proto::RUNNING && job.has_blocked_reason(); });
  add_metric(
      "job_deadline_at_risk", "1 if the job is unfinished and expected to end late.",
      [](const Job& job) { return proto::is_unfinished(job.state()) && job.deadline_at_risk(); });
  add_metric("job_late_files", "Input files that appeared after a standalone job's listing.",
             count_late_files);
  add_metric("job_omitted_files", "Bad input files that the job leaves out.",
             &Job::omitted_files_size);
  add_metric("job_changed_files", "Input files that changed after being read.",
             &Job::changed_files_size);
  add_metric("job_removed_sources", "Sorted files that the input no longer has.",
             &Job::removed_sources_size);
  add_metric("job_lost_workers_total", "Workers lost during the job.",
             [](const Job& job) { return job.workers().lost(); });
  add_metric("job_reexecuted_bytes_total", "Bytes processed again because of failures.",
             &Job::reexecuted_bytes);
  add_metric("job_shuffle_bytes_total",
             "Stored size of the runs, after compression, each counted once.", &Job::shuffle_bytes);
  add_metric("job_rejected_stale_commits_total", "Results of stale attempts that were rejected.",
             &Job::rejected_stale_commits);
}

void write_task_metrics(MetricWriter& writer, const std::vector<const Job*>& jobs) {
  using Counters = proto::TaskCounters;
  const auto add_metric = [&](std::string_view name, std::string_view help,
                              const std::function<double(const Counters&)>& get_value) {
    writer.start_metric(name, help);
    for (const Job* job : jobs) {
      const std::string prefix = format_label("job_id", job->job_id()) + ",";
      writer.add_sample(prefix + format_label("kind", "map"), get_value(job->maps()));
      writer.add_sample(prefix + format_label("kind", "reduce"), get_value(job->reduces()));
    }
  };
  add_metric("job_tasks", "Planned tasks.", &Counters::total);
  add_metric("job_completed_tasks", "Completed tasks.", &Counters::completed);
  add_metric("job_task_attempts_total", "Started attempts.", &Counters::attempts);
  add_metric("job_task_reruns_total", "Starts of tasks that had completed before.",
             &Counters::reruns);
}

void write_dataset_metrics(MetricWriter& writer, const std::vector<DatasetSummary>& datasets) {
  using Dataset = DatasetSummary;
  const auto add_metric = [&](std::string_view name, std::string_view help,
                              const std::function<double(const Dataset&)>& get_value) {
    writer.start_metric(name, help);
    for (const Dataset& dataset : datasets) {
      writer.add_sample(format_label("dataset", dataset.url), get_value(dataset));
    }
  };
  add_metric("dataset_up", "1 if the dataset's log can be read.",
             [](const Dataset& dataset) { return dataset.error.empty(); });
  add_metric("dataset_version", "The newest version.", &Dataset::version);
  add_metric("dataset_version_timestamp_seconds", "When the newest version was written, or 0.",
             [](const Dataset& dataset) { return dataset.version_unix_ms / 1000.0; });
  add_metric("dataset_pending_files",
             "Files that the dataset lacks, and that are not acknowledged.",
             &Dataset::pending_file_count);
  add_metric("dataset_incomplete_partitions", "Partitions that lack files or an output.",
             &Dataset::incomplete_partition_count);
  add_metric("dataset_last_partition_timestamp_seconds",
             "When the last partition got its first output, or 0.",
             [](const Dataset& dataset) { return dataset.last_partition_unix_ms / 1000.0; });
  add_metric("dataset_expected_interval_seconds", "The expected time between two partitions.",
             [](const Dataset& dataset) { return dataset.expected_interval_ms / 1000.0; });
}

}  // namespace

std::string format_metrics(const ClusterSnapshot& snapshot) {
  MetricWriter writer;
  writer.start_metric("build_info", "The program version.");
  writer.add_sample(format_label("version", get_program_version()), 1);
  writer.add_metric("leader", "1 on the leader and 0 on a standby.", snapshot.epoch != 0);
  if (snapshot.epoch == 0) return writer.take_text();

  writer.add_metric("epoch", "Increases with each restart or takeover.", snapshot.epoch);
  writer.add_metric("state_log_blocked", "1 while writes to --state fail.",
                    !snapshot.log_error.ok());
  writer.add_metric("refused_outputs", "Outputs whose last submission, within a day, was refused.",
                    snapshot.refusals.size());
  write_worker_metrics(writer, snapshot.workers);
  write_dataset_metrics(writer, snapshot.datasets);
  write_job_totals(writer, snapshot.jobs);
  const std::vector<const Job*> reported_jobs = select_reported_jobs(snapshot);
  write_job_metrics(writer, reported_jobs);
  write_task_metrics(writer, reported_jobs);
  return writer.take_text();
}

}  // namespace rangesort::monitoring
