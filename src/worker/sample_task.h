#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Sets `result.sampled_keys` and `result.stored_fraction`. Of the input, only an outage is an
// error.
Status execute_sample_task(const proto::SampleTask& task, TaskArena& arena, TaskContext& context,
                           proto::TaskResult& result);

}  // namespace rangesort::worker
