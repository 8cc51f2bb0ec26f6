#pragma once

#include <optional>
#include <vector>

#include "scheduler/jobs/job_context.h"

namespace rangesort::scheduler {

// Returns the workers that a plan made now would count on.
std::vector<partition::WorkerCapacity> get_worker_capacities(const Cluster& cluster);

bool has_memory_for_plan(const Worker& worker, const proto::Plan& plan);

// Returns the scratch space of the workers that have the memory for `plan`. Runs of earlier jobs
// count as free: a job is planned before the workers have deleted those of its predecessor.
uint64_t sum_scratch_bytes(const WorkerTable& workers, const proto::Plan& plan);

// Waits briefly for the workers of a starting cluster, and logs the plan.
class PlanStage {
 public:
  explicit PlanStage(JobContext& job) : job_(job) {}

  void advance();

 private:
  bool is_awaiting_workers();

  JobContext& job_;
  std::optional<Instant> first_worker_time_;
  std::optional<uint64_t> planned_capacity_version_;
};

}  // namespace rangesort::scheduler
