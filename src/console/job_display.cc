#include "console/job_display.h"

#include <nlohmann/json.hpp>

#include <utility>

#include "base/units.h"
#include "console/job_report.h"
#include "monitoring/status_json.h"
#include "proto/job_error.h"

namespace rangesort::console {

void JobDisplay::handle_status(const proto::JobStatus& job) {
  for (const std::string& warning : format_warnings(job, get_unix_ms())) print_once(warning);
}

void JobDisplay::handle_progress(const proto::JobStatus& job) {
  // The first status is that of the submission, when workers may still be starting.
  if (std::exchange(has_shown_progress_, true) && job.has_blocked_reason()) {
    print_blocked_reason(job.blocked_reason());
  }
  display_.show_progress(get_progress(job, get_unix_ms()));
}

void JobDisplay::handle_notice(const std::string& notice) { print_once("notice: " + notice); }

void JobDisplay::handle_warning(const std::string& warning) { print_warning(warning); }

void JobDisplay::handle_wait_ended() { display_.erase_bar(); }

void JobDisplay::print_once(const std::string& message) {
  if (printed_messages_.insert(message).second) print_above_progress(message);
}

void JobDisplay::print_blocked_reason(const std::string& reason) {
  const auto now = std::chrono::steady_clock::now();
  const auto repeat_interval =
      reason == printed_blocked_reason_ ? kMaxBlockedReasonInterval : blocked_reason_interval_;
  if (!printed_blocked_reason_.empty() && now - blocked_print_time_ < repeat_interval) return;
  printed_blocked_reason_ = reason;
  blocked_print_time_ = now;
  blocked_reason_interval_ = blocked_reason_backoff_.take_delay();
  print_above_progress("blocked: " + reason);
}

ExitStatus report_job(const Status& status, const proto::JobStatus& job, bool json,
                      std::string_view next_step, bool is_preparing) {
  if (!status.ok()) {
    print_diagnostic_line(fmt::format("rangesort: {}; job {} has not ended. {}",
                                      get_message(status), job.job_id(), next_step));
    if (json) {
      nlohmann::ordered_json object = monitoring::convert_to_json(job);
      object["error"] = convert_error_to_json(status);
      print_json(object);
    }
    // Work has started, so this is no longer a refusal.
    return get_exit_status(status) == ExitStatus::kFailure ? ExitStatus::kFailure
                                                           : ExitStatus::kUnknown;
  }
  for (const std::string& line : format_summary(job, get_unix_ms())) print_diagnostic_line(line);
  if (json) print_json(monitoring::convert_to_json(job));
  if (job.state() == proto::FAILED &&
      proto::has_code(job.error(), proto::ErrorCode::kCommitUnknown)) {
    return ExitStatus::kUnknown;
  }
  const bool is_success =
      job.state() == proto::SUCCEEDED || (is_preparing && job.state() == proto::PREPARED);
  return is_success ? ExitStatus::kSuccess : ExitStatus::kFailure;
}

}  // namespace rangesort::console
