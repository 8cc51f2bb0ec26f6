// Steps the real scheduler through the end of a job, answering each operation and task by hand.
#pragma once

#include <set>

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/memory_layout.h"
#include "partition/mapped_input.h"
#include "partition/splits.h"
#include "proto/persistent_state.h"
#include "scheduler/scheduler.h"

namespace rangesort::scheduler {

// The job reads file 0 in splits 0 and 1, and file 1 in split 2. Both of its ranges are accepted. A
// test may change get_job() before it calls start_epoch.
class CommitFixture : public testing::Test {
 protected:
  using Kind = OutputOperation::Kind;
  using Manifest = OutputResult::Manifest;

  static constexpr uint64_t kRunSetId = 1;
  static constexpr uint64_t kRecordsPerRun = 10;
  static constexpr uint32_t kRecordSize = 100;
  static constexpr uint64_t kRecordedDigest = 7;

  CommitFixture() {
    proto::JobRecord& job = *state_.add_jobs();
    job.set_job_id("job");
    job.set_state(proto::RUNNING);
    job.mutable_request()->set_key("0:1");
    job.mutable_request()->set_record_size(kRecordSize);
    job.mutable_request()->set_output_url("s3://bucket/output");
    job.set_staging_url("s3://bucket/output/_data/job");
    job.mutable_request()->add_input_urls("s3://bucket/input");
    job.set_phase(proto::COMMIT);
    job.set_run_set_id(kRunSetId);
    proto::set_pinned_inputs(job, {create_file(0, "listed"), create_file(1, "listed")});
    job.mutable_plan()->set_slot_bytes(4 * kMiB);
    job.mutable_plan()->set_output_buffer_bytes(kMiB);
    job.mutable_plan()->set_range_count(2);
    job.mutable_plan()->set_input_bytes(job.input_bytes());
    job.mutable_partitioning()->add_cuts()->set_key("k");
    for (const uint32_t index : {0, 1, 2}) {
      proto::Split& split = *job.add_splits();
      split.set_id(index);
      split.set_first_file_index(index / 2);
      split.set_file_count(1);
      split.set_offset_bytes(index == 1 ? kRecordsPerRun * kRecordSize : 0);
      split.set_size_bytes(index == 0 ? kRecordsPerRun * kRecordSize : 0);
      split.set_run_record_count(kRecordsPerRun);
      proto::MappedSplit& result = (*job.mutable_mapped_splits())[index];
      result = create_result(index, kRecordedDigest);
      result.set_version_hash(partition::compute_version_hash(
          split, partition::get_split_extents(proto::PinnedInputs(job), split)));
    }
    job.set_seal_hash(partition::rank_runs(job).seal_hash);
    for (const uint32_t index : {0, 1}) {
      job.add_ranges()->add_windows()->set_unit_count(3 * kRecordsPerRun / 2);
      (*job.mutable_accepted_files())[index] =
          create_range_file(job.staging_url() + "/part-" + std::to_string(index));
    }
  }

  static proto::InputFile create_file(uint32_t index, const std::string& version) {
    proto::InputFile file;
    file.set_url("s3://bucket/input/" + std::to_string(index));
    file.set_size_bytes((index == 0 ? 2 : 1) * kRecordsPerRun * kRecordSize);
    file.set_version(version);
    return file;
  }

  static uint64_t get_run_name(uint64_t split_id, uint64_t digest) {
    return split_id * 100 + digest;
  }

  static proto::MappedSplit create_result(uint64_t split_id, uint64_t digest) {
    proto::MappedSplit result;
    result.set_split_id(split_id);
    proto::MappedSplit::Content& content = *result.add_contents();
    content.set_size_bytes(kRecordsPerRun * kRecordSize);
    content.mutable_digest()->set_ordered_checksum(digest);
    content.mutable_digest()->set_first_record_checksum(split_id);
    result.add_runs()->set_name(get_run_name(split_id, digest));
    result.mutable_runs(0)->set_record_count(kRecordsPerRun);
    return result;
  }

  static proto::StoredRun create_stored_run(const proto::MappedSplit& result) {
    proto::StoredRun run;
    run.set_name(result.runs(0).name());
    run.set_split_id(result.split_id());
    return run;
  }

  static proto::RangeFile create_range_file(const std::string& url) {
    proto::RangeFile file;
    file.set_url(url);
    file.set_record_count(3 * kRecordsPerRun / 2);
    return file;
  }

  // A replay of all records appended so far.
  proto::JobRecord& get_job() { return *state_.mutable_jobs(0); }

  // Call before start_epoch.
  void add_queued_job(int32_t priority) {
    proto::JobRecord& job = *state_.add_jobs();
    job.set_job_id("queued");
    job.set_state(proto::QUEUED);
    *job.mutable_request() = get_job().request();
    job.mutable_request()->set_priority(priority);
  }

