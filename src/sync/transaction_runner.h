// Runs the job of an open transaction, and holds the transaction's lease meanwhile.
#pragma once

#include <string>
#include <thread>

#include "base/status.h"
#include "dataset/log.h"
#include "proto/client.pb.h"
#include "sync/job_cluster.h"

namespace rangesort::sync {

struct JobOutcome {
  proto::JobStatus job;  // Without a job_id if the submission was refused.
  // OK if the job has succeeded, is prepared, or had nothing to publish. kUnavailable,
  // kDeadlineExceeded or kCancelled if the outcome is unknown.
  Status status;
};

// Submits `request`, which may lack a transaction, and follows the job on standard error.
JobOutcome run_job(JobCluster& cluster, const proto::JobRequest& request);

// Follows a job that another command has submitted for `binding`.
JobOutcome follow_job(JobCluster& cluster, const proto::DatasetBinding& binding,
                      const std::string& job_id);

// Stores the range samples that a claim for the partition will need and the dataset lacks, as for
// outputs of earlier releases, so that the job's workers do not wait for that after their maps.
std::jthread start_range_sampling(const dataset::Log& log, const std::string& partition_name);

}  // namespace rangesort::sync
