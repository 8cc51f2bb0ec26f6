#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "scheduler/effects.h"
#include "scheduler/failure_policy.h"
#include "scheduler/scheduler_options.h"

namespace rangesort::scheduler {

enum class LifecycleEvent {
  kSubmitted,
  kResumed,
  kPrepared,
  kSucceeded,
  kFailed,
  kCancelled,
  kExpired
};

// Returns the JobEvent::type of such events.
const char* get_event_name(LifecycleEvent type);

// What all parts of the scheduler share: the time, the persistent state and the pending effects.
// The state changes only through append_record, so it always equals a replay of the log.
class Context {
 public:
  Context(SchedulerOptions options, proto::PersistentState state, int64_t now_ms)
      : options_(std::move(options)), state_(std::move(state)), now_(Duration(now_ms)) {}

  const SchedulerOptions& get_options() const { return options_; }
  const proto::PersistentState& get_state() const { return state_; }
  // Returns the last job that was created for `output_url`, or null.
  const proto::JobRecord* find_latest_job(const std::string& output_url) const;
  Instant get_now() const { return now_; }
  void set_time(int64_t now_ms);

  void add_effect(Effect effect) { effects_.push_back(std::move(effect)); }
  std::vector<Effect> take_effects() { return std::exchange(effects_, {}); }
  void send_message(SessionId session_id, proto::CoordinatorMessage message);
  void send_error(RequestId request_id, const Status& status) {
    add_effect(SendReply{request_id, make_error_reply(status)});
  }

  // Both apply the record at once and return its sequence number.
  uint64_t append_record(proto::LogRecord record);
  uint64_t update_job(const proto::JobRecord& job, proto::LogRecord record);

  // Writes to the process log and, up to a limit, to the job's events.
  void record_event(const proto::JobRecord& job, std::string type, std::string message);
  // As record_event, without the limit.
  void record_event(const proto::JobRecord& job, LifecycleEvent type, std::string message);

  uint64_t get_last_sequence() const { return last_sequence_; }
  bool is_durable(uint64_t sequence) const { return sequence <= durable_sequence_; }
  // Calls `action` once every record appended so far is durable.
  void run_when_durable(std::function<void()> action);
  void handle_log_durable(uint64_t sequence);

  // Starts the operation unless the job has one in flight, and returns its result in a later
  // call. An operation with an unknown outcome is repeated, and so is a kCheck whose listing finds
  // the input unavailable, until kPolicy.storage_outage_timeout. That timeout also ends the wait
  // for an operation in flight, with kUnavailable, but a kListInput only for a kCleanUp.
  std::optional<OutputResult> poll_output_operation(
      const proto::JobRecord& job, OutputOperation::Kind kind,
      std::optional<SteadyTime> listing_expiry_time = {},
      const std::optional<storage::FileInfo>& permit = {});
  void handle_output_result(const std::string& job_id, OutputResult result);
  // Whether an operation of the job is in flight, or its result has not been polled.
  bool has_output_operation(const std::string& job_id) const;
  // Whether the job has files for its next kPrepare to delete.
  bool has_discarded_files(const std::string& job_id) const {
    return discarded_urls_.contains(job_id);
  }
  // Passes OutputOperation::unaccepted_urls to the job's next kCleanUp.
  void set_unaccepted_urls(const std::string& job_id, std::vector<std::string> urls) {
    unaccepted_urls_[job_id] = std::move(urls);
  }
  // Whether the job's kListInput has been in flight for kPolicy.storage_outage_timeout.
  bool has_overdue_listing(const std::string& job_id) const;

  // Call after a pass over all files or splits of `job`. If they are many, no job advances for two
  // ticks, so that messages and clients wait for one such pass and not for several.
  void record_long_step(const proto::JobRecord& job);
  bool is_deferring_steps() const { return deferred_tick_count_ > 0; }
  void handle_tick() { deferred_tick_count_ -= is_deferring_steps() ? 1 : 0; }

  // Whether a client has submitted or awaited a job in this epoch.
  bool has_client() const { return has_client_; }
  void record_client() { has_client_ = true; }

  // When the last submission of this epoch arrived.
  Instant get_inspection_time() const { return inspection_time_; }
  void record_inspection() { inspection_time_ = now_; }

  void set_log_error(const Status& status) { log_error_ = status; }
  bool is_log_blocked() const { return !log_error_.ok(); }
  // Returns why the log or the job's output operation is being retried or overdue, if either is.
  Status get_storage_error(const std::string& job_id) const;
  // False if that error only says that an operation or a listing has not ended yet.
  bool has_failed_storage_request(const std::string& job_id) const;

 private:
  struct OutputState {
    OutputOperation::Kind kind{};
    bool in_flight = false;
    bool has_unknown_publication = false;  // The errors then outlast a repeated kCheck.
    Instant start_time;
    Instant retry_time;
    std::optional<OutputResult> result;
    Status last_error;
    std::optional<Instant> first_error_time;
    std::optional<Instant> first_listing_error_time;  // Of a kCheck's listing of the input.
    std::optional<PendingListing> pending_listing;
    bool is_listing_slow = false;  // That is all that last_error says.
  };

  Status make_overdue_error(const OutputState& state) const;

  void append_event(const proto::JobRecord& job, std::string type, std::string message);

  SchedulerOptions options_;
  proto::PersistentState state_;
  Instant now_;
  Instant inspection_time_;
  std::vector<Effect> effects_;
  uint64_t last_sequence_ = 0;
  uint64_t durable_sequence_ = 0;
  std::deque<std::pair<uint64_t, std::function<void()>>> deferred_actions_;
  std::map<std::string, OutputState> output_states_;
  // By job id; see OutputOperation. They are not logged, since the job's cleanup deletes them too.
  std::map<std::string, std::vector<std::string>> discarded_urls_;
  std::map<std::string, std::vector<std::string>> unaccepted_urls_;  // Likewise.
  Status log_error_;
  bool has_client_ = false;
  int deferred_tick_count_ = 0;
};

}  // namespace rangesort::scheduler