  // Starts an epoch that lacks one range, and reports the run of file 1 as lost. Later inventories
  // still list that run.
  void report_lost_run() {
    erase_accepted_file(1);
    start_epoch();
    answer_operation(Kind::kPrepare);
    tasks.clear();
    proto::WorkerMessage message;
    message.mutable_runs_lost()->set_run_set_id(kRunSetId);
    message.mutable_runs_lost()->add_run_names(get_run_name(2, kRecordedDigest));
    send_message(message);
  }

  void erase_accepted_file(uint32_t range_index) {
    get_job().mutable_accepted_files()->erase(range_index);
    get_job().set_phase(proto::REDUCE);
  }

  // Starts a scheduler, as after a takeover, with one worker that holds every recorded run.
  void start_epoch(const std::vector<proto::Task>& running_tasks = {}) {
    scheduler_.emplace(SchedulerOptions{.epoch_id = std::to_string(now_ms_)}, state_, now_ms_);
    operation.reset();
    tasks.clear();
    last_sequence_ = 0;
    proto::WorkerMessage message;
    proto::Hello& hello = *message.mutable_hello();
    hello.set_worker_id("worker");
    hello.set_memory_bytes(kMinWorkerMemoryBytes);
    hello.set_thread_count(1);
    hello.set_arena_bytes(kMinWorkerMemoryBytes);
    hello.set_max_task_count(max_task_count);
    for (const proto::Task& task : running_tasks) *hello.add_running_attempts() = task.attempt();
    hello.set_scratch_free_bytes(kGiB);
    hello.add_stored_run_set_ids(kRunSetId);
    stored_runs.clear();
    for (const auto& [split_id, result] : get_job().mapped_splits()) {
      stored_runs[result.runs(0).name()] = create_stored_run(result);
    }
    scheduler_->handle_worker_message(kSessionId, message);
    hello_ = message;
    run_for(std::chrono::seconds(2));
  }

  // Adds a worker without runs, on another host.
  void add_other_worker() {
    proto::WorkerMessage message = hello_;
    message.mutable_hello()->set_worker_id("other");
    message.mutable_hello()->set_host("other");
    message.mutable_hello()->clear_stored_run_set_ids();
    scheduler_->handle_worker_message(kOtherSessionId, message);
    has_other_worker_ = true;
    run_for(kPolicy.tick_interval);
  }

  void report_progress(const proto::Task& task, double fraction) {
    proto::WorkerMessage message;
    proto::Heartbeat::Progress& progress = *message.mutable_heartbeat()->add_progress();
    progress.set_attempt_id(task.attempt().attempt_id());
    progress.set_fraction(fraction);
    send_message(message, get_session(task));
    run_for(kPolicy.tick_interval);
  }

  bool is_on_other_worker(const proto::Task& task) const {
    return other_attempt_ids_.contains(task.attempt().attempt_id());
  }

  void run_for(Duration duration) {
    proto::WorkerMessage message;
    message.mutable_heartbeat()->set_scratch_free_bytes(kGiB);
    const Duration tick = kPolicy.tick_interval;
    for (; duration.count() > 0; duration -= tick) {
      scheduler_->set_time(now_ms_ += tick.count());
      scheduler_->handle_tick();
      send_message(message);
      if (has_other_worker_) send_message(message, kOtherSessionId);
    }
    scheduler_->check_invariants();
  }

  void pause_coordinator(Duration duration) { now_ms_ += duration.count(); }

  void send_message(const proto::WorkerMessage& message, SessionId session_id = kSessionId) {
    scheduler_->handle_worker_message(session_id, message);
    apply_effects();
  }

  void answer_operation(Kind expected_kind, const OutputResult& result = {}) {
    ASSERT_TRUE(operation.has_value());
    ASSERT_EQ(operation->kind, expected_kind);
    const std::string job_id = operation->job.job_id();
    operation.reset();
    scheduler_->handle_output_result(job_id, result);
    apply_effects();
  }

  proto::Task take_task(proto::TaskKind expected_kind) {
    if (tasks.empty()) throw std::logic_error("no task of kind=" + TaskKind_Name(expected_kind));
    proto::Task task = std::move(tasks.front());
    tasks.pop_front();
    EXPECT_EQ(task.attempt().kind(), expected_kind);
    return task;
  }

  void finish_task(const proto::Task& task, proto::TaskResult result) {
    proto::WorkerMessage message;
    *result.mutable_attempt() = task.attempt();
    *message.mutable_result() = std::move(result);
    send_message(message, get_session(task));
  }

