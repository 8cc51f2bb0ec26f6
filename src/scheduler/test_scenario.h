// Scripts a cluster around the real scheduler, for tests that show one rule each.
#pragma once

#include <algorithm>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/memory_layout.h"
#include "proto/fetch_timeouts.h"
#include "proto/pinned_inputs.h"
#include "scheduler/scheduler.h"

namespace rangesort::scheduler {

struct ScenarioTask {
  proto::Attempt identity;
  uint64_t version_hash = 0;  // Of a map that pins its input.
  double progress = 0;
};

// Has one thread and two slots. A test changes these fields to make it misbehave.
struct ScenarioWorker {
  proto::Hello hello;
  SessionId session_id = 0;
  bool is_silent = false;
  bool has_hung_maps = false;  // They neither progress nor end, even if aborted.
  Duration heartbeat_interval = kPolicy.heartbeat_interval;
  double busy_fraction = 0.1;
  double serving_rate = 100e6;  // Bytes per second of busy time.
  std::set<size_t> unreachable_holders;
  Duration map_duration = std::chrono::seconds(1);
  Duration reduce_duration = std::chrono::seconds(2);
  // It reports its runs as unreadable each second, and a `map_failure` is a timeout.
  bool has_scratch_timeouts = false;
  std::optional<proto::TaskFailure::Cause> map_failure;
  std::optional<proto::TaskFailure::Cause> reduce_failure;

  std::map<std::string, ScenarioTask> tasks;
  proto::Heartbeat heartbeat;
  Duration last_heartbeat_time{};
  bool was_told_to_exit = false;
};

// A job in its reduce phase, with `runs_per_worker` runs on each worker. In the phase MAP, it has
// as many splits, but no run yet.
class Scenario {
 public:
  static constexpr Duration kNever = std::chrono::hours(24 * 365);
  static constexpr uint64_t kRecordsPerRun = 1'000'000;

  explicit Scenario(size_t worker_count, uint32_t runs_per_worker = 2,
                    uint32_t ranges_per_worker = 1000, size_t workers_per_host = SIZE_MAX,
                    proto::Phase phase = proto::REDUCE, const std::string& run_storage_url = "")
      : workers(worker_count),
        runs_per_worker_(runs_per_worker),
        job_(create_job(worker_count * runs_per_worker, worker_count * ranges_per_worker,
                        run_storage_url)),
        scheduler_({.epoch_id = "epoch"}, create_state(phase), kStartUnixMs) {
    for (size_t index = 0; index < worker_count; ++index) {
      proto::Hello& hello = workers[index].hello;
      hello.set_worker_id(std::to_string(index));
      hello.set_host("host" + std::to_string(index / workers_per_host));
      hello.set_host_cpu_count(worker_count);
      hello.set_memory_bytes(kMinWorkerMemoryBytes);
      hello.set_thread_count(1);
      hello.set_arena_bytes(2 * job_.plan().slot_bytes());
      hello.set_max_task_count(2);
      workers[index].heartbeat.set_scratch_free_bytes(job_.input_bytes());
      workers[index].heartbeat.set_fetching_reduce_count(2);
      connect_worker(index);
      if (phase == proto::REDUCE) send_inventory(index);
    }
    run_for(std::chrono::seconds(5));
  }

  // Starts a new incarnation of the worker, without runs.
  void connect_worker(size_t index) {
    workers[index].hello.set_incarnation(std::to_string(last_session_id_ + 1));
    open_session(index);
  }

  // The same incarnation returns with its runs.
  void reconnect_worker(size_t index) {
    open_session(index);
    send_inventory(index);
  }

  void send_inventory(size_t index) {
    proto::WorkerMessage message;
    message.mutable_inventory()->set_run_set_id(kRunSetId);
    for (uint32_t offset = 0; offset < runs_per_worker_; ++offset) {
      *message.mutable_inventory()->add_runs() =
          create_stored_run(index * runs_per_worker_ + offset);
    }
    send_message(workers[index], message);
  }

  void kill_worker(size_t index) {
    scheduler_.handle_session_closed(std::exchange(workers[index].session_id, 0));
  }

  void drain_worker(size_t index, bool discards_runs = false) {
    proto::ClientRequest request;
    request.set_drain_worker_id(std::to_string(index));
    request.set_discards_runs(discards_runs);
    scheduler_.handle_request(1, request);
  }

