// Converts scheduler state to what clients see.
#pragma once

#include <string>
#include <vector>

#include "scheduler/jobs/execution_context.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// The share of a job's time that the commit takes to read the output back.
inline constexpr double kVerificationShare = 0.15;

// What a running job has done, as far as its record lacks it.
struct StageProgress {
  std::optional<double> mapped_fraction;  // Without it, the finished maps count.
  double reread_fraction = 0;             // Of the second read of the input.
  double rebalanced_fraction = 0;
  double running_reduce_count = 0;  // The sum of their fractions.
  double verified_range_count = 0;  // With the fractions of those that are being read.
};

// Returns a fraction from 0 to 1.
double compute_job_progress(const proto::JobRecord& job, const StageProgress& stages = {});

// Fills what the record holds. `durable_state` is the state that clients may be told.
proto::JobStatus build_job_status(const proto::JobRecord& job, proto::JobState durable_state,
                                  int64_t now_ms);

// Returns why the running job makes no progress, or an empty string.
std::string describe_blocked_job(const ExecutionContext& job,
                                 const std::vector<TaskSet*>& task_sets);

proto::WorkerStatus build_worker_status(const Cluster& cluster, const Worker& worker);

// Appends the lost workers that never connected to this coordinator.
void add_earlier_lost_workers(const Context& context, WorkerTable& workers,
                              std::vector<proto::WorkerStatus>& statuses);

}  // namespace rangesort::scheduler
