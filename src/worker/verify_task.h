#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/task_arena.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// See proto::VerifyTask.
Status execute_verify_task(const proto::VerifyTask& task, TaskArena& arena, TaskContext& context);

}  // namespace rangesort::worker