  // Every worker reports it; the scheduler ignores those that do not hold it.
  void lose_run(uint32_t run_id) {
    proto::WorkerMessage message;
    message.mutable_runs_lost()->set_run_set_id(kRunSetId);
    message.mutable_runs_lost()->add_run_names(run_id);
    for (const ScenarioWorker& worker : workers) send_message(worker, message);
  }

  // The job "urgent" never gets beyond its preparation.
  void submit_urgent_job() {
    proto::InputFile file;
    file.set_url("/urgent.dat");
    file.set_size_bytes(kRecordSize);
    Submission submission{
        .request = job_.request(), .job_id = "urgent", .inputs = std::vector{file}};
    submission.request.set_output_url("/urgent");
    submission.request.set_priority(1);
    scheduler_.handle_submission(1, std::move(submission));
  }

  void cancel_job(const std::string& job_id) {
    proto::ClientRequest request;
    request.set_cancel_job_id(job_id);
    scheduler_.handle_request(1, request);
  }

  // Each worker returns as a new incarnation, without runs.
  void restart_coordinator() {
    proto::PersistentState state = scheduler_.get_state();
    std::destroy_at(&scheduler_);
    std::construct_at(&scheduler_, SchedulerOptions{.epoch_id = std::to_string(time_.count())},
                      std::move(state), kStartUnixMs + time_.count());
    for (size_t index = 0; index < workers.size(); ++index) connect_worker(index);
  }

  void pause_coordinator(Duration duration) { time_ += duration; }

  void run_for(Duration duration) {
    const Duration tick = kPolicy.tick_interval;
    for (const Duration end_time = time_ + duration; time_ < end_time;) {
      time_ += tick;
      scheduler_.set_time(kStartUnixMs + time_.count());
      scheduler_.handle_tick();
      for (ScenarioWorker& worker : workers) {
        if (worker.session_id != 0 && !worker.is_silent) advance_worker(worker, tick);
      }
      apply_effects();
    }
    scheduler_.check_invariants();
  }

  proto::JobStatus get_status() const { return scheduler_.get_job_statuses().at(0); }
  proto::WorkerStatus get_worker_status(size_t index) const {
    return scheduler_.get_worker_statuses().at(index);
  }
  uint64_t count_map_reruns() const { return get_status().maps().reruns(); }
  int64_t count_backups() const {
    return std::ranges::count(get_details().timeline(), true, &proto::TimelineEntry::backup);
  }
  int64_t count_events(std::string_view type) const {
    return std::ranges::count(get_details().events(), type, &proto::JobEvent::type);
  }

  std::vector<ScenarioWorker> workers;
  uint64_t logged_optional_bytes = 0;
  bool answers_run_storage_requests = false;
  std::map<uint32_t, uint32_t> first_holders;  // By run id, as reducers were last told.

 private:
  static constexpr int64_t kStartUnixMs = 1'800'000'000'000;
  static constexpr uint64_t kRunSetId = 1;
  static constexpr uint32_t kRecordSize = 100;

  // A run's id is also its name, and the id and the index of its split.
  static proto::StoredRun create_stored_run(uint32_t run_id) {
    proto::StoredRun run;
    run.set_name(run_id);
    run.set_split_id(run_id);
    return run;
  }

