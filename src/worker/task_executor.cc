#include "worker/task_executor.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/logging.h"
#include "base/threads.h"
#include "worker/map_task.h"
#include "worker/query_task.h"
#include "worker/reduce_task.h"
#include "worker/search_task.h"
#include "worker/storage_tasks.h"

namespace rangesort::worker {
namespace {

bool needs_ranks(const proto::Task& task) { return task.has_reduce() || task.has_query(); }

TaskMemory get_task_memory(const proto::Task& task, TaskMemory memory) {
  if (task.memory_bytes() > 0) memory.memory_bytes = task.memory_bytes();
  if (task.output_buffer_bytes() > 0) memory.output_buffer_bytes = task.output_buffer_bytes();
  return memory;
}

// A stream is one map, however large it is. Maps that share CPUs finish together if the weight of
// each is proportional to its size. Threads inherit the increment. See journal/long-streams.md.
int choose_nice_increment(const proto::MapTask& task) {
  constexpr float kWeightFactorPerIncrement = 1.25;
  // A larger one gains nothing, and other programs would starve small maps.
  constexpr float kMaxIncrement = 6;
  const float factor = std::max(1.0F, task.largest_split_factor());
  return static_cast<int>(
      std::min(kMaxIncrement, std::log(factor) / std::log(kWeightFactorPerIncrement)));
}

}  // namespace

TaskExecutor::TaskExecutor(const WorkerResources& resources,
                           std::function<void(proto::TaskResult)> on_result)
    : resources_(resources), on_result_(std::move(on_result)) {}

TaskExecutor::~TaskExecutor() {
  const MutexLock lock(&mutex_);
  for (RunningTask& running : tasks_) running.context.request_stop();
  task_ended_.wait(mutex_, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return tasks_.empty(); });
}

void TaskExecutor::start_task(proto::Task task, std::shared_ptr<const ActiveRunSet> run_set,
                              std::shared_ptr<const ActiveJob> job) {
  const MutexLock lock(&mutex_);
  const auto running =
      tasks_.emplace(tasks_.end(), get_task_memory(task, resources_.default_memory));
  if (task.has_map()) running->run_set = std::move(run_set);
  if (needs_ranks(task)) running->job = std::move(job);
  running->task = std::move(task);
  running->thread = start_thread([this, running] { run_task(running); });
}

void TaskExecutor::abort_tasks(const std::function<bool(const proto::Task&)>& is_aborted) {
  const MutexLock lock(&mutex_);
  for (RunningTask& running : tasks_) {
    if (is_aborted(running.task)) running.context.request_stop();
  }
}

void TaskExecutor::abort_attempt(const std::string& attempt_id) {
  abort_tasks([&](const proto::Task& task) { return task.attempt().attempt_id() == attempt_id; });
}

void TaskExecutor::abort_maps() { abort_tasks(&proto::Task::has_map); }

void TaskExecutor::abort_reduces_and_queries() { abort_tasks(needs_ranks); }

void TaskExecutor::add_progress(proto::Heartbeat& heartbeat) const {
  const MutexLock lock(&mutex_);
  for (const RunningTask& running : tasks_) {
    proto::Heartbeat::Progress& progress = *heartbeat.add_progress();
    progress.set_attempt_id(running.task.attempt().attempt_id());
    progress.set_fraction(running.context.get_progress());
    const Activity activity = running.context.get_activity();
    if (activity == Activity::kFetch) {
      heartbeat.set_fetching_reduce_count(heartbeat.fetching_reduce_count() + 1);
    } else if (running.task.has_reduce() && activity != Activity::kOther) {
      heartbeat.set_merging_reduce_count(heartbeat.merging_reduce_count() + 1);
    }
  }
}

Status TaskExecutor::execute_task(RunningTask& running, proto::TaskResult& result) const {
  const proto::Task& task = running.task;
  TaskContext& context = running.context;
  if (!task.has_map() && !needs_ranks(task)) {
    return execute_storage_task(task, resources_.arena, context, result);
  }
  if (running.run_set != nullptr) {
    std::ignore = ::nice(choose_nice_increment(task.map()));
    return execute_map_task(task.map(), *running.run_set, resources_, context, result);
  }
  if (running.job == nullptr) {
    return make_error(StatusCode::kInternal, "job_id={} has no context on this worker",
                      task.attempt().job_id());
  }
  const ActiveJob& job = *running.job;
  if (task.query().has_external_input()) {
    return execute_search_task(task.query(), resources_.arena, context, result);
  }
  if (task.has_query()) {
    return execute_query_task(task.query(), job, resources_.runs, resources_.arena, context,
                              result);
  }
  // Reducers on all hosts wait for this host's serving threads, so those get the CPU first. On
  // Linux, nice(2) applies to the calling thread.
  std::ignore = ::nice(5);
  return execute_reduce_task(task.reduce(), job, resources_, context, result);
}

void TaskExecutor::run_task(std::list<RunningTask>::iterator running) {
  const proto::Attempt& attempt = running->task.attempt();
  proto::TaskResult result;
  *result.mutable_attempt() = attempt;
  const Status status = execute_task(*running, result);
  running->context.finish_result(status, result);
  if (!status.ok() && !absl::IsCancelled(status)) {
    log_warning("task_failed kind={} index={} attempt_id={}: {}",
                proto::TaskKind_Name(attempt.kind()), attempt.index(), attempt.attempt_id(),
                get_message(status));
  }
  on_result_(std::move(result));

  std::jthread previous_thread;
  const MutexLock lock(&mutex_);
  previous_thread = std::exchange(last_ended_thread_, std::move(running->thread));
  tasks_.erase(running);
  task_ended_.notify_all();
}

}  // namespace rangesort::worker
