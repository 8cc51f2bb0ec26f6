// Converts scheduler state to what clients see.
#pragma once

#include <string>
#include <vector>

#include "scheduler/jobs/execution_context.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Returns a fraction from 0 to 1. Without `mapped_fraction`, the finished maps count.
// `running_reduce_count` is the sum of their fractions.
double compute_job_progress(const proto::JobRecord& job, std::optional<double> mapped_fraction,
                            double rebalanced_fraction, double running_reduce_count);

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
