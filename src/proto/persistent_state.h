#pragma once

#include <string_view>

#include "proto/state.pb.h"

namespace rangesort {

// Replays one log record. The running scheduler changes its state through the same function.
// A pointer to a job stays valid until the job is cleaned up.
void apply_log_record(const proto::LogRecord& record, proto::PersistentState& state);

// Returns null if there is no such job.
const proto::JobRecord* find_job(const proto::PersistentState& state, std::string_view job_id);

inline bool is_unfinished(proto::JobState state) {
  return state == proto::QUEUED || state == proto::RUNNING;
}

proto::Phase get_phase(const proto::JobRecord& job);

}  // namespace rangesort
