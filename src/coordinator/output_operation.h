// Executes the scheduler's operations on a job's output.
#pragma once

#include <cstdint>
#include <string>

#include "scheduler/effects.h"
#include "storage/storage.h"

namespace rangesort {

// Blocks on `storage`, the back end of the job's output, and uses no thread, clock or randomness.
// Safe at any time, even in a fenced coordinator. Leaves OutputResult::late_files empty.
OutputResult execute_output_operation(Storage& storage, const OutputOperation& operation,
                                      const std::string& epoch_id, int64_t now_unix_ms);

}  // namespace rangesort
