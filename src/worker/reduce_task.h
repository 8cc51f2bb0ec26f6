#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Fetches and merges the adjacent windows of the task's range into a durable file, and sets
// `result.range_file`. Holds an output buffer throughout, but its task memory for only one batch
// at a time; while it waits for a run, it releases that memory to any map that needs it.
Status execute_reduce_task(const proto::ReduceTask& task, const ActiveJob& job,
                           const WorkerResources& resources, TaskContext& context,
                           proto::TaskResult& result);

}  // namespace rangesort::worker
