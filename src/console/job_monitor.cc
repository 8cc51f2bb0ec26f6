#include "console/job_monitor.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.h"
#include "console/job_report.h"
#include "monitoring/status_json.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"

namespace rangesort::console {
namespace {

constexpr uint32_t kProgressIntervalMs = 200;
// The outcome of a job does not depend on its cleanup, which a storage outage can delay.
constexpr auto kCleanupTimeout = std::chrono::seconds(60);

}  // namespace

Status JobMonitor::submit_job(const proto::JobRequest& request) {
  *submission_.mutable_submit() = request;
  return update_job(submission_);
}

Status JobMonitor::attach_to_job(const std::string& job_id, bool resumes_commit) {
  proto::ClientRequest request;
  request.mutable_wait()->set_job_id(job_id);
  request.mutable_wait()->set_resumes_commit(resumes_commit);
  return update_job(request);
}

Status JobMonitor::wait_for_end() {
  auto cleanup_deadline = std::chrono::steady_clock::now() + kCleanupTimeout;
  Status status;
  while (status.ok() && mismatch_.ok() && job_.state() != proto::FAILED &&
         job_.state() != proto::PREPARED && !job_.cleaned_up()) {
    const auto now = std::chrono::steady_clock::now();
    if (!has_ended()) {
      cleanup_deadline = now + kCleanupTimeout;
      show_progress();
    } else if (now > cleanup_deadline) {
      print_warning("the job's temporary files are not deleted yet");
      break;
    }
    proto::ClientRequest request;
    request.mutable_wait()->set_job_id(job_.job_id());
    request.mutable_wait()->set_timeout_ms(kProgressIntervalMs);
    if (submission_.has_submit()) request.mutable_wait()->set_submit_unix_ms(job_.submit_unix_ms());
    const bool had_ended = has_ended();
    status = update_job(request);
    // After a failed cleanup, the coordinator answers at once.
    if (had_ended && !job_.cleaned_up()) {
      std::this_thread::sleep_until(now + std::chrono::milliseconds(kProgressIntervalMs));
    }
    if (absl::IsNotFound(status) && submission_.has_submit() && !has_ended()) {
      print_warning("the coordinator lost the job; submitting it again");
      status = update_job(submission_);
    } else if (absl::IsFailedPrecondition(status) && !has_ended()) {
      mismatch_ = status;
    }
  }
  display_.erase_bar();
  if ((needs_confirmation_ || has_other_selection_) && mismatch_.ok() &&
      job_.state() == proto::SUCCEEDED) {
    mismatch_ = update_job(submission_);
    if (mismatch_.ok()) return wait_for_end();
  }
  return has_ended() ? Status() : status;
}

ExitStatus JobMonitor::report_outcome(const Status& status, bool json,
                                      std::string_view next_step) const {
  nlohmann::ordered_json object = job_;
  if (!mismatch_.ok()) {
    print_diagnostic_line("rangesort: " + get_message(mismatch_));
    object["error"] = convert_error_to_json(mismatch_);
    if (json) print_json(object);
    return get_exit_status(mismatch_) == ExitStatus::kUnknown ? ExitStatus::kUnknown
                                                              : ExitStatus::kFailure;
  }
  if (!status.ok()) {
    print_diagnostic_line(fmt::format("rangesort: {}; job {} has not ended. {}",
                                      get_message(status), job_.job_id(), next_step));
    object["error"] = convert_error_to_json(status);
    if (json) print_json(object);
    // Work has started, so this is no longer a refusal.
    return get_exit_status(status) == ExitStatus::kFailure ? ExitStatus::kFailure
                                                           : ExitStatus::kUnknown;
  }
  for (const std::string& line : format_summary(job_, get_unix_ms())) print_diagnostic_line(line);
  if (json) print_json(object);
  if (job_.state() == proto::FAILED &&
      proto::has_code(job_.error(), proto::ErrorCode::kCommitUnknown)) {
    return ExitStatus::kUnknown;
  }
  const bool is_success = job_.state() == proto::SUCCEEDED ||
                          (job_.state() == proto::PREPARED && submission_.submit().prepare());
  return is_success ? ExitStatus::kSuccess : ExitStatus::kFailure;
}

bool JobMonitor::has_ended() const { return !proto::is_unfinished(job_.state()); }

Status JobMonitor::update_job(const proto::ClientRequest& request) {
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply,
                      client_.send_request(request, /*warns_of_outage=*/!job_.job_id().empty()));
  if (reply.jobs_size() != 1) {
    return make_error(StatusCode::kInternal, "the coordinator's reply has {} jobs instead of 1",
                      reply.jobs_size());
  }
  const proto::JobStatus previous = std::exchange(job_, reply.jobs(0));
  if (request.has_submit()) {
    needs_confirmation_ = reply.needs_confirmation();
    has_other_selection_ = reply.has_other_selection();
  } else if (submission_.has_submit()) {
    job_.set_output(previous.output());  // Where the submission found it, even if it was moved.
    // A preparation is meant to be continued by another command.
    const proto::JobRequest& submitted = submission_.submit();
    const uint64_t record_count = job_.has_record_count()
                                      ? job_.record_count() + job_.rejected_record_count()
                                      : job_.input_bytes() / submitted.record_size();
    const bool has_other_count = job_.state() == proto::SUCCEEDED &&
                                 submitted.has_expected_record_count() &&
                                 record_count != submitted.expected_record_count();
    if ((job_.request_tag() != previous.request_tag() || has_other_count) && !submitted.prepare()) {
      mismatch_ = make_error(StatusCode::kFailedPrecondition,
                             "job_id={} did not finish this command: it now has the input or the "
                             "options of another command for output={}",
                             job_.job_id(), job_.output());
    }
    // Submitting it again could undo a cancellation that the restored state lacks too.
    if (job_.state() == proto::PREPARED && !submitted.prepare()) {
      mismatch_ = make_error(StatusCode::kUnavailable,
                             "job_id={} is only prepared again, as after a restore of the "
                             "coordinator's state: repeat this command to continue it",
                             job_.job_id());
    }
  }
  for (const std::string& notice : reply.notices()) print_once("notice: " + notice);
  for (const std::string& warning : format_warnings(job_, get_unix_ms())) print_once(warning);
  return {};
}

void JobMonitor::show_progress() {
  // The first status is that of the submission, when workers may still be starting.
  if (std::exchange(has_shown_progress_, true) && job_.has_blocked_reason()) {
    print_blocked_reason(job_.blocked_reason());
  }
  display_.show_progress(get_progress(job_, get_unix_ms()));
}

void JobMonitor::print_once(const std::string& message) {
  if (printed_messages_.insert(message).second) print_above_progress(message);
}

void JobMonitor::print_blocked_reason(const std::string& reason) {
  const auto now = std::chrono::steady_clock::now();
  const auto repeat_interval =
      reason == printed_blocked_reason_ ? kMaxBlockedReasonInterval : blocked_reason_interval_;
  if (!printed_blocked_reason_.empty() && now - blocked_print_time_ < repeat_interval) return;
  printed_blocked_reason_ = reason;
  blocked_print_time_ = now;
  blocked_reason_interval_ = blocked_reason_backoff_.take_delay();
  print_above_progress("blocked: " + reason);
}

}  // namespace rangesort::console
