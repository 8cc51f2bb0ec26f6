#include "proto/job_error.h"

#include "base/refusal_reason.h"

namespace rangesort::proto {
namespace {

ErrorCode get_error_code(TaskFailure::Cause cause) {
  switch (cause) {
    case TaskFailure::STORAGE_UNAVAILABLE:
      return ErrorCode::kStorageUnavailable;
    case TaskFailure::INPUT_CHANGED:
      return ErrorCode::kInputChanged;
    case TaskFailure::INPUT_UNREADABLE:
      return ErrorCode::kInputUnreadable;
    case TaskFailure::INPUT_MALFORMED:
      return ErrorCode::kInputMalformed;
    case TaskFailure::INPUT_CORRUPT:
      return ErrorCode::kInputCorrupt;
    case TaskFailure::OUTPUT_UNWRITABLE:
      return ErrorCode::kOutputUnwritable;
    case TaskFailure::SCRATCH_FULL:
      return ErrorCode::kScratchExhausted;
    case TaskFailure::SCRATCH_FAILED:
      return ErrorCode::kScratchFailed;
    default:
      return ErrorCode::kTaskFailed;
  }
}

}  // namespace

const char* get_code_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kCommitUnknown:
      return "commit_unknown";
    case ErrorCode::kInputChanged:
      return "input_changed";
    case ErrorCode::kInputCorrupt:
      return "input_corrupt";
    case ErrorCode::kInputDuplicate:
      return "input_duplicate";
    case ErrorCode::kInputMalformed:
      return "input_malformed";
    case ErrorCode::kInputUnreadable:
      return "input_unreadable";
    case ErrorCode::kOutputExists:
      return "output_exists";
    case ErrorCode::kOutputLost:
      return "output_lost";
    case ErrorCode::kOutputUnwritable:
      return "output_unwritable";
    case ErrorCode::kPlanImpossible:
      return "plan_impossible";
    case ErrorCode::kRecordCountMismatch:
      return "record_count_mismatch";
    case ErrorCode::kScratchExhausted:
      return "scratch_exhausted";
    case ErrorCode::kScratchFailed:
      return "scratch_failed";
    case ErrorCode::kStateRestored:
      return "state_restored";
    case ErrorCode::kStorageUnavailable:
      return "storage_unavailable";
    case ErrorCode::kTaskFailed:
      return "task_failed";
    case ErrorCode::kTransactionAborted:
      return "transaction_aborted";
    case ErrorCode::kVerificationFailed:
      return "verification_failed";
  }
  __builtin_unreachable();
}

bool has_code(const JobError& error, ErrorCode code) { return error.code() == get_code_name(code); }

JobError create_job_error(ErrorCode code, std::string message, std::string path) {
  JobError error;
  error.set_code(get_code_name(code));
  error.set_message(std::move(message));
  error.set_path(std::move(path));
  error.set_retryable(true);
  return error;
}

JobError convert_to_job_error(ErrorCode code, const Status& status) {
  return create_job_error(code, get_message(status), get_attached_path(status));
}

JobError convert_output_error(const Status& status) {
  if (get_attached_reason(status) == kReasonTransactionAborted) {
    return convert_to_job_error(ErrorCode::kTransactionAborted, status);
  }
  return convert_to_job_error(
      absl::IsUnavailable(status) ? ErrorCode::kStorageUnavailable : ErrorCode::kOutputUnwritable,
      status);
}

JobError convert_to_job_error(const TaskFailure& failure, std::string worker_id) {
  JobError error =
      create_job_error(get_error_code(failure.cause()), failure.message(), failure.path());
  error.set_worker(std::move(worker_id));
  return error;
}

}  // namespace rangesort::proto