  static proto::JobRecord create_job(uint32_t run_count, uint32_t range_count,
                                     const std::string& run_storage_url) {
    proto::JobRecord job;
    job.set_job_id("job");
    job.set_request_tag(1);
    job.set_state(proto::RUNNING);
    job.mutable_request()->set_key("0:10");
    job.mutable_request()->set_record_size(kRecordSize);
    job.mutable_request()->set_run_storage_url(run_storage_url);
    job.set_phase(proto::REDUCE);
    job.set_run_set_id(kRunSetId);
    proto::InputFile file;
    file.set_size_bytes(run_count * kRecordsPerRun * kRecordSize);
    proto::set_pinned_inputs(job, {file});
    job.set_shuffle_bytes(job.input_bytes());
    job.mutable_plan()->set_slot_bytes(kMiB);
    job.mutable_plan()->set_range_count(range_count);
    job.mutable_maps()->set_total(run_count);
    job.mutable_reduces()->set_total(range_count);
    job.mutable_partitioning();
    for (uint32_t run_id = 0; run_id < run_count; ++run_id) {
      proto::Split& split = *job.add_splits();
      split.set_id(run_id);
      split.set_file_count(1);
      split.set_offset_bytes(run_id * kRecordsPerRun * kRecordSize);
      split.set_size_bytes(kRecordsPerRun * kRecordSize);
      split.set_run_record_count(kRecordsPerRun);
      proto::MappedSplit& result = (*job.mutable_mapped_splits())[run_id];
      result.set_split_id(run_id);
      result.add_contents()->set_size_bytes(split.size_bytes());
      result.add_runs()->set_name(run_id);
      result.mutable_runs(0)->set_record_count(kRecordsPerRun);
    }
    for (uint32_t index = 0; index < range_count; ++index) {
      job.add_ranges()->add_windows()->set_unit_count(run_count * kRecordsPerRun / range_count);
    }
    return job;
  }

  proto::PersistentState create_state(proto::Phase phase) const {
    proto::PersistentState state;
    proto::JobRecord& job = *state.add_jobs() = job_;
    job.set_phase(phase);
    if (phase == proto::MAP) {
      job.clear_mapped_splits();
      job.clear_ranges();
    }
    return state;
  }

  proto::JobDetails get_details() const {
    return scheduler_.get_job_details("job").value_or(proto::JobDetails());
  }

  void send_message(const ScenarioWorker& worker, const proto::WorkerMessage& message) {
    scheduler_.handle_worker_message(worker.session_id, message);
  }

  void open_session(size_t index) {
    ScenarioWorker& worker = workers[index];
    worker.tasks.clear();
    worker.session_id = ++last_session_id_;
    worker_indexes_[worker.session_id] = index;
    proto::WorkerMessage message;
    *message.mutable_hello() = worker.hello;
    send_message(worker, message);
  }

  void finish_task(ScenarioWorker& worker, const std::string& attempt_id,
                   std::optional<proto::TaskFailure::Cause> failure) {
    proto::WorkerMessage message;
    proto::TaskResult& result = *message.mutable_result();
    *result.mutable_attempt() = worker.tasks.at(attempt_id).identity;
    const uint64_t version_hash = worker.tasks.extract(attempt_id).mapped().version_hash;
    if (failure) {
      result.mutable_failure()->set_cause(*failure);
      result.mutable_failure()->set_is_timeout(worker.has_scratch_timeouts &&
                                               *failure == proto::TaskFailure::SCRATCH_FAILED);
      result.mutable_failure()->set_required_arena_bytes(worker.hello.arena_bytes() + 1);
      result.mutable_failure()->set_message(proto::TaskFailure::Cause_Name(*failure));
    } else if (result.attempt().kind() == proto::MAP_TASK) {
      *result.mutable_split() = job_.mapped_splits().at(result.attempt().index());
      result.mutable_split()->set_version_hash(version_hash);
      *result.add_stored_runs() = create_stored_run(result.attempt().index());
    } else {
      result.mutable_range_file()->set_url(attempt_id);
    }
    send_message(worker, message);
  }

