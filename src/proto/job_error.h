// The errors with which a job fails.
#pragma once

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

}  // namespace rangesort::proto
