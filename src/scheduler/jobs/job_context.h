#pragma once

#include <optional>
#include <string>

#include "partition/planner.h"
#include "scheduler/cluster/cluster.h"
#include "scheduler/jobs/job_statistics.h"
#include "scheduler/jobs/optional_work_budget.h"

namespace rangesort::scheduler {

// What the stages of one execution share. All arguments outlive it.
struct JobContext {
  JobContext(Context& context, Cluster& cluster, const proto::JobRecord& job,
             proto::JobDetails& details);

  // Fails the job if more workers are not to be expected. Otherwise only sets `shortage`, and the
  // caller reports it again while it lasts.
  void report_shortage(proto::JobError cause);

  Context& context;
  Cluster& cluster;
  const proto::JobRecord& job;
  proto::JobDetails& details;
  const sort::RecordLayout layout;
  const partition::InputIndex input;
  JobStatistics statistics;
  OptionalWorkBudget budget;

  std::optional<proto::JobError> error;  // Set once the job cannot continue.
  std::string shortage;                  // Why it waits for more memory or scratch.
};

}  // namespace rangesort::scheduler