  void advance_worker(ScenarioWorker& worker, Duration step) {
    using Seconds = std::chrono::duration<double>;
    proto::Heartbeat& heartbeat = worker.heartbeat;
    heartbeat.clear_progress();
    bool has_reduce = false;
    for (auto entry = worker.tasks.begin(); entry != worker.tasks.end();) {
      auto& [attempt_id, task] = *entry++;
      const bool is_map = task.identity.kind() == proto::MAP_TASK;
      const Duration duration = is_map ? worker.map_duration : worker.reduce_duration;
      const auto failure = is_map ? worker.map_failure : worker.reduce_failure;
      has_reduce |= !is_map;
      if (is_map && worker.has_hung_maps) continue;
      if (duration != kNever && (is_map || worker.unreachable_holders.empty())) {
        task.progress += Seconds(step) / duration;
      }
      heartbeat.add_progress()->set_attempt_id(attempt_id);
      heartbeat.mutable_progress()->rbegin()->set_fraction(task.progress);
      if (failure || task.progress >= 1) finish_task(worker, std::string(attempt_id), failure);
    }
    const Seconds busy_time = step * worker.busy_fraction;
    heartbeat.set_serving_busy_ms(heartbeat.serving_busy_ms() +
                                  std::chrono::round<Duration>(busy_time).count());
    heartbeat.set_served_bytes(heartbeat.served_bytes() + worker.serving_rate * busy_time.count());
    proto::WorkerMessage message;
    if (time_ - worker.last_heartbeat_time >= worker.heartbeat_interval) {
      worker.last_heartbeat_time = time_;
      *message.mutable_heartbeat() = heartbeat;
      send_message(worker, message);
    }
    if (worker.has_scratch_timeouts && (time_ % std::chrono::seconds(1)).count() == 0) {
      proto::WorkerMessage report;
      report.mutable_runs_lost()->set_run_set_id(kRunSetId);
      report.mutable_runs_lost()->set_is_transient(true);
      for (const proto::Split& split : job_.splits())
        report.mutable_runs_lost()->add_run_names(split.id());
      send_message(worker, report);
    }
    if (has_reduce && !worker.unreachable_holders.empty() &&
        (time_ % proto::kFetchTimeouts.report_interval).count() == 0) {
      for (const size_t holder : worker.unreachable_holders) {
        message.mutable_fetch_problem()->add_unreachable_worker_ids(std::to_string(holder));
      }
      send_message(worker, message);
    }
  }

  void answer_request(const ScenarioWorker& worker, const proto::RunStorageRequest& request) {
    proto::WorkerMessage message;
    proto::RunStorageReport& report = *message.mutable_run_storage_report();
    report.set_run_set_id(kRunSetId);
    for (const proto::StoredRun& run : request.attached_runs()) {
      *report.mutable_run() = run;
      send_message(worker, message);
    }
    report.set_is_upload(true);
    for (const uint64_t name : request.uploaded_run_names()) {
      *report.mutable_run() = create_stored_run(name);
      report.mutable_run()->mutable_object()->set_url(std::to_string(name));
      send_message(worker, message);
    }
  }

  void deliver_message(ScenarioWorker& worker, const proto::CoordinatorMessage& message) {
    for (const proto::RunLocations::Location& location : message.run_locations().locations()) {
      if (!location.holder_indexes().empty())
        first_holders[location.run_id()] = location.holder_indexes(0);
    }
    if (answers_run_storage_requests && worker.session_id != 0 && !worker.is_silent)
      answer_request(worker, message.run_storage_request());
    worker.was_told_to_exit |= message.has_exit();
    if (message.has_task()) {
      const proto::MapTask& map = message.task().map();
      worker.tasks[message.task().attempt().attempt_id()] = {
          message.task().attempt(), map.ignores_versions() ? 0 : map.version_hash()};
    } else if (!worker.is_silent && worker.tasks.contains(message.abort_attempt_id())) {
      const proto::TaskKind kind = worker.tasks.at(message.abort_attempt_id()).identity.kind();
      if (kind == proto::MAP_TASK && worker.has_hung_maps) return;
      finish_task(worker, message.abort_attempt_id(), proto::TaskFailure::ABORTED);
    }
  }

  void apply_effects() {
    for (const Effect& effect : scheduler_.take_effects()) {
      if (const auto* append = std::get_if<AppendRecord>(&effect)) {
        if (append->record.has_optional_bytes())
          logged_optional_bytes = append->record.optional_bytes();
        scheduler_.handle_log_durable(append->sequence);
      } else if (const auto* operation = std::get_if<OutputOperation>(&effect)) {
        // The commit never completes, so that a test can inspect a job whose ranges are done.
        if (operation->kind == OutputOperation::Kind::kPrepare &&
            operation->job.job_id() == "job") {
          scheduler_.handle_output_result("job", {});
        }
      } else if (const auto* send = std::get_if<SendMessage>(&effect)) {
        deliver_message(workers[worker_indexes_.at(send->session_id)], *send->message);
      }
    }
  }

  const uint32_t runs_per_worker_;
  const proto::JobRecord job_;
  Scheduler scheduler_;
  Duration time_{};
  SessionId last_session_id_ = 0;
  std::map<SessionId, size_t> worker_indexes_;
};

}  // namespace rangesort::scheduler
