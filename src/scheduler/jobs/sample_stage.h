#pragma once

#include "partition/key_sample.h"
#include "scheduler/jobs/job_context.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Samples the input, checks that its runs will fit in scratch, and logs the partitioning.
// Requires: the job has a plan.
class SampleStage {
 public:
  explicit SampleStage(JobContext& job);

  TaskSet& get_tasks() { return tasks_; }
  void handle_result(const proto::TaskResult& result);
  void advance();

 private:
  TaskSet::Policy create_policy();
  // Returns the expected size of all runs.
  uint64_t estimate_scratch_bytes() const;

  JobContext& job_;
  partition::KeySample sample_;
  TaskSet tasks_;
  double stored_fraction_sum_ = 0;
};

}  // namespace rangesort::scheduler
