// Answers the rebalancer's queries. A run that cannot be read is reported to `runs`.
#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/task_context.h"

namespace rangesort::worker {

Status execute_query_task(const proto::Query& query, const ActiveJob& job, RunStore& runs,
                          TaskArena& arena, TaskContext& context, proto::TaskResult& result);

}  // namespace rangesort::worker
