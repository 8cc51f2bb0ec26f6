// The errors with which a job fails.
#pragma once

#include <optional>
#include <string>

#include "base/status.h"
#include "proto/state.pb.h"
#include "proto/worker.pb.h"

namespace rangesort::proto {

// The code of a job whose output may or may not be published; its client exits with status 3.
inline constexpr const char* kCommitUnknownErrorCode = "commit_unknown";

JobError create_job_error(std::string code, std::string message, std::string path = {});
JobError convert_to_job_error(std::string code, const Status& status);
JobError convert_to_job_error(const TaskFailure& failure, std::string worker_id);

// Compares the accepted files with the runs: counts, checksums and order. Requires: every range
// has an accepted file.
std::optional<JobError> find_commit_error(const JobRecord& job);

}  // namespace rangesort::proto
