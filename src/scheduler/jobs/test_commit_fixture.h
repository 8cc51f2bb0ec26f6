// Steps the real scheduler through the end of a job, answering each operation and task by hand.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/memory_layout.h"
#include "partition/planner.h"
#include "proto/persistent_state.h"
#include "scheduler/scheduler.h"
#include "sort/extent_digester.h"

namespace rangesort::scheduler {

// The job reads file 0 in runs 0 and 1, and file 1 in run 2. Both of its ranges are accepted. A
// test may change get_job() before it calls start_epoch.
class CommitFixture : public testing::Test {
 protected:
  using Kind = OutputOperation::Kind;
  using Manifest = OutputResult::Manifest;

  static constexpr uint64_t kPlanHash = 1;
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
    proto::set_pinned_inputs(job, {create_file(0, "listed"), create_file(1, "listed")});
    job.set_input_bytes(3 * kRecordsPerRun * kRecordSize);
    job.mutable_plan()->set_format_version(partition::kPlanFormatVersion);
    job.mutable_plan()->set_slot_bytes(kMiB);
    job.mutable_plan()->set_range_count(2);
    job.mutable_partitioning()->set_plan_hash(kPlanHash);
    for (const uint32_t run_id : {0, 1, 2}) {
      job.mutable_plan()->add_split_ends((run_id + 1) * kRecordsPerRun);
      (*job.mutable_runs())[run_id] = create_run(run_id, kRecordedDigest);
    }
    for (const uint32_t index : {0, 1}) {
      job.add_ranges()->add_windows()->set_record_count(3 * kRecordsPerRun / 2);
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

  static proto::RunSummary create_run(uint32_t run_id, uint64_t digest) {
    proto::RunSummary run;
    run.set_run_id(run_id);
    run.set_record_count(kRecordsPerRun);
    run.add_extent_digests()->set_ordered_checksum(digest);
    run.mutable_extent_digests(0)->set_first_record_checksum(run_id);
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

  // Starts a scheduler, as after a takeover, with one worker that holds every recorded run.
  void start_epoch() {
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
    hello.set_max_task_count(4);
    hello.set_scratch_free_bytes(kGiB);
    hello.add_stored_plan_hashes(kPlanHash);
    scheduler_->handle_worker_message(kSessionId, message);
    run_for(std::chrono::seconds(2));
    message.mutable_inventory()->set_plan_hash(kPlanHash);
    for (const auto& [run_id, run] : get_job().runs())
      *message.mutable_inventory()->add_runs() = run;
    send_message(message);
  }

  void run_for(Duration duration) {
    proto::WorkerMessage message;
    message.mutable_heartbeat()->set_scratch_free_bytes(kGiB);
    const Duration tick = FailurePolicy().tick_interval;
    for (; duration.count() > 0; duration -= tick) {
      scheduler_->set_time(now_ms_ += tick.count());
      scheduler_->handle_tick();
      send_message(message);
    }
    scheduler_->check_invariants();
  }

  void send_message(const proto::WorkerMessage& message) {
    scheduler_->handle_worker_message(kSessionId, message);
    apply_effects();
  }

  void answer_operation(Kind expected_kind, const OutputResult& result = {}) {
    ASSERT_TRUE(operation.has_value());
    ASSERT_EQ(operation->kind, expected_kind);
    operation.reset();
    scheduler_->handle_output_result("job", result);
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
    send_message(message);
  }

  void finish_reduce() {
    const proto::Task task = take_task(proto::REDUCE_TASK);
    proto::TaskResult result;
    *result.mutable_range_file() = create_range_file(task.reduce().output_url());
    finish_task(task, result);
  }

  void set_log_blocked(bool is_blocked) {
    is_log_blocked_ = is_blocked;
    apply_effects();
  }

  // Returns whether the job is cancelled then.
  bool try_cancel_job() {
    proto::ClientRequest request;
    request.set_cancel_job_id("job");
    scheduler_->handle_request(1, request);
    apply_effects();
    return get_job().state() == proto::CANCELLED;
  }

  std::optional<OutputOperation> operation;  // In flight.
  std::deque<proto::Task> tasks;             // Assigned, and not yet taken.
  std::vector<uint64_t> released_plan_hashes;

 private:
  static constexpr SessionId kSessionId = 1;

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
          EXPECT_FALSE(operation.has_value());
          operation = std::move(*next_operation);
        } else if (const auto* send = std::get_if<SendMessage>(&effect)) {
          if (send->message->has_task()) tasks.push_back(send->message->task());
          if (send->message->has_released_plan_hash()) {
            released_plan_hashes.push_back(send->message->released_plan_hash());
          }
        }
      }
    }
  }

  proto::PersistentState state_;
  std::optional<Scheduler> scheduler_;
  int64_t now_ms_ = 1'800'000'000'000;
  uint64_t last_sequence_ = 0;
  bool is_log_blocked_ = false;
};

}  // namespace rangesort::scheduler
