// Tasks that use only durable storage, and so need no JobContext.
#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Runs a sample, generate or scan task in memory from `arena`, or a probe task without any.
Status execute_storage_task(const proto::Task& task, TaskArena& arena, TaskContext& context,
                            proto::TaskResult& result);

}  // namespace rangesort::worker
