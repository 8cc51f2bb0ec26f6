#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "scheduler/cluster/cluster.h"

namespace rangesort::scheduler {

// Decides which workers have the memory and the threads for one more task of a kind; see
// proto::Task for the rule.
class SlotAllocator {
 public:
  SlotAllocator(const Cluster& cluster, proto::TaskKind kind, TaskMemory memory)
      : cluster_(cluster), kind_(kind), memory_(memory) {}

  // A draining worker still reads ranges back, so that a job can end after its last reduce.
  bool accepts_tasks(const Worker& worker) const {
    return !worker.draining || (kind_ == proto::VERIFY_TASK && !worker.was_told_to_exit);
  }
  // Whether the task fits the worker when it is idle.
  bool fits_arena(const Worker& worker) const;
  bool has_free_slot(const Worker& worker) const;
  // Whether attempts that have hung for `timeout` leave no slot for the task.
  bool is_blocked(const Worker& worker, Duration timeout) const;
  // Returns the responsive workers with a free slot: least loaded first, then for maps those with
  // the least scratch in use, and then one worker of each host before a second.
  std::vector<const Worker*> list_candidates();

 private:
  struct Usage {
    uint32_t task_count = 0;
    uint32_t reduce_count = 0;
    uint64_t reserved_bytes = 0;
  };

  void update_unfilled_workers();
  void add_usage(const Worker& worker, const Attempt& attempt, Usage& usage) const;
  Usage compute_usage(const Worker& worker) const;
  bool has_free_slot(const Worker& worker, const Usage& usage) const;

  const Cluster& cluster_;
  proto::TaskKind kind_;
  TaskMemory memory_;
  // Has every worker with a free slot, so that an event between two ticks visits few others.
  std::vector<WorkerIndex> unfilled_indexes_;
  // The states of the tables that it reflects.
  std::optional<uint64_t> clear_count_;
  size_t release_count_ = 0;
  size_t worker_count_ = 0;
};

// Whether plans and waits may count on the worker: it is connected, is not draining, and has a slot
// whose attempt has not hung for hang_timeout. A suspect worker counts, because it may only be
// paused.
bool is_usable_worker(const Cluster& cluster, const Worker& worker);

// Keeps the workers that run the tasks of one set within the CPUs of each host of a large cluster.
// The other tasks stay queued, so a faster host takes more of them.
class HostCpuLimit {
 public:
  HostCpuLimit(const Cluster& cluster, const AttemptTable::Group& attempts);

  // Returns true for a worker that runs such a task already: its own slots limit it.
  bool has_room(const Worker& worker) const;
  void record_start(const Worker& worker);

 private:
  const bool applies_;
  std::set<WorkerIndex> busy_indexes_;
  std::vector<uint32_t> thread_counts_;  // Of those workers, by host.
};

// Returns, for each worker of a large cluster, whether other usable workers already
// occupy all CPUs of its host with tasks of `kind`, or as many hosts as one job may
// use. See journal/holder-count.md and journal/ten-times-the-cluster.md.
std::vector<bool> find_oversubscribed_workers(const Cluster& cluster, proto::TaskKind kind,
                                              const std::function<bool(const Worker&)>& is_usable);

}  // namespace rangesort::scheduler
