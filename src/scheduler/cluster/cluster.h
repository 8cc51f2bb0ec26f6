#pragma once

#include <cstdint>
#include <string>

#include "scheduler/cluster/attempt_table.h"
#include "scheduler/cluster/run_start_table.h"
#include "scheduler/cluster/worker_health.h"
#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// What the scheduler knows about and from the workers, independently of any execution.
struct Cluster {
  explicit Cluster(Context& context)
      : workers(context), attempts(context, workers), health(context, workers) {}

  bool is_responsive(WorkerIndex index) const { return health.get_health(index).is_responsive(); }
  // Whether a responsive worker runs a reduce of the job, even an aborted one.
  bool has_reduce_attempts(const std::string& job_id) const;

  WorkerTable workers;
  AttemptTable attempts;
  WorkerHealth health;
  RunStartTable run_starts;
  // Grows whenever a worker may have become able to take a task, so that heartbeats and other
  // frequent events cause no search for one.
  uint64_t capacity_version = 0;
};

}  // namespace rangesort::scheduler
