#include "client/job_monitor.h"

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "client/job_report.h"
#include "monitoring/status_json.h"

namespace rangesort::client {
namespace {

constexpr uint32_t kProgressIntervalMs = 200;
constexpr auto kBlockedReasonInterval = std::chrono::seconds(60);
// The outcome of a job does not depend on its cleanup, which a storage outage can delay.
constexpr auto kCleanupTimeout = std::chrono::seconds(60);

}  // namespace

JobMonitor::JobMonitor(CoordinatorClient& client) : client_(client) {
  client_.set_outage_callback([this](const Status& cause) {
    if (has_job()) console::print_above_progress("warning: " + get_message(cause));
  });
}

JobMonitor::~JobMonitor() { client_.set_outage_callback({}); }

Status JobMonitor::submit_job(const proto::JobRequest& request) {
  proto::ClientRequest& submission = submission_.emplace();
  *submission.mutable_submit() = request;
  return update_job(submission);
}

Status JobMonitor::attach_to_job(const std::string& job_id) {
  proto::ClientRequest request;
  request.set_status_job_id(job_id);
  return update_job(request);
}

Status JobMonitor::wait_for_end() {
  auto cleanup_deadline = std::chrono::steady_clock::now() + kCleanupTimeout;
  Status status;
  while (status.ok() && job_.state() != proto::FAILED && !job_.cleaned_up()) {
    const auto now = std::chrono::steady_clock::now();
    if (!has_ended(job_)) {
      cleanup_deadline = now + kCleanupTimeout;
      display_.show_progress(get_progress(job_, get_unix_ms()));
    } else if (now > cleanup_deadline) {
      console::print_above_progress("warning: the job's temporary files are not deleted yet");
      break;
    }
    proto::ClientRequest request;
    request.mutable_wait()->set_job_id(job_.job_id());
    request.mutable_wait()->set_timeout_ms(kProgressIntervalMs);
    status = update_job(request);
    if (absl::IsNotFound(status) && submission_ && !has_ended(job_)) {
      console::print_above_progress("warning: the coordinator lost the job; submitting it again");
      status = update_job(*submission_);
    }
  }
  display_.erase_bar();
  return has_ended(job_) ? Status() : status;
}

Status JobMonitor::update_job(const proto::ClientRequest& request) {
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, client_.send_request(request));
  if (reply.jobs_size() != 1) {
    return make_error(StatusCode::kInternal, "the coordinator's reply has {} jobs instead of 1",
                      reply.jobs_size());
  }
  job_ = reply.jobs(0);
  for (const std::string& notice : reply.notices()) print_once("notice: " + notice);
  for (const std::string& warning : format_warnings(job_)) print_once(warning);
  // Not on submission, when workers may still be starting.
  if (request.has_wait() && job_.has_blocked_reason()) print_blocked_reason(job_.blocked_reason());
  return {};
}

void JobMonitor::print_blocked_reason(const std::string& reason) {
  // The text after the first colon names the file of the latest retry.
  auto& next_print_time = next_blocked_print_times_[reason.substr(0, reason.find(':'))];
  const auto now = std::chrono::steady_clock::now();
  if (now < next_print_time) return;
  next_print_time = now + kBlockedReasonInterval;
  console::print_above_progress("blocked: " + reason);
}

void JobMonitor::print_once(const std::string& message) {
  if (printed_messages_.insert(message).second) console::print_above_progress(message);
}

console::ExitStatus report_job(const Status& status, const proto::JobStatus& job, bool json,
                               std::string_view next_step) {
  if (!status.ok()) {
    console::print_diagnostic_line(fmt::format("rangesort: {}; job {} has not ended. {}",
                                               get_message(status), job.job_id(), next_step));
    if (json) {
      nlohmann::ordered_json object = monitoring::convert_to_json(job);
      object["error"] = console::convert_error_to_json(status);
      console::print_json(object);
    }
    // Work has started, so this is no longer a refusal.
    return console::get_exit_status(status) == console::ExitStatus::kFailure
               ? console::ExitStatus::kFailure
               : console::ExitStatus::kUnknown;
  }
  for (const std::string& line : format_summary(job, get_unix_ms()))
    console::print_diagnostic_line(line);
  if (json) console::print_json(monitoring::convert_to_json(job));
  if (job.state() == proto::FAILED && job.error().code() == "commit_unknown") {
    return console::ExitStatus::kUnknown;
  }
  return job.state() == proto::SUCCEEDED ? console::ExitStatus::kSuccess
                                         : console::ExitStatus::kFailure;
}

}  // namespace rangesort::client
