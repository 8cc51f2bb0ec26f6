// Bounds what finished jobs take in the state, which must fit in one snapshot.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/sizes.h"
#include "proto/state.pb.h"

namespace rangesort::proto {

struct HistoryLimits {
  int max_job_count = 1000;            // Years of nightly jobs.
  size_t max_size_bytes = 128 * kMiB;  // Of the cleaned-up jobs. The newest stays regardless.
};

// Replaces the input URLs of released jobs by their hash, and erases the cleaned-up jobs beyond
// `limits` that ended first. Updates forgotten_submit_unix_ms.
void trim_job_history(PersistentState& state, HistoryLimits limits = {});

uint64_t hash_input_urls(const JobRequest& request);
// The same for the job's request, even after trim_job_history.
uint64_t hash_input_urls(const JobRecord& job);

}  // namespace rangesort::proto
