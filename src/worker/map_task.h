#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Adds each run of the task to the run store and to `result.stored_runs` as soon as it is sorted,
// and finally sets `result.split`.
Status execute_map_task(const proto::MapTask& task, const ActiveRunSet& run_set,
                        const WorkerResources& resources, TaskContext& context,
                        proto::TaskResult& result);

// Returns the inventory entry of a run that a map has stored.
proto::StoredRun describe_stored_run(const run::RunSummary& summary);

}  // namespace rangesort::worker
