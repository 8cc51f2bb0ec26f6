#pragma once

#include "scheduler/jobs/job_context.h"

namespace rangesort::scheduler {

// Decides which stored runs are valid for the job, and logs the first summary of each. That first
// copy must have been read from the pinned file versions; later ones must have its digests.
// Requires: the job has a plan.
class RunLedger {
 public:
  explicit RunLedger(JobContext& job) : job_(job) {}

  // For a run found in a worker's scratch. Returns false if it must not be read.
  bool try_adopt_run(const proto::RunSummary& run);
  // For the result of a map. An invalid run fails the job, unless it is of versions that are no
  // longer pinned and has replaced no valid copy, which `worker` had if `is_holder`.
  bool try_accept_run(const proto::RunSummary& run, const Worker& worker, bool is_holder);
  // Whether every run is recorded.
  bool is_complete() const { return job_.job.runs_size() == job_.job.plan().split_ends_size(); }

 private:
  partition::InputIndex::Extents get_extents(uint32_t run_id) const;

  JobContext& job_;
};

}  // namespace rangesort::scheduler
