// The parts of JobExecution that describe the job without changing it.

#include <algorithm>

#include "proto/persistent_state.h"
#include "scheduler/jobs/job_execution.h"
#include "scheduler/jobs/status_builder.h"

namespace rangesort::scheduler {
namespace {

constexpr double kMinProgressForEstimate = 0.01;

}  // namespace

double JobExecution::compute_progress() {
  const auto sum_progress = [&](proto::TaskKind kind) -> double {
    const TaskSet* tasks = find_task_set(kind);
    return tasks == nullptr ? 0 : tasks->sum_progress();
  };
  return compute_job_progress(job_, sum_progress(proto::MAP_TASK),
                              sum_progress(proto::REDUCE_TASK));
}

std::string JobExecution::get_blocked_reason() {
  if (const Status error = context_.get_storage_error(job_.job_id()); !error.ok()) {
    return fmt::format("{}storage is unavailable: {}", context_.is_log_blocked() ? "state " : "",
                       get_message(error));
  }
  if (proto::get_phase(job_) == proto::COMMIT) return {};
  size_t usable_count = 0;
  for (const Worker& worker : workers_.get_workers()) {
    if (!worker.is_responsive()) continue;
    if (!worker.heartbeat.storage_error().empty()) {
      return "storage is unavailable: " + worker.heartbeat.storage_error();
    }
    if (!worker.draining && has_memory_for_plan(worker, job_.plan())) ++usable_count;
  }
  if (usable_count == 0) {
    return job_.has_plan() ? fmt::format("no worker with at least memory={} bytes is available",
                                         job_.plan().min_worker_memory_bytes())
                           : "no worker is available";
  }
  for (const proto::TaskKind kind : {proto::SAMPLE_TASK, proto::MAP_TASK, proto::REDUCE_TASK}) {
    const TaskSet* tasks = find_task_set(kind);
    if (tasks != nullptr && !tasks->get_outage_message().empty()) {
      return "storage is unavailable: " + tasks->get_outage_message();
    }
  }
  return {};
}

void JobExecution::fill_status(proto::JobStatus& status) {
  const double progress = compute_progress();
  status.set_progress(progress);
  if (std::string reason = get_blocked_reason(); !reason.empty()) {
    status.set_blocked_reason(std::move(reason));
  }
  if (progress - start_progress_ < kMinProgressForEstimate) return;
  const int64_t now_ms = context_.get_time();
  status.set_estimated_finish_unix_ms(
      now_ms +
      static_cast<int64_t>((now_ms - start_ms_) * (1 - progress) / (progress - start_progress_)));
}

void JobExecution::fill_worker_status(const Worker& worker, proto::WorkerStatus& status) {
  for (const proto::TaskKind kind : {proto::SAMPLE_TASK, proto::MAP_TASK, proto::REDUCE_TASK}) {
    const TaskSet* tasks = find_task_set(kind);
    if (tasks != nullptr && status.problem().empty()) {
      status.set_problem(tasks->get_worker_problem(worker.index));
    }
  }
  if (!has_memory_for_plan(worker, job_.plan())) {
    status.set_problem(fmt::format(
        "memory={} with threads={} gives slot_bytes={}, but the job's plan needs slot_bytes={}",
        worker.hello.memory_bytes(), worker.hello.thread_count(), worker.layout.slot_bytes,
        job_.plan().slot_bytes()));
  }
  if (!map_stage_) return;
  status.set_run_count(map_stage_->get_runs().count_copies_on(worker.index));
  if (map_stage_->get_health().is_degraded(worker.index)) {
    status.set_problem("reducers find it unreachable or slow");
  }
  if (map_stage_->get_health().is_isolated(worker.index)) {
    status.set_problem("it cannot reach most other workers");
  }
}

bool JobExecution::needs_worker(const Worker& worker) {
  return map_stage_ &&
         (map_stage_->is_awaiting_runs() || map_stage_->get_runs().is_indispensable(worker.index));
}

}  // namespace rangesort::scheduler
