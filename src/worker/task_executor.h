#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "proto/worker.pb.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Runs each task on a thread of its own. Thread-safe; only the destructor waits for a task.
class TaskExecutor {
 public:
  // `on_result` gets the one result of each task, after the task has released its memory.
  TaskExecutor(const WorkerResources& resources, std::function<void(proto::TaskResult)> on_result);

  // Aborts all tasks and waits for them.
  ~TaskExecutor();

  // `run_set` is from the last JobContext and `job` from its RunRanks. Either may be null.
  void start_task(proto::Task task, std::shared_ptr<const ActiveRunSet> run_set,
                  std::shared_ptr<const ActiveJob> job);

  void abort_attempt(const std::string& attempt_id);
  void abort_maps();
  void abort_reduces_and_queries();

  void add_progress(proto::Heartbeat& heartbeat) const;

 private:
  struct RunningTask {
    explicit RunningTask(const TaskMemory& memory) : context(memory) {}

    proto::Task task;
    // Each is null unless the task uses it.
    std::shared_ptr<const ActiveRunSet> run_set;
    std::shared_ptr<const ActiveJob> job;
    TaskContext context;
    std::jthread thread;
  };

  void abort_tasks(const std::function<bool(const proto::Task&)>& is_aborted);
  Status execute_task(RunningTask& running, proto::TaskResult& result) const;
  void run_task(std::list<RunningTask>::iterator running);

  const WorkerResources resources_;
  const std::function<void(proto::TaskResult)> on_result_;

  mutable Mutex mutex_;
  std::condition_variable_any task_ended_;
  std::list<RunningTask> tasks_ ABSL_GUARDED_BY(mutex_);
  std::jthread last_ended_thread_ ABSL_GUARDED_BY(mutex_);  // Joined by the next task that ends.
};

}  // namespace rangesort::worker
