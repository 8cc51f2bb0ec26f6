// Converts scheduler state to what clients see.
#pragma once

#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// Returns a fraction from 0 to 1. The arguments are the summed fractions of the running tasks.
double compute_job_progress(const proto::JobRecord& job, double running_map_count,
                            double running_reduce_count);

// Fills what the record holds. `durable_state` is the state that clients may be told.
proto::JobStatus build_job_status(const proto::JobRecord& job, proto::JobState durable_state,
                                  int64_t now_ms);

proto::WorkerStatus build_worker_status(const Worker& worker, int64_t now_ms);

}  // namespace rangesort::scheduler
