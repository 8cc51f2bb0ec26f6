#pragma once

#include "scheduler/jobs/job_context.h"

namespace rangesort::scheduler {

// Decides which stored runs are valid for the job, and logs the first summary of each.
// Requires: the job has a plan.
class RunLedger {
 public:
  explicit RunLedger(JobContext& job) : job_(job) {}

  // For a run found in a worker's scratch. Returns false if it must not be read.
  bool try_adopt_run(const proto::RunSummary& run);
  // For the result of a map. A run that differs from the recorded one fails the job.
  bool try_accept_run(const proto::RunSummary& run, const Worker& worker);
  // Whether every run is recorded.
  bool is_complete() const { return job_.job.runs_size() == job_.job.plan().split_ends_size(); }

 private:
  JobContext& job_;
};

}  // namespace rangesort::scheduler
