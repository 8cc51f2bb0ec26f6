#pragma once

#include <chrono>
#include <optional>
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

// Whether a submission is needed to continue the job.
inline bool is_stopped(JobState state) { return state == FAILED || state == PREPARED; }

inline bool is_sealed(const JobRecord& job) {
  return job.phase() == REDUCE || job.phase() == COMMIT;
}

// Returns the enumerator in lower case.
std::string get_phase_name(Phase phase);

// Returns a message with only the `contents` of one of JobRecord.mapped_splits.
MappedSplit unpack_contents(const MappedSplit& split);

// Returns the size of the accepted files.
uint64_t sum_stored_output_bytes(const JobRecord& job);

// Returns the number of duplicates that the accepted ranges lack.
uint64_t count_dropped_records(const JobRecord& job);

// Returns the options that say how the bytes of a file are records.
InputOptions get_framing(const JobRequest& request);

// Whether the job's published files stay in its staging directory, as on S3.
bool is_published_in_place(const JobRecord& job);

// Whether the job must withdraw its decision before it recomputes a range. On a store the decision
// stays: its manifest would list a missing file, and is then refused.
inline bool has_lost_decided_range(const JobRecord& job) {
  return job.commit_decided() && job.phase() != COMMIT && !is_published_in_place(job);
}

// Returns the element of JobRecord.committed_url_hashes for `url`. A job keeps that list for as
// long as its history, for which the URLs would be too large. A collision only retains another
// file.
uint64_t hash_committed_url(std::string_view url);

// The two parts of apply_log_record that records of format 2 share.
JobRecord& find_or_add_job(PersistentState& state, std::string_view job_id);
void release_job(JobRecord& job);

// Returns `job` without the accepted files that have no record, because all of theirs are
// retracted, and with consecutive indexes for the others. Returns nothing if there is no such file.
std::optional<JobRecord> omit_empty_ranges(const JobRecord& job);

}  // namespace rangesort::proto
