// Connects the scheduler of one epoch to sessions, the state log and storage.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/background_threads.h"
#include "coordinator/event_queue.h"
#include "rpc/message_server.h"
#include "scheduler/scheduler.h"
#include "state_log/log_driver.h"

namespace rangesort::coordinator {

rpc::Frame make_reply_frame(proto::ClientReply reply, const Status& log_error);

// Keep the mounts that the process expects equal to those in the state; see
// storage/expected_mounts.h. By default, as in the simulator, there are none.
struct MountHooks {
  std::function<void(const proto::MountPointList&)> expect_mounts = [](const auto&) {};
  std::function<proto::MountPointList()> list_mounts = [] { return proto::MountPointList(); };
  // See StateDirectory::get_record and StateDirectory::try_expect_record.
  std::function<std::string()> get_state_record = [] { return std::string(); };
  std::function<bool(const std::string&)> try_expect_state = [](const auto&) { return false; };
};

// Used only on the scheduler thread. Storage work runs on background threads, and its results are
// dropped if the Leader has been destroyed by then. Must be owned by a shared_ptr.
class Leader : public std::enable_shared_from_this<Leader> {
 public:
  struct Services {
    rpc::MessageServer& server;
    state_log::LogDriver& log;
    EventQueue& events;
    BackgroundThreads& threads;
    const MountHooks& mounts;
  };

  Leader(Services services, const scheduler::SchedulerOptions& options,
         proto::PersistentState state, int64_t now_ms);

  uint64_t get_epoch() const { return epoch_; }
  bool is_log_blocked() const { return !log_error_.ok(); }
  scheduler::Scheduler& get_scheduler() { return scheduler_; }

  void handle_log_progress(const state_log::LogProgress& progress);
  void handle_request(scheduler::SessionId session_id, const proto::ClientRequest& request);
  void handle_client_closed(scheduler::SessionId session_id);
  // This state may be a new one beneath the absent mount of a worker's former state. That worker's
  // sessions are therefore closed until a log write, which checks that mount, has succeeded.
  void handle_worker_message(scheduler::SessionId session_id, const proto::WorkerMessage& message);

  // Sends an interim reply for each request that has no final one yet.
  void send_interim_replies();

  // Performs the result of Scheduler::take_effects.
  void apply_effects(std::vector<scheduler::Effect> effects);

 private:
  using Continuation = std::function<void(Leader&)>;

  struct PendingRequest {
    scheduler::SessionId session_id;
    bool fails_over = false;             // Ends with kUnavailable if the state log is blocked.
    uint64_t required_confirmation = 0;  // Nonzero until it has confirmed the session.
    Continuation deferred_step;          // See run_when_confirmed.
    std::optional<uint64_t> observation_index;  // While the input and output are being listed.
    bool is_dry_run = false;
    bool cancels_published_job = false;
    std::optional<proto::Refusal> submission;      // Only for a job that publishes.
    std::optional<proto::JobRequest> job_request;  // Until its inspection has finished.
    std::stop_source inspection;
    std::string storage_error;         // The outage that made the inspection fail.
    proto::ClientReply dry_run_reply;  // Of a dry run that waits for its probes.
  };

  // A leader learns of its successor only by writing, so the scheduler gets a session's first
  // request only after a later write, or once the log is blocked. Drops `step` if the request ends.
  void run_when_confirmed(scheduler::RequestId request_id, Continuation step);
  void run_confirmed_steps();
  void start_request(scheduler::RequestId request_id, const proto::ClientRequest& request);
  void start_cancellation(scheduler::RequestId request_id, const proto::ClientRequest& request);
  void fail_over_blocked_requests();
  Status make_blocked_log_error() const;

  // Runs `work` on a background thread, then its result on the scheduler thread. The mounts that it
  // has used are logged before any record of that result.
  void run_in_background(std::function<Continuation()> work);
  // Starts the inspections of the oldest waiting submissions, up to a limit.
  void start_inspections();
  // Returns false if a newer observation for `output_url` has already ended.
  bool try_record_observation(const std::string& output_url, uint64_t observation_index);
  void finish_inspection(scheduler::RequestId request_id, Result<scheduler::Submission> submission,
                         const Result<proto::DryRunReply>& sample);
  // Plans the job and asks every worker to probe its storage. Requires: the request is pending.
  Status start_dry_run(scheduler::RequestId request_id, const scheduler::Submission& submission,
                       const Result<proto::DryRunReply>& sample);
  void send_reply(scheduler::RequestId request_id, proto::ClientReply reply);

  void apply_effect(scheduler::SendMessage& effect);
  void apply_effect(scheduler::CloseSession& effect);
  void apply_effect(scheduler::SendReply& effect);
  void apply_effect(scheduler::AppendRecord& effect);
  void apply_effect(scheduler::RaiseEpoch& effect);
  void apply_effect(scheduler::OutputOperation& effect);
  void apply_effect(scheduler::WriteLogLine& effect);

  const Services services_;
  const uint64_t epoch_;
  const std::string epoch_id_;
  const std::string cluster_id_;
  scheduler::Scheduler scheduler_;

  std::map<scheduler::RequestId, PendingRequest> pending_requests_;
  std::set<scheduler::SessionId> confirmed_sessions_;
  std::map<std::string, uint64_t> required_confirmations_;  // By Hello::state_record.
  uint64_t completed_confirmation_ = 0;
  scheduler::RequestId last_request_id_ = 0;
  // Inspections and output operations observe storage, and are numbered in the order of their
  // start.
  uint64_t observation_count_ = 0;
  // By output URL; of those that have ended, and are newer than a running inspection.
  std::map<std::string, uint64_t> newest_observations_;

  uint64_t emitted_sequence_ = 0;
  uint64_t durable_sequence_ = 0;
  Status log_error_;
  std::vector<proto::LogRecord> record_batch_;
  std::shared_ptr<const proto::CoordinatorMessage> last_message_;
  rpc::Frame last_frame_;  // Of last_message_.
};

}  // namespace rangesort::coordinator
