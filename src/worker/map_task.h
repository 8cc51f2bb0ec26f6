#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Sorts the task's split into run `result.attempt.index`, adds it to the run store and sets
// `result.run`. A split that exceeds its memory is sorted in chunks, which are spilled and merged.
Status execute_map_task(const proto::MapTask& task, const ActiveJob& job,
                        const WorkerResources& resources, TaskContext& context,
                        proto::TaskResult& result);

}  // namespace rangesort::worker
