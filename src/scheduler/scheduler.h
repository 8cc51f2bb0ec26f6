#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "scheduler/effects.h"
#include "scheduler/failure_policy.h"
#include "scheduler/scheduler_options.h"

namespace rangesort::scheduler {

// Interval at which the host calls Scheduler::handle_tick.
inline constexpr int64_t kTickIntervalMs = kPolicy.tick_interval.count();

// A request together with what the host found in storage for it.
struct Submission {
  proto::JobRequest request;
  std::string job_id;                 // Random; used if the request starts a new job.
  std::string staging_url;            // For `job_id`.
  std::string output_parent_version;  // See proto::JobRecord.
  // The validated listing, or the refusal. A refusal does not prevent attaching to a running job.
  Result<std::vector<proto::InputFile>> inputs = std::vector<proto::InputFile>();
  // The listing, if `inputs` is a refusal of some of its files. An existing job may not read those.
  std::optional<std::vector<proto::InputFile>> refused_inputs;
  bool is_listing_complete = true;  // See InputListing::is_complete.
  proto::Provenance provenance;
  std::vector<std::string> sorted_urls;  // See InputListing::sorted_urls.
  std::vector<std::string> notices;
  bool needs_confirmation = false;   // Set by the admission; see proto::ClientReply.
  bool has_other_selection = false;  // Likewise.

  // Set if OUTPUT holds a manifest: its job_id, request, inputs, input_bytes and timestamps.
  std::optional<proto::JobRecord> published_job;
  // The inputs of `published_job` have the current version where the content is the same. If that
  // is unknown for some, this says so.
  std::string input_warning;
  Status comparison_error;            // Of the first file whose content could not be read for that.
  std::string published_staging_url;  // For the published job's id.
  uint64_t published_retracted_count = 0;  // The records of its input that it has omitted.
  // Why OUTPUT cannot take a new job (not empty, not writable), if it holds no manifest.
  Status output_status;
};

// The coordinator's decisions as a deterministic state machine: events and time in, effects out.
// One instance serves one epoch. It performs no I/O and is not thread-safe.
class Scheduler {
 public:
  // `now_ms` is Unix time, here and in set_time.
  Scheduler(SchedulerOptions options, proto::PersistentState state, int64_t now_ms);
  ~Scheduler();

  // Sets the time of the following events. Requires: `now_ms` never decreases.
  void set_time(int64_t now_ms);
  void handle_tick();

  // The first message of a session must be Hello.
  void handle_worker_message(SessionId session_id, const proto::WorkerMessage& message);
  void handle_session_closed(SessionId session_id);

  // A submission has arrived. handle_submission follows its inspection.
  void handle_inspection_start();
  // Each request gets one SendReply, once all that the reply states is durable.
  void handle_submission(RequestId request_id, Submission submission);
  // Any request but `submit` and `dry_run`.
  void handle_request(RequestId request_id, const proto::ClientRequest& request);
  // The client disconnected: drops its batch or wait.
  void handle_request_abandoned(RequestId request_id);

  // All records up to `sequence` are durable.
  void handle_log_durable(uint64_t sequence);
  // Reports why appends are being retried; shown as blocked_reason until the next durable record.
  void handle_log_error(const Status& status);
  void handle_output_result(const std::string& job_id, OutputResult result);

  // The scheduler only stores the mounts. It logs `mounts` if they differ from the stored ones.
  const proto::MountPointList& get_mounts() const;
  void record_mounts(proto::MountPointList mounts);

  // Likewise only stores it, with the present time.
  void record_refusal(proto::Refusal refusal);

  // Assigns tasks and returns the effects of all events since the last call, in order.
  std::vector<Effect> take_effects();

  // Returns only packed_inputs, state, end_unix_ms and request.text_format of the open job for
  // `output_url`.
  proto::JobRecord copy_pinned_inputs(const std::string& output_url) const;

  // Returns the job's staging directory, if a request to cancel it would now end it.
  // The copy has only the job's id, and the URLs of its output and its staging directory.
  std::optional<proto::JobRecord> find_cancellable_job(const std::string& job_id) const;

  // Fills all of a dry run's reply but `sampled_keys` and `probes`.
  Result<proto::DryRunReply> plan_dry_run(const Submission& submission) const;

  // Returns a fraction from 0 to 1, or 0 if the request has no running batch.
  double compute_batch_progress(RequestId request_id) const;
  const proto::PersistentState& get_state() const;
  std::vector<proto::JobStatus> get_job_statuses() const;
  std::vector<proto::WorkerStatus> get_worker_statuses() const;
  std::optional<proto::JobDetails> get_job_details(const std::string& job_id) const;

  // Aborts the process if the indexes of attempts and tasks contradict each other. For tests: it
  // takes time linear in the number of tasks.
  void check_invariants() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rangesort::scheduler
