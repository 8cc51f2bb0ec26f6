#pragma once

#include <chrono>
#include <set>
#include <string>
#include <string_view>

#include "base/backoff.h"
#include "client/coordinator_client.h"
#include "console/console.h"
#include "console/progress_display.h"

namespace rangesort::console {

// Follows one job, and shows its progress, notices and warnings on standard error.
class JobMonitor {
 public:
  // `client` outlives the monitor.
  explicit JobMonitor(client::CoordinatorClient& client) : client_(client) {}

  // Both methods set get_job() on success.
  Status submit_job(const proto::JobRequest& request);
  Status attach_to_job(const std::string& job_id, bool resumes_commit);

  // Returns OK once the job has failed, is prepared, has ended and is cleaned up, or turns out not
  // to answer the submission. Submits the job again if it came from submit_job and a coordinator no
  // longer knows it.
  Status wait_for_end();

  // Prints the outcome, given the result of wait_for_end. Shows `next_step` if the job has not
  // ended.
  ExitStatus report_outcome(const Status& status, bool json, std::string_view next_step) const;

  const proto::JobStatus& get_job() const { return job_; }  // The last status received.
  // Whether only wait_for_end can tell if the job answers the submission.
  bool needs_confirmation() const { return needs_confirmation_; }

 private:
  // A reason can change with every retry, since it names the file, so changes are printed less and
  // less often. An unchanged one is repeated so that the end of a long log explains the delay.
  static constexpr Backoff::Duration kMinBlockedReasonInterval = std::chrono::seconds(2);
  static constexpr Backoff::Duration kMaxBlockedReasonInterval = std::chrono::seconds(60);

  bool has_ended() const;
  Status update_job(const proto::ClientRequest& request);
  void show_progress();
  void print_once(const std::string& message);
  void print_blocked_reason(const std::string& reason);

  client::CoordinatorClient& client_;
  proto::ClientRequest submission_;  // Empty after attach_to_job.
  proto::JobStatus job_;
  bool needs_confirmation_ = false;   // See proto::ClientReply.
  bool has_other_selection_ = false;  // Likewise.
  Status mismatch_;                   // Why the job's outcome is not that of submission_.
  ProgressDisplay display_;
  std::set<std::string> printed_messages_;
  bool has_shown_progress_ = false;
  std::string printed_blocked_reason_;
  std::chrono::steady_clock::time_point blocked_print_time_;
  Backoff blocked_reason_backoff_{kMinBlockedReasonInterval, kMaxBlockedReasonInterval};
  Backoff::Duration blocked_reason_interval_{};
};

}  // namespace rangesort::console
