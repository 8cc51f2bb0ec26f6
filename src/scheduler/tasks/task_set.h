#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "scheduler/tasks/host_balancer.h"
#include "scheduler/tasks/slot_allocator.h"
#include "scheduler/tasks/straggler_detector.h"

namespace rangesort::scheduler {

// How well a worker suits a task. A worker gets a task only if no other worker rates better, and
// optional work only if it is preferred.
enum class Rating {
  kPreferred,
  kAvoided,
  kLastResort,
  kSuspended,  // It gets no such task now, but may later, so the task has not failed everywhere.
  kUnable,
};

enum class Need : uint8_t {
  kNone,
  kOptional,    // One attempt at most, within the budget, and its failure has no effect.
  kRelocation,  // The same, but outside the budget and before required tasks.
  kRequired,
};

// Runs the tasks of one kind. The owner says which tasks are needed. A required task gets attempts
// until it has one that is neither stalled nor lost, and at most one optional backup
// besides a trial; see StragglerDetector.
class TaskSet {
 public:
  struct Policy {
    std::string job_id;
    proto::TaskKind kind;
    TaskMemory memory;
    // Adds the body and the task hash to a task that has the rest of its `attempt`.
    std::function<void(proto::Task&)> fill_task;
    std::function<Rating(const Worker&, uint32_t task_index)> rate_worker = [](auto&, uint32_t) {
      return Rating::kPreferred;
    };
    // If set, tasks avoid a worker once others for which this is true occupy all CPUs of its host.
    std::function<bool(const Worker&)> occupies_host_cpus;
    // While it is true, any worker may take a task, but within a HostCpuLimit.
    std::function<bool()> limits_host_cpus = [] { return false; };
    std::function<void(Attempt&, bool is_backup)> handle_start = [](auto&, bool) {};
    // Returns false if the budget does not cover an optional attempt, and otherwise charges it.
    std::function<bool(uint32_t task_index, bool is_trial)> try_charge_budget = [](uint32_t, bool) {
      return true;
    };
    // If set, each task runs only on this worker, even if it drains, and takes no slot.
    std::function<WorkerIndex(uint32_t task_index)> find_required_worker;
    std::function<double(uint32_t task_index)> get_relative_size = [](uint32_t) { return 1.0; };
    // For equal tasks that compete for the resources of their host; see HostBalancer.
    bool balances_hosts = false;
  };

  TaskSet(Context& context, Cluster& cluster, uint32_t task_count, Policy policy);
  TaskSet(const TaskSet&) = delete;
  TaskSet& operator=(const TaskSet&) = delete;
  // Aborts all attempts.
  ~TaskSet();

  // Returns the index of a new last task, which is not needed.
  uint32_t add_task();
  // A task that is no longer needed has its attempts aborted.
  void set_need(uint32_t task_index, Need need);
  Need get_need(uint32_t task_index) const {
    return task_index < needs_.size() ? needs_[task_index] : Need::kNone;
  }
  bool is_running(uint32_t task_index) const { return attempts_.contains(task_index); }
  // Whether the task is required, and has no attempt that is neither stalled nor lost.
  bool needs_required_attempt(uint32_t task_index) const;
  // Whether an attempt of the task is on a worker that is not healthy, or on a degraded host.
  bool runs_on_degraded_worker(uint32_t task_index) const;
  bool is_awaiting_backup(uint32_t task_index) const { return backup_queue_.contains(task_index); }
  const AttemptTable::Group& get_running_attempts() const { return attempts_; }
  size_t get_running_count() const { return attempts_.size(); }
  size_t get_required_count() const { return required_count_; }
  proto::TaskKind get_kind() const { return policy_.kind; }
  // Returns the sum of the progress fractions of the running tasks, each times its weight.
  double sum_progress(const std::function<double(uint32_t task_index)>& get_weight = [](uint32_t) {
    return 1;
  }) const;
  bool has_queued_tasks() const {
    return !required_queue_.empty() || !optional_queue_.empty() || !relocation_queue_.empty() ||
           !backup_queue_.empty();
  }
  StragglerDetector& get_stragglers() { return stragglers_; }

  void assign_tasks();
  void start_attempt(const Worker& worker, uint32_t task_index, bool is_optional = false);
  // Queues backups of overdue attempts and replacements of stalled ones.
  void handle_tick();

  // See AttemptTable::take_attempts. The set must then be destroyed.
  AttemptTable::AttemptList take_attempts() { return cluster_.attempts.take_attempts(group_id_); }
  // Takes over an attempt from an earlier session or execution. Requires: its task is needed.
  void adopt_attempt(Attempt& attempt);
  // If repeating them `is_optional`, aborts each once the budget covers it, if the worker is still
  // isolated then.
  void abort_attempts_on(WorkerIndex worker_index, bool is_optional);
  void handle_health_changed(WorkerIndex worker_index);

