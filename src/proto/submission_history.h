// What the state keeps of submissions for monitoring alone: refusals, and datasets.
#pragma once

#include "proto/state.pb.h"

namespace rangesort::proto {

// A part of apply_log_record. Keeps the newest 100 of each.
void update_submission_history(const LogRecord& record, PersistentState& state);

}  // namespace rangesort::proto
