// Executes the scheduler's operations on a job's output.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/background_threads.h"
#include "scheduler/effects.h"
#include "storage/output_storage.h"

namespace rangesort::coordinator {

// Clears OutputOperation::lacks_digests, except for a kCheck, which needs them only for late files.
// A million files take a second, so no event loop calls it.
void add_mapped_digests(scheduler::OutputOperation& operation);

// Blocks on storage. Safe at any time, even in a fenced coordinator. A kCheck lists the input on
// one of `threads`, which may outlast this call.
scheduler::OutputResult run_output_operation(
    const std::shared_ptr<const scheduler::OutputOperation>& operation, const std::string& epoch_id,
    BackgroundThreads& threads);

// Precedes each cancellation: a state that was restored from a backup may lack the job's decision.
// Returns whether the job is published. After an error, it must not be cancelled.
Result<bool> stop_job_publishers(const proto::JobRecord& job);

// The part of run_output_operation that uses `storage`, the back end of the job's output.
scheduler::OutputResult execute_output_operation(storage::OutputStorage& storage,
                                                 const scheduler::OutputOperation& operation,
                                                 const std::string& epoch_id, int64_t now_unix_ms);

}  // namespace rangesort::coordinator
