#pragma once

#include <chrono>
#include <set>
#include <string>
#include <string_view>

#include "base/backoff.h"
#include "client/job_monitor.h"
#include "console/console.h"
#include "console/progress_display.h"

namespace rangesort::console {

// Shows a job's progress, notices and warnings on standard error.
class JobDisplay final : public client::JobObserver {
 public:
  void handle_status(const proto::JobStatus& job) override;
  void handle_progress(const proto::JobStatus& job) override;
  void handle_notice(const std::string& notice) override;
  void handle_warning(const std::string& warning) override;
  void handle_wait_ended() override;

 private:
  // A reason can change with every retry, since it names the file, so changes are printed less and
  // less often. An unchanged one is repeated so that the end of a long log explains the delay.
  static constexpr Backoff::Duration kMinBlockedReasonInterval = std::chrono::seconds(2);
  static constexpr Backoff::Duration kMaxBlockedReasonInterval = std::chrono::seconds(60);

  void print_once(const std::string& message);
  void print_blocked_reason(const std::string& reason);

  ProgressDisplay display_;
  std::set<std::string> printed_messages_;
  bool has_shown_progress_ = false;
  std::string printed_blocked_reason_;
  std::chrono::steady_clock::time_point blocked_print_time_;
  Backoff blocked_reason_backoff_{kMinBlockedReasonInterval, kMaxBlockedReasonInterval};
  Backoff::Duration blocked_reason_interval_{};
};

// Prints the outcome of following a job: `status` is the result of wait_for_end and `job`
// the last status received. `next_step` is shown if the job has not ended. A prepared job is a
// success only if `is_preparing`.
ExitStatus report_job(const Status& status, const proto::JobStatus& job, bool json,
                      std::string_view next_step, bool is_preparing = false);

}  // namespace rangesort::console
