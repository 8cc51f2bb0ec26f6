// Executes the scheduler's operations on a job's output.
#pragma once

#include <cstdint>
#include <string>

#include "scheduler/effects.h"
#include "storage/storage.h"

namespace rangesort::coordinator {

// Blocks on `storage`, the back end of the job's output, and uses no thread, clock or randomness.
// Safe at any time, even in a fenced coordinator. Leaves OutputResult::late_files empty.
scheduler::OutputResult execute_output_operation(storage::Storage& storage,
                                                 const scheduler::OutputOperation& operation,
                                                 const std::string& epoch_id, int64_t now_unix_ms);

}  // namespace rangesort::coordinator
