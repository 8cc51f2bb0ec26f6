#include "monitoring/next_steps.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/shell_quoting.h"
#include "proto/persistent_state.h"

namespace rangesort::monitoring {
namespace {

// A message with one of these is about a record that --max-bad-records does not or no longer cover.
constexpr const char* kFinalDefectTexts[] = {"; --max-bad-records", "pass --include",
                                             "exceed max_bytes=", "exceeds max_record_bytes="};

// Requires: `job` has failed or is prepared.
std::string get_resumption_step(const proto::JobStatus& job) {
  if (job.phase() == proto::DONE) {
    return "the job was replaced or has expired, and its work is deleted: run the command again "
           "unless a later job has this output";
  }
  if (job.state() == proto::PREPARED) return "run the same command without --prepare to finish";
  if (!job.bad_files().empty()) {
    // Only the defect of a text record has a line and a column. No dataset rejects records.
    const auto has_bad_record = [](const proto::BadFile& file) {
      return absl::StrContains(file.message(), ": line=") &&
             absl::StrContains(file.message(), " column=") &&
             std::ranges::none_of(kFinalDefectTexts, [&](const char* text) {
               return absl::StrContains(file.message(), text);
             });
    };
    const bool may_reject =
        job.dataset_url().empty() && std::ranges::any_of(job.bad_files(), has_bad_record);
    return fmt::format(
        "repair the bad files, or skip them with --exclude or --max-bad-files, and run the command "
        "again{}",
        may_reject ? "; --max-bad-records leaves out malformed lines instead of their whole file"
                   : "");
  }
  return job.error().retryable()
             ? "fix the cause and run the same command: finished work is kept"
             : "the job cannot be resumed: correct the input or the options, and submit it again";
}

// Requires: `job` has succeeded.
std::vector<std::string> list_input_steps(const proto::JobStatus& job) {
  std::vector<std::string> steps;
  const bool lacks_files = !job.late_files().empty() || !job.omitted_files().empty();
  if (!job.dataset_url().empty()) {
    if (lacks_files || !job.changed_files().empty() || !job.input_warning().empty()) {
      steps.push_back(
          fmt::format("`rangesort dataset status {}` lists the files that are still pending",
                      quote_argument(job.dataset_url())));
    }
    return steps;
  }
  if (!job.omitted_files().empty()) steps.emplace_back("repair the omitted files");
  if (lacks_files) {
    steps.emplace_back(
        "sort this output and the missing files together into a new output, naming each file in "
        "--input");
  }
  if (!job.changed_files().empty()) {
    steps.emplace_back("to include the changed files, sort the whole input into a new output");
  }
  if (!job.removed_sources().empty()) {
    steps.emplace_back(
        "if a removed file was replaced, sort the whole input into a new output and delete the "
        "earlier ones; if it was deleted by mistake, restore it");
  }
  if (!job.input_warning().empty() && job.changed_files().empty() &&
      job.removed_sources().empty()) {
    steps.emplace_back("run the same command, which checks the input again");
  }
  return steps;
}

// Requires: `job` has succeeded.
std::vector<std::string> list_output_steps(const proto::JobStatus& job) {
  std::vector<std::string> steps = list_input_steps(job);
  if (job.deadline_at_risk()) {
    steps.emplace_back("to meet the next deadline, add workers, or --prepare the input earlier");
  }
  return steps;
}

}  // namespace

std::vector<std::string> list_next_steps(const proto::JobStatus& job) {
  if (job.state() == proto::SUCCEEDED) return list_output_steps(job);
  if (proto::is_stopped(job.state())) return {get_resumption_step(job)};
  if (!job.deadline_at_risk()) return {};
  if (job.state() == proto::QUEUED) return {"submit the job with a higher --priority"};
  return {job.has_blocked_reason() ? "remove the cause that blocks the job" : "add workers"};
}

}  // namespace rangesort::monitoring
