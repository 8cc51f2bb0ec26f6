// The state logs of releases 1.0 and 1.1, whose records are partial JobRecords. A new leader
// converts their jobs: see scheduler/jobs/job_migration.h.
#pragma once

#include "proto/state.pb.h"

namespace rangesort::proto {

void apply_format2_record(const LogRecord& record, PersistentState& state);

}  // namespace rangesort::proto
