#pragma once

#include "rpc/state.pb.h"

namespace rangesort {

// Replays one log record. The running scheduler changes its state through the same function.
void apply_log_record(const proto::LogRecord& record, proto::PersistentState& state);

}  // namespace rangesort
