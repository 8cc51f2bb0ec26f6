#include "proto/job_error.h"

namespace rangesort::proto {
namespace {

const char* get_error_code(TaskFailure::Cause cause) {
  switch (cause) {
    case TaskFailure::STORAGE_UNAVAILABLE:
      return "storage_unavailable";
    case TaskFailure::INPUT_CHANGED:
      return "input_changed";
    case TaskFailure::INPUT_UNREADABLE:
      return "input_unreadable";
    case TaskFailure::INPUT_MALFORMED:
      return "input_malformed";
    case TaskFailure::OUTPUT_UNWRITABLE:
      return "output_unwritable";
    case TaskFailure::SCRATCH_FULL:
      return "scratch_exhausted";
    case TaskFailure::SCRATCH_FAILED:
      return "scratch_failed";
    default:
      return "task_failed";
  }
}

}  // namespace

JobError create_job_error(std::string code, std::string message, std::string path) {
  JobError error;
  error.set_code(std::move(code));
  error.set_message(std::move(message));
  error.set_path(std::move(path));
  error.set_retryable(true);
  return error;
}

JobError convert_to_job_error(std::string code, const Status& status) {
  return create_job_error(std::move(code), get_message(status), get_attached_path(status));
}

JobError convert_to_job_error(const TaskFailure& failure, std::string worker_id) {
  JobError error =
      create_job_error(get_error_code(failure.cause()), failure.message(), failure.path());
  error.set_worker(std::move(worker_id));
  return error;
}

}  // namespace rangesort::proto