  // Whether `attempt` belongs to this set and has not been aborted.
  bool owns_attempt(const Attempt& attempt) const { return attempt.group_id == group_id_; }
  // Each of these takes an owned attempt that was removed from the attempt table. handle_failure
  // returns true if the task cannot succeed on any present worker.
  void handle_success(const Attempt& attempt);
  void handle_loss(const Attempt& attempt);
  bool handle_failure(const Attempt& attempt, const proto::TaskFailure& failure);
  // Counts the loss of a successful attempt's output. Its worker becomes the last resort for the
  // task, but has not failed at it.
  void record_lost_output(WorkerIndex worker_index, uint32_t task_index);

  // The last ARENA_TOO_SMALL of each task. Such a task goes to a worker with the required arena. If
  // there is none, and no worker has left recently, its next attempt is its final failure.
  const std::map<uint32_t, proto::TaskFailure>& get_arena_failures() const {
    return arena_failures_;
  }
  bool lacks_arena(const Worker& worker, uint32_t task_index) const;
  // Whether the worker's attempt of the task, or its disk, has hung for hang_timeout.
  bool is_hung_on(const Worker& worker, uint32_t task_index) const;

  // Returns the message of the storage outage that tasks are failing on, if there is one.
  const std::string& get_outage_message() const { return outage_message_; }

  // Returns when an attempt last progressed or succeeded, or else when this set was created.
  Instant get_progress_time() const { return progress_time_; }
  // For a set that continues the attempts of another.
  void set_progress_time(Instant time) { progress_time_ = time; }
  // Returns which required task waits for what, or an empty string if a worker can take it now.
  // Requires: a task is required.
  std::string describe_wait() const;

  // Aborts the process unless the queues agree with the needs and the attempts.
  void check_invariants() const;

 private:
  struct TaskFailures {
    uint32_t count = 0;
    std::set<WorkerIndex> workers;
    std::set<WorkerIndex> workers_with_prior_success;
    std::set<WorkerIndex> workers_with_lost_output;
    // No present worker can read the input, so only a departed one is worth another attempt.
    bool awaits_departed_worker = false;
  };

  const AttemptTable::AttemptList& get_attempts(uint32_t task_index) const;
  bool has_lost_repeatedly(const Worker& worker, uint32_t task_index) const;
  void update_queues(uint32_t task_index);
  void track_attempt(Attempt& attempt);
  Rating rate_worker(const Worker& worker, uint32_t task_index) const;
  void assign_tasks_to_required_workers();
  bool try_assign_required_task(const Worker& worker, std::map<uint32_t, Rating>& best_ratings);
  bool try_assign_optional_task(const Worker& worker, const std::set<uint32_t>& queue);
  void assign_backups(const std::vector<const Worker*>& candidates);
  void abort_isolated_attempts();
  void abort_least_advanced_attempt(uint32_t task_index);
  bool can_take_tasks(const Worker& worker) const;
  bool can_await_departed_worker(uint32_t task_index) const;
  bool can_await_larger_worker(uint32_t task_index) const;
  bool needs_attempt_on_other_host(uint32_t task_index) const;
  bool has_failed_on_all_workers(uint32_t task_index) const;

  Context& context_;
  Cluster& cluster_;
  const Policy policy_;
  const GroupId group_id_;
  const AttemptTable::Group& attempts_;
  SlotAllocator slots_;
  HostBalancer balancer_;
  StragglerDetector stragglers_;
  std::vector<Need> needs_;
  size_t required_count_ = 0;
  std::set<uint32_t> required_queue_;
  std::set<uint32_t> optional_queue_;
  std::set<uint32_t> relocation_queue_;
  std::set<uint32_t> backup_queue_;
  std::optional<uint32_t> trial_index_;  // The task in backup_queue_ whose backup is a trial.
  std::set<uint32_t> failed_relocations_;
  std::vector<bool> has_used_optional_attempt_;
  std::vector<bool> is_oversubscribed_;  // By worker. Valid until the next tick or a new worker.
  // Nothing can be assigned until a task is queued or Cluster::capacity_version changes.
  std::optional<uint64_t> searched_capacity_version_;
  std::map<uint32_t, TaskFailures> failures_;
  // By task and worker, the attempts that ended without a result since the task last succeeded.
  std::map<uint32_t, std::map<WorkerIndex, uint32_t>> loss_counts_;
  std::map<uint32_t, proto::TaskFailure> arena_failures_;
  Instant progress_time_;
  std::string outage_message_;
  Instant outage_start_time_;
  Instant outage_failure_time_;  // Of the last such failure.
};

}  // namespace rangesort::scheduler
