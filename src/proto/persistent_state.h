#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "proto/state.pb.h"

namespace rangesort::proto {

// A lost worker stays listed until an operator has seen the night's failures.
constexpr std::chrono::hours kLostWorkerRetention{24};

// Replays one log record. The running scheduler changes its state through the same function.
// A pointer to a job stays valid until the job is cleaned up.
void apply_log_record(const LogRecord& record, PersistentState& state);

// Returns null if there is no such job.
const JobRecord* find_job(const PersistentState& state, std::string_view job_id);

inline bool is_unfinished(JobState state) { return state == QUEUED || state == RUNNING; }

// Whether the job's published files stay in its staging directory, as on S3.
bool is_published_in_place(const JobRecord& job);

// Returns the element of JobRecord.committed_url_hashes for `url`. A job keeps that list for as
// long as its history, for which the URLs would be too large. A collision only retains another
// file.
uint64_t hash_committed_url(std::string_view url);

Phase get_phase(const JobRecord& job);
// Returns the enumerator in lower case.
std::string get_phase_name(Phase phase);

}  // namespace rangesort::proto
