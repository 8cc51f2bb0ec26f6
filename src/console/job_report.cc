#include "console/job_report.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "monitoring/next_steps.h"
#include "monitoring/status_json.h"
#include "proto/persistent_state.h"

namespace rangesort::console {
namespace {

constexpr int kMaxListedFiles = 10;

std::string format_headline(const proto::JobStatus& job) {
  std::string line =
      fmt::format("job {} {}: {}, {}", job.job_id(), monitoring::get_job_state_name(job.state()),
                  format_input_size(job), format_duration(job.elapsed_seconds()));
  // A job that is known only from its manifest has no tasks, and may have been stopped for long.
  if (job.state() == proto::SUCCEEDED && job.elapsed_seconds() > 0 && job.maps().total() > 0) {
    line += fmt::format(", {:.2f} GB/s",
                        static_cast<double>(job.input_bytes()) / job.elapsed_seconds() / 1e9);
  }
  return line;
}

std::string format_phase_times(const proto::JobStatus& job) {
  std::vector<std::string> parts;
  for (const proto::Phase phase :
       {proto::PLAN, proto::SAMPLE, proto::MAP, proto::REBALANCE, proto::REDUCE, proto::COMMIT}) {
    const std::string name = proto::get_phase_name(phase);
    if (job.phase_seconds().contains(name)) {
      parts.push_back(name + " " + format_duration(job.phase_seconds().at(name)));
    }
  }
  return absl::StrJoin(parts, ", ");
}

std::string format_bottleneck(const proto::JobStatus& job) {
  double total_seconds = 0;
  for (const auto& [activity, seconds] : job.activity_seconds()) total_seconds += seconds;
  if (total_seconds <= 0 || !job.activity_seconds().contains(job.bottleneck())) return "";
  return fmt::format("{} ({:.0f}% of task time)", job.bottleneck(),
                     100 * job.activity_seconds().at(job.bottleneck()) / total_seconds);
}

std::string format_task_counts(const proto::JobStatus& job) {
  if (job.maps().total() == 0) return "";
  return fmt::format("maps {}/{} (attempts {}), reduces {}/{} (attempts {})",
                     job.maps().completed(), job.maps().total(), job.maps().attempts(),
                     job.reduces().completed(), job.reduces().total(), job.reduces().attempts());
}

// Returns an empty string if storage holds the records as they are.
std::string format_stored_sizes(const proto::JobStatus& job) {
  std::vector<std::string> parts;
  if (job.has_stored_input_bytes() && job.stored_input_bytes() != job.input_bytes()) {
    parts.push_back("input " + format_size(job.stored_input_bytes()));
  }
  if (job.state() == proto::SUCCEEDED && job.has_stored_output_bytes() &&
      job.stored_output_bytes() != job.input_bytes()) {
    parts.push_back("output " + format_size(job.stored_output_bytes()));
  }
  if (job.has_dropped_record_count()) {
    parts.push_back(fmt::format("duplicates dropped {}", job.dropped_record_count()));
  }
  return absl::StrJoin(parts, ", ");
}

std::string format_failure_cost(const proto::JobStatus& job) {
  std::vector<std::string> parts;
  const uint64_t rerun_count = job.maps().reruns() + job.reduces().reruns();
  if (job.workers().lost() + rerun_count + job.rejected_stale_commits() > 0) {
    parts.push_back(
        fmt::format("workers lost {}, map reruns {}, reduce reruns {}, re-executed {}, stale "
                    "commits rejected {}",
                    job.workers().lost(), job.maps().reruns(), job.reduces().reruns(),
                    format_size(job.reexecuted_bytes()), job.rejected_stale_commits()));
  }
  if (job.coordinator_restarts() > 0) {
    parts.push_back(fmt::format("coordinator restarts {}", job.coordinator_restarts()));
  }
  const bool has_failed = job.has_error() || job.stopped_seconds() > 0;
  return parts.empty() && !has_failed ? "none" : absl::StrJoin(parts, ", ");
}

std::string format_file(const std::string& url) { return url; }

std::string format_file(const proto::BadFile& file) {
  const bool has_url = file.message().find(file.url()) != std::string::npos;
  return has_url ? file.message() : file.url() + ": " + file.message();
}

template <typename Files>
void add_file_warnings(const Files& files, std::string_view noun, std::string_view meaning,
                       std::vector<std::string>& lines) {
  for (int index = 0; index < std::min(files.size(), kMaxListedFiles); ++index) {
    lines.push_back(fmt::format("warning: {}, {}: {}", noun, meaning, format_file(files[index])));
  }
  if (files.size() > kMaxListedFiles) {
    lines.push_back(fmt::format("warning: {} more {}s; --json lists them all",
                                files.size() - kMaxListedFiles, noun));
  }
}

std::string format_error(const proto::JobError& error) {
  std::string text = fmt::format("{}: {}", error.code(), error.message());
  if (text.find(error.path()) == std::string::npos) text += " path=" + error.path();
  if (!error.worker().empty()) text += " worker=" + error.worker();
  return text;
}

}  // namespace

std::string format_input_size(const proto::JobStatus& job) {
  if (!job.is_size_estimated()) return format_size(job.input_bytes());
  return job.input_bytes() < job.stored_input_bytes()
             ? format_size(job.stored_input_bytes()) + " stored"
             : "about " + format_size(job.input_bytes());
}

Progress get_progress(const proto::JobStatus& job, int64_t now_unix_ms) {
  Progress progress{
      .phase = job.state() == proto::QUEUED ? "queued" : proto::get_phase_name(job.phase()),
      .fraction = job.progress()};
  if (job.has_bytes_per_second()) progress.bytes_per_second = job.bytes_per_second();
  if (job.has_estimated_finish_unix_ms()) {
    progress.remaining_seconds =
        static_cast<double>(job.estimated_finish_unix_ms() - now_unix_ms) / 1000;
  }
  if (job.phase() == proto::MAP || job.phase() == proto::REDUCE) {
    const proto::TaskCounters& tasks = job.phase() == proto::MAP ? job.maps() : job.reduces();
    progress.detail = fmt::format("tasks {}/{}  ", tasks.completed(), tasks.total());
  }
  progress.detail += fmt::format("workers {}", job.workers().alive());
  if (job.workers().lost() > 0) progress.detail += fmt::format(" ({} lost)", job.workers().lost());
  return progress;
}

std::vector<std::string> format_warnings(const proto::JobStatus& job, int64_t now_unix_ms) {
  std::vector<std::string> lines;
  if (job.deadline_at_risk()) {
    const bool has_passed =
        !proto::is_unfinished(job.state()) || job.deadline_unix_ms() < now_unix_ms;
    lines.push_back(fmt::format("warning: deadline {} {}", format_timestamp(job.deadline_unix_ms()),
                                has_passed ? "was missed" : "is at risk"));
  }
  // Either all bad files are omitted, or none.
  if (job.omitted_files().empty())
    add_file_warnings(job.bad_files(), "bad file", "not sorted", lines);
  add_file_warnings(job.omitted_files(), "omitted file", "not in the output", lines);
  add_file_warnings(job.late_files(), "late file", "not in the output", lines);
  add_file_warnings(job.removed_sources(), "removed file", "no longer in the input", lines);
  if (job.rejected_record_count() > 0) {
    lines.push_back(
        fmt::format("warning: bad_record_count={}, not in the ranges; the manifest names the file "
                    "that has them",
                    job.rejected_record_count()));
  }
  if (!job.input_warning().empty()) lines.push_back("warning: input: " + job.input_warning());
  return lines;
}

std::vector<std::string> format_summary(const proto::JobStatus& job, int64_t now_unix_ms) {
  std::vector<std::string> lines = {format_headline(job)};
  const auto add_line = [&](std::string_view label, const std::string& text) {
    if (!text.empty()) lines.push_back(fmt::format("  {:<11} {}", label, text));
  };
  add_line("output", job.output());
  if (proto::is_unfinished(job.state()))
    add_line("progress", format_progress(get_progress(job, now_unix_ms), 0));
  add_line("blocked", job.blocked_reason());
  add_line("stored", format_stored_sizes(job));
  add_line("tasks", format_task_counts(job));
  add_line("phases", format_phase_times(job));
  add_line("bottleneck", format_bottleneck(job));
  add_line("failures", format_failure_cost(job));
  if (job.stopped_seconds() > 0) {
    add_line("resumed", fmt::format("after {}, which the elapsed time excludes",
                                    format_duration(job.stopped_seconds())));
  }
  if (job.has_error()) add_line("error", format_error(job.error()));
  for (const std::string& step : monitoring::list_next_steps(job)) add_line("next step", step);
  return lines;
}

}  // namespace rangesort::console
