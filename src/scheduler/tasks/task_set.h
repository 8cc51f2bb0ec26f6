#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// How well a worker suits a task. A worker gets a task only if no other worker rates better.
enum class Rating { kPreferred, kAvoided, kFailedBefore, kUnable };

// Runs the tasks of one kind: assignment, retries and backup attempts. The owner says which tasks
// are needed, and a needed task without an attempt on a responsive worker gets one.
class TaskSet {
 public:
  struct Policy {
    // Fills in all but the attempt id.
    std::function<proto::Task(uint32_t task_index)> create_task;
    std::function<Rating(const Worker&, uint32_t task_index)> rate_worker;
    std::function<void(const RunningAttempt&, bool is_backup)> handle_start = [](auto&, bool) {};
    // Whether tasks may take slots from reducers.
    bool preempts_reducers = false;
  };

  TaskSet(Context& context, WorkerTable& workers, uint32_t task_count, Policy policy);
  TaskSet(const TaskSet&) = delete;
  TaskSet& operator=(const TaskSet&) = delete;
  // Aborts all attempts.
  ~TaskSet();

  // A task that is no longer needed has its attempts aborted.
  void set_needed(uint32_t task_index, bool needed);
  bool is_needed(uint32_t task_index) const {
    return task_index < needed_.size() && needed_[task_index];
  }
  size_t get_needed_count() const { return needed_count_; }
  // Returns the sum of the progress fractions of the running tasks.
  double sum_progress() const;

  void assign_tasks();
  // Once no task is pending, queues a backup for each slow one. Time before `since_ms` is ignored.
  void find_stragglers(int64_t since_ms);

  // Takes over an attempt from an earlier session. Requires: its task is needed.
  void adopt_attempt(const RunningAttempt& attempt);
  void abort_attempts_on(const Worker& worker);
  // Call when the worker becomes or stops being suspect.
  void handle_worker_changed(const Worker& worker);

  // Each of these takes an attempt that was removed from the worker table, and ignores an aborted
  // one. handle_failure returns true if the task cannot succeed anywhere.
  void handle_success(const RunningAttempt& attempt);
  void handle_loss(const RunningAttempt& attempt);
  bool handle_failure(const RunningAttempt& attempt, const proto::TaskFailure& failure);
  // Counts a failure found after an attempt succeeded.
  void record_failure(WorkerIndex worker_index, uint32_t task_index);

  // Returns the message of the storage outage that tasks are failing on, if there is one.
  const std::string& get_outage_message() const { return outage_message_; }
  // Returns the last failure's message if the worker has not succeeded since.
  std::string get_worker_problem(WorkerIndex worker_index) const;

 private:
  struct TaskFailures {
    uint32_t count = 0;
    std::set<WorkerIndex> workers;
    std::set<WorkerIndex> proven_workers;  // Those that have succeeded at another task.
  };
  struct WorkerHistory {
    bool has_succeeded = false;
    uint32_t consecutive_failure_count = 0;
    int64_t retry_ms = 0;
    int64_t avoid_until_ms = 0;
    std::string last_error;
  };

  Rating rate_worker(const Worker& worker, uint32_t task_index) const;
  bool has_free_slot(const Worker& worker) const;
  bool assign_one_task(Worker& worker, std::set<uint32_t>& queue);
  bool is_straggler(const RunningAttempt& attempt, int64_t since_ms) const;
  bool is_hopeless(uint32_t task_index) const;
  bool forget_attempt(const RunningAttempt& attempt);
  void update_queues(uint32_t task_index);
  const WorkerHistory& get_history(WorkerIndex worker_index) const;

  Context& context_;
  WorkerTable& workers_;
  Policy policy_;
  std::vector<bool> needed_;
  size_t needed_count_ = 0;
  std::set<uint32_t> pending_;
  std::set<uint32_t> stragglers_;
  std::map<uint32_t, std::set<std::string>> attempt_ids_;  // Of attempts not aborted, by task.
  std::map<uint32_t, TaskFailures> failures_;
  std::map<WorkerIndex, WorkerHistory> histories_;
  std::deque<int64_t> recent_durations_ms_;
  int64_t median_duration_ms_ = -1;
  std::string outage_message_;
  int64_t outage_start_ms_ = 0;
};

}  // namespace rangesort::scheduler
