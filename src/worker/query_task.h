// The rebalancer's questions about stored runs. A run that cannot be read is reported to `runs`.
#pragma once

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Sets `result.counts`.
Status execute_count_query(const proto::CountQuery& query, const run::RunPlan& plan,
                           fetch::RunSource& runs, TaskContext& context, proto::TaskResult& result);

// Sets `result.samples`.
Status execute_sample_query(const proto::SampleQuery& query, const run::RunPlan& plan,
                            fetch::RunSource& runs, TaskContext& context,
                            proto::TaskResult& result);

}  // namespace rangesort::worker