  // Fails the only task until that is final.
  void fail_attempts(proto::TaskKind kind, proto::TaskFailure::Cause cause) {
    proto::TaskResult result;
    result.mutable_failure()->set_cause(cause);
    for (uint32_t count = 0; count < kPolicy.max_task_failures; ++count) {
      finish_task(take_task(kind), result);
      run_for(kPolicy.max_retry_delay);
    }
  }

  std::string get_pinned_version(uint32_t file_index) {
    return proto::PinnedInputs(get_job()).get_file(file_index).version();
  }

  void finish_reduce() {
    const proto::Task task = take_task(proto::REDUCE_TASK);
    proto::TaskResult result;
    *result.mutable_range_file() = create_range_file(task.reduce().output_url());
    finish_task(task, result);
  }

  // Returns the state of the job afterwards.
  proto::JobState submit_job(std::vector<proto::InputFile> files) {
    scheduler_->handle_submission(2, {.request = get_job().request(), .inputs = std::move(files)});
    apply_effects();
    return get_job().state();
  }

  void set_log_blocked(bool is_blocked) {
    is_log_blocked_ = is_blocked;
    if (scheduler_) apply_effects();
  }

  void report_log_error() { scheduler_->handle_log_error(absl::UnavailableError("outage")); }

  // Returns whether the job is cancelled then.
  bool try_cancel_job() {
    proto::ClientRequest request;
    request.set_cancel_job_id("job");
    scheduler_->handle_request(1, request);
    apply_effects();
    return get_job().state() == proto::CANCELLED;
  }

  uint32_t max_task_count = 4;
  bool answers_verify_tasks = true;                  // If false, they are added to `tasks`.
  std::optional<OutputOperation> operation;          // In flight.
  std::deque<proto::Task> tasks;                     // Assigned, and not yet taken.
  std::map<uint64_t, proto::StoredRun> stored_runs;  // The worker's, by name.
  std::vector<std::string> aborted_attempt_ids;

 private:
  static constexpr SessionId kSessionId = 1;
  static constexpr SessionId kOtherSessionId = 3;

  SessionId get_session(const proto::Task& task) const {
    return is_on_other_worker(task) ? kOtherSessionId : kSessionId;
  }

  void deliver_message(const proto::CoordinatorMessage& message) {
    if (message.task().has_verify() && answers_verify_tasks) {
      proto::WorkerMessage reply;
      *reply.mutable_result()->mutable_attempt() = message.task().attempt();
      return scheduler_->handle_worker_message(kSessionId, reply);
    }
    if (message.has_task()) tasks.push_back(message.task());
    if (message.has_abort_attempt_id()) aborted_attempt_ids.push_back(message.abort_attempt_id());
    for (const uint64_t name : message.run_deletion().run_names()) stored_runs.erase(name);
    if (!message.job_context().requests_inventory()) return;
    proto::WorkerMessage reply;
    reply.mutable_inventory()->set_run_set_id(kRunSetId);
    for (const auto& [name, run] : stored_runs) *reply.mutable_inventory()->add_runs() = run;
    scheduler_->handle_worker_message(kSessionId, reply);
  }

  void apply_effects() {
    for (bool has_effects = true; has_effects;) {
      if (!is_log_blocked_) scheduler_->handle_log_durable(last_sequence_);
      std::vector<Effect> effects = scheduler_->take_effects();
      has_effects = !effects.empty();
      for (Effect& effect : effects) {
        if (const auto* append = std::get_if<AppendRecord>(&effect)) {
          proto::apply_log_record(append->record, state_);
          last_sequence_ = append->sequence;
        } else if (auto* next_operation = std::get_if<OutputOperation>(&effect)) {
          if (next_operation->job.state() == proto::QUEUED) {
            EXPECT_EQ(next_operation->kind, Kind::kPrepare);
            EXPECT_NE(next_operation->job.job_id(), "job");
            EXPECT_TRUE(staged_job_ids_.insert(next_operation->job.job_id()).second);
            scheduler_->handle_output_result(next_operation->job.job_id(), {});
            continue;
          }
          EXPECT_FALSE(operation.has_value());
          operation = std::move(*next_operation);
        } else if (const auto* send = std::get_if<SendMessage>(&effect)) {
          if (send->session_id == kOtherSessionId && send->message->has_task()) {
            other_attempt_ids_.insert(send->message->task().attempt().attempt_id());
          }
          deliver_message(*send->message);
        }
      }
    }
  }

  proto::PersistentState state_;
  std::optional<Scheduler> scheduler_;
  std::set<std::string> staged_job_ids_;  // Each other queued job may be staged once.
  int64_t now_ms_ = 1'800'000'000'000;
  uint64_t last_sequence_ = 0;
  bool is_log_blocked_ = false;
  proto::WorkerMessage hello_;
  bool has_other_worker_ = false;
  std::set<std::string> other_attempt_ids_;
};

}  // namespace rangesort::scheduler
