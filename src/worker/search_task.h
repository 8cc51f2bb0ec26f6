#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/task_arena.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Answers a query about external runs, by searching several of their files at a time.
Status execute_search_task(const proto::Query& query, TaskArena& arena, TaskContext& context,
                           proto::TaskResult& result);

}  // namespace rangesort::worker
