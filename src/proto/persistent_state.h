#pragma once

#include <string_view>

#include "proto/state.pb.h"

namespace rangesort::proto {

// Replays one log record. The running scheduler changes its state through the same function.
// A pointer to a job stays valid until the job is cleaned up.
void apply_log_record(const LogRecord& record, PersistentState& state);

// Returns null if there is no such job.
const JobRecord* find_job(const PersistentState& state, std::string_view job_id);

inline bool is_unfinished(JobState state) { return state == QUEUED || state == RUNNING; }

Phase get_phase(const JobRecord& job);

}  // namespace rangesort::proto
