#pragma once

#include <optional>
#include <vector>

#include "partition/mapped_input.h"
#include "partition/planner.h"
#include "scheduler/jobs/execution_context.h"

namespace rangesort::scheduler {

// Returns the workers that a plan made now would count on. Given a `job_id`, leaves out those whose
// scratch has failed that job.
std::vector<partition::WorkerCapacity> get_worker_capacities(
    const Cluster& cluster, std::optional<std::string_view> job_id = std::nullopt);

bool has_memory_for_plan(const Worker& worker, const proto::Plan& plan);

struct FreeScratch {
  uint64_t total_bytes = 0;     // A shared disk counts once.
  uint64_t max_disk_bytes = 0;  // Bounds the size of a run.
};

// Covers the usable workers with the memory for `plan`.
FreeScratch compute_free_scratch(const Cluster& cluster, const proto::Plan& plan,
                                 const std::set<WorkerIndex>& excluded_indexes = {});

// Returns the scratch space that `job` can use on the workers that have the memory for its plan.
// Runs of released jobs count as free: a job is planned before the workers have deleted them.
uint64_t sum_scratch_bytes(const Context& context, const Cluster& cluster,
                           const proto::JobRecord& job);

// Returns the workers that have the memory for the plan, if a new plan could use smaller ones.
std::vector<WorkerIndex> list_replaceable_workers(const ExecutionContext& job);

// Waits briefly for the workers of a starting cluster, and logs the plan and the missing splits.
class PlanStage {
 public:
  explicit PlanStage(ExecutionContext& job) : job_(job) {}

  void advance();
  // Returns the plan for the seal, or nothing while the workers cannot merge `runs`.
  std::optional<proto::Plan> try_complete_plan(const partition::RankedRuns& runs);
  // Discards a plan for which only too small workers have been left for some time. Adapts that of
  // `sort` at once.
  void check_worker_memory();
  // Withdraws the job's scratch error and discards its plan, if that leaves out smaller workers.
  void replan_after_scratch_error();

 private:
  bool is_awaiting_workers();
  Result<proto::PlanChange> create_plan_change(
      const std::vector<partition::WorkerCapacity>& capacities) const;
  void replan_local_job(uint64_t arena_bytes);
  void discard_plan(std::string reason);
  void report_impossible_plan(const Status& cause);

  ExecutionContext& job_;
  ShortageTimer planning_timer_;  // Runs while no plan is possible.
  ShortageTimer memory_timer_;    // Runs while no worker has the memory for the plan.
  ShortageTimer scratch_timer_;   // Runs while only smaller workers may have scratch.
  std::optional<Instant> first_worker_time_;
  std::optional<uint64_t> planned_capacity_version_;
};

}  // namespace rangesort::scheduler
